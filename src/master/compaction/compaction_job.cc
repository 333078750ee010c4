#include "master/compaction/compaction_job.h"

#include <algorithm>
#include <array>

#include <spdlog/spdlog.h>

#include "common/coverage_probe.h"
#include "common/crc32c.h"
#include "common/error_proto.h"
#include "common/metrics.h"
#include "master/compaction/chunk_assembler.h"
#include "master/control/placement/reserve_placement.h"
#include "master/encoding/class_surveyor.h"

namespace rackfs {
namespace {

// Bounds the share of the log that one job takes from clients.
constexpr size_t kMaxPendingCommitCount = 8;
// For the start of the encoding of a chunk with cold data.
constexpr Duration kEncodingTimeout = 1h;

// Returns the CRC32C of `range` from those of its copied extents, or nullopt if one of them differs
// from the committed CRC. The source of a split extent has matched the committed CRC of its chunk.
std::optional<uint32_t> VerifyRange(const CompactionRange& range,
                                    std::span<const uint32_t> copied_crc32cs) {
  uint32_t crc32c = 0;
  for (size_t index = 0; index < range.extents.size(); ++index) {
    const proto::Extent& extent = range.extents[index];
    if (extent.has_crc32c() && extent.crc32c() != copied_crc32cs[index]) {
      spdlog::warn(
          "compaction read an extent with a wrong CRC32C: chunk_id={:016x} chunk_offset={} "
          "expected_crc32c={:08x} actual_crc32c={:08x}",
          extent.chunk_id(), extent.chunk_offset(), extent.crc32c(), copied_crc32cs[index]);
      return std::nullopt;
    }
    crc32c = CombineCrc32c(crc32c, copied_crc32cs[index], extent.length());
  }
  return crc32c;
}

// Uses the reserve of the disks only if they are full.
absl::StatusOr<std::array<DiskId, kReplicaCount>> ChoosePlacement(
    LeaderTerm& term, const std::vector<CompactionRange>& ranges) {
  auto disk_ids = term.ChoosePlacement({});
  if (disk_ids.ok()) return disk_ids;
  const ReservePlacement placement = FindReservePlacement(term.GetContext().GetCatalog());
  uint64_t byte_count = 0;
  for (const CompactionRange& range : ranges) byte_count += range.length;
  if (byte_count > placement.max_chunk_bytes) return disk_ids;
  std::ranges::transform(placement.disks, disk_ids.emplace().begin(),
                         [&](DiskIndex disk) { return term.GetContext().GetDiskId(disk); });
  return disk_ids;
}

}  // namespace

bool MustWaitForMaster(const CommandLog& log, const std::vector<CompactionRange>& ranges,
                       bool is_space_scarce) {
  const auto is_behind = [](const MemberStatus& master) {
    return !master.is_reachable || !master.IsUpToDate();
  };
  const bool is_salvage = std::ranges::any_of(ranges, &CompactionRange::is_in_damaged_chunk);
  return is_space_scarce && !is_salvage &&
         std::ranges::any_of(log.GetLog().GetMemberStatuses(), is_behind);
}

bool IsColdSource(LeaderTerm& term, ChunkId chunk_id) {
  const ClusterState& state = term.GetContext().GetState();
  return state.HasFeatureLevel(kFeatureLevel5) &&
         state.GetChunks().FindChunk(chunk_id) != nullptr &&
         state.GetStripes().IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD) &&
         OccupiesColdStripe(term, chunk_id) && !LacksGoodReplica(state, chunk_id);
}

CompactionJob::CompactionJob(LeaderTerm& term, CommandLog& log, ExpiryManager& expiry_manager,
                             std::vector<CompactionRange> ranges, TimePoint start_time)
    : term_(term),
      context_(term.GetContext()),
      log_(log),
      expiry_manager_(expiry_manager),
      start_time_(start_time),
      ranges_(std::move(ranges)) {}

Task<absl::Status> CompactionJob::RewriteRanges() {
  proto::MutationRequest request;
  request.mutable_open_session();
  CO_ASSIGN_OR_RETURN(const proto::MutationResponse response, co_await Mutate(request));
  session_id_ = response.session_id();
  expiry_manager_.PinSession(session_id_);
  absl::Status status = co_await RewriteInSession();
  expiry_manager_.UnpinSession(session_id_);
  // Closing seals the chunk. If it fails, the session expires.
  request.mutable_close_session();
  status.Update((co_await Mutate(request)).status());
  term_.GetChunkClasses().compacted_chunk_ids.erase(chunk_.chunk_id());
  co_return status;
}

