#include "master/control/placement/open_chunk_spreader.h"

#include <algorithm>
#include <random>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "master/control/placement/active_copysets.h"
#include "master/control/placement/growth_detector.h"

namespace rackfs {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr size_t kChunksPerSlice = 512;
// Random placement puts several chunks on some disks, however few are open.
constexpr double kMinChunkLimit = 8;

// Counts the open chunks that each disk and rack keeps.
class OpenChunkLimiter {
 public:
  OpenChunkLimiter(const DiskCatalog& catalog, size_t open_chunk_count)
      : catalog_(catalog),
        rack_shares_(catalog),
        max_replica_count_(RackShares::kMaxLoadFactor * kReplicaCount *
                           static_cast<double>(open_chunk_count)),
        disk_share_(ActiveCopysets::GetMaxDiskShare(catalog.GetWritableDisks().size())) {}

  // Counts a chunk on `disks` and returns true, unless one of them or of their racks is full.
  bool TryAddChunk(const DiskList& disks) {
    const auto has_room = [&](double chunk_count, double share) {
      return chunk_count < std::max(kMinChunkLimit, share * max_replica_count_);
    };
    for (const DiskIndex disk : disks) {
      const RackIndex rack = catalog_.GetDisk(disk).rack;
      if (!has_room(disk_counts_[disk], disk_share_) ||
          !has_room(rack_counts_[rack], rack_shares_.GetShare(rack))) {
        return false;
      }
    }
    for (const DiskIndex disk : disks) {
      ++disk_counts_[disk];
      ++rack_counts_[catalog_.GetDisk(disk).rack];
    }
    return true;
  }

 private:
  const DiskCatalog& catalog_;
  const RackShares rack_shares_;
  const double max_replica_count_;
  const double disk_share_;
  absl::flat_hash_map<DiskIndex, uint32_t> disk_counts_;
  absl::flat_hash_map<RackIndex, uint32_t> rack_counts_;
};

// A disk that is not writable has no share, and its chunks are left to the failure handling.
DiskList ListWritableDisks(const LeaderContext& context, ChunkId chunk_id) {
  const DiskCatalog& catalog = context.GetCatalog();
  DiskList disks;
  for (const Replica& replica : context.GetChunks().GetReplicas(chunk_id)) {
    if (replica.disk_index < catalog.GetDiskCount() &&
        catalog.GetDisk(replica.disk_index).IsWritable()) {
      disks.push_back(DiskIndex{replica.disk_index});
    }
  }
  return disks;
}

Task<> SealSurplusChunks(LeaderContext& context) {
  // Chunks that are allocated during the pass may already use the disks that have returned.
  std::vector<ChunkId> chunk_ids;
  for (const auto& [chunk_id, session_id] : context.GetState().GetOpenChunks()) {
    chunk_ids.push_back(chunk_id);
  }
  // In the order of the ids, the pass would keep the chunks in use and seal their spares.
  std::ranges::shuffle(chunk_ids, std::mt19937_64(chunk_ids.size()));
  OpenChunkLimiter limiter(context.GetCatalog(), chunk_ids.size());
  size_t sealed_count = 0;
  for (size_t index = 0; index < chunk_ids.size() && co_await context.EndSlice();) {
    proto::ClusterCommand command;
    for (const size_t end_index = std::min(index + kChunksPerSlice, chunk_ids.size());
         index < end_index; ++index) {
      if (context.GetState().GetOpenChunks().contains(chunk_ids[index]) &&
          !limiter.TryAddChunk(ListWritableDisks(context, chunk_ids[index]))) {
        command.mutable_seal_chunks()->add_chunk_ids(chunk_ids[index]);
      }
    }
    const size_t chunk_count = command.seal_chunks().chunk_ids_size();
    if (chunk_count == 0) continue;
    if (!(co_await context.Propose(std::move(command))).ok()) break;
    sealed_count += chunk_count;
  }
  if (sealed_count == 0) co_return;
  spdlog::info(
      "sealed the open chunks of crowded disks and racks: sealed_chunks={} open_chunks={} "
      "writable_disks={}",
      sealed_count, chunk_ids.size(), context.GetCatalog().GetWritableDisks().size());
}

}  // namespace

Task<> SpreadOpenChunks(LeaderContext& context) {
  GrowthDetector growth_detector;
  do {
    if (growth_detector.DetectGrowth(context.GetCatalog()) && context.AllowsChanges()) {
      co_await SealSurplusChunks(context);
    }
  } while (co_await context.Sleep(kCheckInterval));
}

}  // namespace rackfs
