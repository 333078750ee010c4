#include "master/compaction/compaction_planner.h"

#include <algorithm>

namespace rackfs {
namespace {

constexpr size_t kInodesPerSlice = 256;
constexpr size_t kExtentsPerSlice = 1024;

// Reading an extent of this size takes about as long as one seek of a spinning disk.
constexpr uint64_t kMaxSmallExtentBytes = 1 * kMiB;

// Such a chunk is rebuilt, so its intact extents need no salvage.
bool IsColdStripeDecodable(const ClusterState& state, ChunkId chunk_id) {
  const Stripe* stripe =
      state.GetStripes().FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD);
  return stripe != nullptr && std::ranges::count_if(stripe->chunk_ids, [&](ChunkId member_id) {
                                return LacksGoodReplica(state, member_id);
                              }) <= stripe->parity_count;
}

}  // namespace

bool LacksGoodReplica(const ClusterState& state, ChunkId chunk_id) {
  return std::ranges::none_of(state.GetChunks().GetReplicas(chunk_id), [&](const Replica& replica) {
    return replica.state == ReplicaState::kGood &&
           state.GetServers().IsDiskAvailable(replica.disk_index);
  });
}

std::vector<CompactionRange> CompactionPlanner::PlanSlice() {
  if (pending_file_ids_.empty()) ListFiles();
  std::vector<CompactionRange> ranges;
  for (size_t extent_count = 0; extent_count < kExtentsPerSlice && !pending_file_ids_.empty();) {
    extent_count += ExamineExtents(ranges);
  }
  return ranges;
}

void CompactionPlanner::ListFiles() {
  inode_cursor_ =
      state_.ScanFiles(inode_cursor_, kInodesPerSlice, [&](const proto::FileInfo& file) {
        highest_version_ = std::max(highest_version_, file.version());
        if (file.version() <= options_.max_version) {
          pending_file_ids_.push_back(file.file_id());
        }
      });
  has_listed_all_files_ = inode_cursor_ == 0;
}

size_t CompactionPlanner::ExamineExtents(std::vector<CompactionRange>& ranges) {
  size_t extent_count = 0;
  std::vector<Candidate> run;
  const auto examine_extent = [&](uint64_t offset, const proto::Extent& extent) {
    if (const ExtentKind kind = ClassifyExtent(offset, extent); kind != ExtentKind::kKept) {
      run.push_back({offset, extent, kind});
      if (kind == ExtentKind::kInDamagedChunk) {
        remaining_salvage_bytes_ -= std::min<uint64_t>(remaining_salvage_bytes_, extent.length());
      }
    } else {
      SelectRanges(std::exchange(run, {}), ranges);
    }
    file_offset_ = offset + extent.length();
    return ++extent_count < kExtentsPerSlice;
  };
  state_.VisitExtents(pending_file_ids_.front(), file_offset_, examine_extent);
  SelectRanges(run, ranges);
  if (extent_count < kExtentsPerSlice) {
    pending_file_ids_.pop_front();
    file_offset_ = 0;
  }
  return extent_count;
}

CompactionPlanner::ExtentKind CompactionPlanner::ClassifyExtent(uint64_t file_offset,
                                                                const proto::Extent& extent) const {
  if (extent.chunk_id() == 0) return ExtentKind::kKept;
  const ChunkRecord& chunk = *state_.GetClusterState().GetChunks().FindChunk(extent.chunk_id());
  const bool is_small =
      extent.length() < std::min(kMaxSmallExtentBytes, options_.chunk_bytes / kMinRunLength);
  const bool is_damaged = LacksGoodReplica(state_.GetClusterState(), extent.chunk_id());
  if (is_damaged && (extent.length() == chunk.length ||
                     IsColdStripeDecodable(state_.GetClusterState(), extent.chunk_id()))) {
    return ExtentKind::kKept;
  }
  if (!chunk.is_sealed || (!is_small && !is_damaged && chunk.referenced_bytes > chunk.length / 2)) {
    return ExtentKind::kKept;
  }
  // Each file that shares an extent gets its own copy, so the copies must fit into the space that
  // the chunk occupies now, or for a damaged chunk into `salvage_bytes`.
  const uint64_t share_count = state_.GetShareCount(pending_file_ids_.front(), file_offset);
  const uint64_t max_referenced_bytes =
      std::max<uint64_t>(chunk.length, is_damaged ? remaining_salvage_bytes_ : 0) / share_count;
  if (chunk.referenced_bytes > max_referenced_bytes ||
      !options_.is_chunk_readable(extent.chunk_id())) {
    return ExtentKind::kKept;
  }
  if (is_damaged) return ExtentKind::kInDamagedChunk;
  if (chunk.referenced_bytes <= max_referenced_bytes / 2) return ExtentKind::kInSparseChunk;
  return is_small ? ExtentKind::kSmall : ExtentKind::kKept;
}

void CompactionPlanner::SelectRanges(const std::vector<Candidate>& run,
                                     std::vector<CompactionRange>& ranges) const {
  CompactionRange* range = nullptr;
  for (const auto& [file_offset, extent, kind] : run) {
    if (kind == ExtentKind::kInDamagedChunk) {
      ranges.push_back({.file_id = pending_file_ids_.front(),
                        .file_offset = file_offset,
                        .length = extent.length(),
                        .extents = {extent},
                        .is_in_damaged_chunk = true});
      range = nullptr;
      continue;
    }
    if (kind == ExtentKind::kSmall && run.size() < kMinRunLength) {
      range = nullptr;
      continue;
    }
    if (range == nullptr || range->length + extent.length() > options_.chunk_bytes) {
      range = &ranges.emplace_back(pending_file_ids_.front(), file_offset);
    }
    range->length += extent.length();
    range->extents.push_back(extent);
  }
}

}  // namespace rackfs