Task<absl::Status> CompactionJob::RewriteInSession() {
  CO_ASSIGN_OR_RETURN(const proto::AllocatedChunk chunk, co_await AllocateChunk());
  chunk_.set_chunk_id(chunk.chunk_id());
  DiskList disks;
  for (const proto::ReplicaLocation& replica : chunk.replicas()) {
    const std::optional<DiskIndex> disk = context_.GetServers().FindDisk(replica.disk_id());
    if (!disk) co_return absl::AbortedError("a disk of the new chunk has been removed");
    disks.push_back(*disk);
  }
  CO_ASSIGN_OR_RETURN(std::vector<uint32_t> crc32cs, co_await WriteFirstReplica(disks[0]));
  for (size_t index = 1; index < disks.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await CopyReplica(disks[index - 1], disks[index]));
  }
  // Each copy has read its predecessor.
  ChunkAssembler last_replica(term_, chunk_.chunk_id(), disks.back(), {}, start_time_);
  CO_RETURN_IF_ERROR(co_await last_replica.VerifyReplica(chunk_));
  if (HasColdSource()) CO_RETURN_IF_ERROR(co_await EncodeChunk());
  co_await SwapRanges(std::move(crc32cs));
  co_return absl::OkStatus();
}

bool CompactionJob::HasColdSource() const {
  return std::ranges::any_of(ranges_, [&](const CompactionRange& range) {
    return std::ranges::any_of(range.extents, [&](const proto::Extent& extent) {
      return IsColdSource(term_, extent.chunk_id());
    });
  });
}

Task<absl::Status> CompactionJob::EncodeChunk() {
  const ChunkId chunk_id = chunk_.chunk_id();
  proto::MutationRequest request;
  request.mutable_create_staging_file()->mutable_target()->set_path(
      absl::StrFormat("/compaction-%016x", chunk_id));
  CO_ASSIGN_OR_RETURN(const proto::MutationResponse response, co_await Mutate(request));
  proto::Commit& commit = *request.mutable_commit();
  commit.mutable_file()->set_file_id(response.file().file_id());
  commit.mutable_record_append();
  *commit.add_chunks() = chunk_;
  commit.add_full_chunk_ids(chunk_id);
  proto::Extent& extent = *commit.add_extents();
  extent.set_chunk_id(chunk_id);
  extent.set_length(chunk_.length());
  extent.set_crc32c(chunk_.crc32c());
  term_.GetChunkClasses().compacted_chunk_ids.insert(chunk_id);
  CO_RETURN_IF_ERROR((co_await Mutate(std::move(request))).status());
  const TimePoint deadline = context_.GetTime() + kEncodingTimeout;
  while (co_await context_.Sleep(LeaderContext::kMaxWaitTime) && HasColdSource()) {
    // An administrator can abort the staging file like any upload.
    const ChunkRecord* record = context_.GetChunks().FindChunk(chunk_id);
    if (record == nullptr || record->referenced_bytes == 0) break;
    const StripeTable& stripes = context_.GetState().GetStripes();
    is_encoded_ = stripes.FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD) != nullptr;
    if (is_encoded_) co_return absl::OkStatus();
    if (context_.GetTime() > deadline && stripes.FindPendingStripe(chunk_id) == nullptr) break;
  }
  co_return absl::AbortedError(
      absl::StrFormat("the copy of cold data was not encoded: chunk_id=%016x", chunk_id));
}

Task<absl::StatusOr<proto::AllocatedChunk>> CompactionJob::AllocateChunk() {
  CO_ASSIGN_OR_RETURN(const auto disk_ids, ChoosePlacement(term_, ranges_));
  proto::MutationRequest request;
  proto::AllocateChunks& allocation = *request.mutable_allocate_chunks();
  allocation.set_count(1);
  allocation.add_placements()->mutable_disk_ids()->Add(disk_ids.begin(), disk_ids.end());
  CO_ASSIGN_OR_RETURN(const proto::MutationResponse response, co_await Mutate(std::move(request)));
  co_return response.chunks(0);
}

Task<absl::StatusOr<std::vector<uint32_t>>> CompactionJob::WriteFirstReplica(DiskIndex disk) {
  const uint64_t salt = context_.runtime.GetRandom();
  std::erase_if(ranges_, [&](const CompactionRange& range) {
    return std::ranges::any_of(range.extents, [&](const proto::Extent& extent) {
      return !FindSourceDisk(context_, extent.chunk_id());
    });
  });
  std::vector<ChunkAssembler::Source> sources;
  for (const CompactionRange& range : ranges_) {
    for (const proto::Extent& extent : range.extents) {
      ChunkAssembler::Source& source = sources.emplace_back(
          extent, range.source_disk.value_or(*FindSourceDisk(context_, extent.chunk_id(), salt)));
      source.is_disk_replaceable = !range.source_disk;
      if (extent.has_crc32c()) continue;
      google::protobuf::RepeatedPtrField<proto::ChunkSummary> chunks;
      context_.AddCommittedChunk(extent.chunk_id(), chunks);
      source.required_chunk = chunks[0];
    }
  }
  if (sources.empty()) co_return absl::AbortedError("no planned range is readable any more");

  ChunkAssembler assembler(term_, chunk_.chunk_id(), disk, sources, start_time_);
  absl::StatusOr<std::vector<uint32_t>> crc32cs = co_await assembler.WriteReplica();
  has_unreadable_source_ = absl::IsDataLoss(crc32cs.status());
  CO_RETURN_IF_ERROR(crc32cs.status());
  for (size_t index = 0; index < sources.size(); ++index) {
    const uint64_t length = sources[index].extent.length();
    chunk_.set_crc32c(CombineCrc32c(chunk_.crc32c(), (*crc32cs)[index], length));
    chunk_.set_length(chunk_.length() + length);
  }
  co_return crc32cs;
}

Task<absl::Status> CompactionJob::CopyReplica(DiskIndex source, DiskIndex destination) {
  proto::Extent extent;
  extent.set_chunk_id(chunk_.chunk_id());
  extent.set_length(chunk_.length());
  ChunkAssembler assembler(term_, chunk_.chunk_id(), destination, {{extent, source}}, start_time_);
  CO_ASSIGN_OR_RETURN(const std::vector<uint32_t> crc32cs, co_await assembler.WriteReplica());
  if (crc32cs[0] == chunk_.crc32c()) co_return absl::OkStatus();
  co_return absl::DataLossError(absl::StrFormat(
      "the replicas of a new chunk differ: chunk_id=%016x expected_crc32c=%08x actual_crc32c=%08x",
      chunk_.chunk_id(), chunk_.crc32c(), crc32cs[0]));
}

Task<> CompactionJob::SwapRanges(std::vector<uint32_t> extent_crc32cs) {
  TaskGroup commits(context_.runtime);
  std::span<const uint32_t> remaining_crc32cs = extent_crc32cs;
  proto::Extent replacement;
  replacement.set_chunk_id(chunk_.chunk_id());
  for (const CompactionRange& range : ranges_) {
    replacement.set_chunk_offset(replacement.chunk_offset() + replacement.length());
    replacement.set_length(range.length);
    const std::optional<uint32_t> crc32c = VerifyRange(range, remaining_crc32cs);
    remaining_crc32cs = remaining_crc32cs.subspan(range.extents.size());
    has_unreadable_source_ |= !crc32c;
    if (!crc32c) continue;
    replacement.set_crc32c(*crc32c);
    co_await commits.WaitForCapacity(kMaxPendingCommitCount);
    commits.Spawn(SwapRange(range, replacement));
  }
  co_await commits.Join();
}

Task<> CompactionJob::SwapRange(const CompactionRange& range, proto::Extent replacement) {
  proto::MutationRequest request;
  proto::Commit& commit = *request.mutable_commit();
  if (!is_encoded_) *commit.add_chunks() = chunk_;
  *commit.add_extents() = std::move(replacement);
  commit.mutable_file()->set_file_id(range.file_id);
  commit.mutable_compact()->set_offset(range.file_offset);
  commit.mutable_compact()->mutable_expected_extents()->Add(range.extents.begin(),
                                                            range.extents.end());
  const absl::Status status = (co_await Mutate(std::move(request))).status();
  if (!status.ok()) {
    spdlog::debug("compaction skipped a range: file_id={} error={}", range.file_id,
                  status.ToString());
    co_return;
  }
  RACKFS_COVERAGE_PROBE("compaction.committed");
  spdlog::debug("compacted a range: file_id={} offset={} length={} extent_count={}", range.file_id,
                range.file_offset, range.length, range.extents.size());
  static auto& compacted_bytes =
      GetCounter("rackfs_master_compacted_bytes_total", "File bytes that compaction has rewritten");
  compacted_bytes.Increment(static_cast<double>(range.length));
}

Task<absl::StatusOr<proto::MutationResponse>> CompactionJob::Mutate(
    proto::MutationRequest request) {
  CO_RETURN_IF_ERROR(context_.CheckActive());
  const uint64_t sequence = ++last_sequence_;
  pending_sequences_.insert(sequence);
  request.set_session_id(session_id_);
  request.set_sequence(sequence);
  request.set_first_pending_sequence(*pending_sequences_.begin());
  proto::ClientCommand command;
  command.set_is_server(true);
  *command.mutable_request() = std::move(request);
  absl::StatusOr<proto::MutationResponse> response = co_await log_.ProposeClientCommand(
      std::move(command), context_.GetTime() + LeaderContext::kDefaultTimeout);
  pending_sequences_.erase(sequence);
  CO_RETURN_IF_ERROR(context_.CheckActive());
  if (response.ok()) CO_RETURN_IF_ERROR(DecodeError(response->error()));
  co_return response;
}

}  // namespace rackfs
