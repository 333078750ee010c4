#include "master/compaction/compactor.h"

#include <algorithm>
#include <map>
#include <utility>

#include <spdlog/spdlog.h>

#include "master/compaction/chunk_assembler.h"
#include "master/compaction/compaction_job.h"
#include "master/compaction/compaction_order.h"
#include "master/control/placement/reserve_placement.h"
#include "master/control/placement/writable_space.h"
#include "master/control/supervised_transfer.h"
#include "metadata/cluster/redundancy_policy.h"
#include "metadata/tables.h"

namespace rackfs {
namespace {

constexpr size_t kMaxJobExtentCount = 4096;
constexpr size_t kMaxJobCount = 64;
constexpr size_t kDisksPerJob = 4;
constexpr uint64_t kMaxBatchDivisor = 64;
// Shared extents of damaged chunks may take this fraction of the writable space in one pass.
constexpr uint64_t kSalvageSpaceDivisor = 100;
// The concurrent copies of cold data may take this fraction, which leaves room for their parity.
constexpr uint64_t kColdSpaceDivisor = 4;
// An encoder stores all parity members of a cold stripe on its disk at first.
constexpr uint64_t kMaxColdParityCount = 8;

// Keeps the search of a large namespace at a few percent of the event loop.
constexpr Duration kPausePerSlice = 10ms;

bool IsClusterFull(const DiskCatalog& catalog) { return !catalog.AcceptsNewChunks(); }

bool CanEncodeColdCopies(LeaderTerm& term) {
  const LeaderContext& context = term.GetContext();
  return context.GetState().HasFeatureLevel(kFeatureLevel5) &&
         context.GetState().GetStripes().GetCommittedColdCount() > 0 &&
         !term.GetChunkClasses().status.code().empty() && !IsClusterFull(context.GetCatalog());
}

// True unless all extents of sparse chunks can be copied before the first of those chunks is freed.
// Their size is at most that of the unreferenced bytes.
bool IsSpaceScarce(const LeaderContext& context) {
  const DiskCatalog& catalog = context.GetCatalog();
  uint64_t available_bytes = 0;
  for (const DiskIndex disk : catalog.GetWritableDisks()) {
    available_bytes += catalog.GetDisk(disk).available_bytes;
  }
  return IsClusterFull(catalog) ||
         std::cmp_less(available_bytes / kStandardRedundancy.GetCopyCount(),
                       context.GetChunks().CountUnreferencedBytes());
}

}  // namespace

Task<> Compactor::RunPasses() {
  int64_t slice_count = 0;
  while (true) {
    co_await runtime_.Sleep(std::max(settings_.compaction_interval, slice_count * kPausePerSlice));
    const absl::StatusOr<std::shared_ptr<LeaderTerm>> term = controller_.GetTerm();
    slice_count = 1;
    // A plan that is made while compaction is paused would be outdated when it resumes.
    if (term.ok() && GetCompactionRateFraction(**term) > 0 &&
        (!is_cold_ || CanEncodeColdCopies(**term)))
      slice_count = co_await RunPass(**term);
  }
}

Task<int64_t> Compactor::RunPass(LeaderTerm& term) {
  LeaderContext& context = term.GetContext();
  const auto is_chunk_readable = [&](ChunkId chunk_id) {
    return IsColdSource(term, chunk_id) == is_cold_ &&
           FindSourceDisk(context, chunk_id).has_value();
  };
  const uint64_t salvage_bytes = ComputeWritableBytes(context) / kSalvageSpaceDivisor;
  CompactionPlanner planner(log_.GetState(), {.chunk_bytes = settings_.chunk_bytes,
                                              .max_version = idle_version_,
                                              .is_chunk_readable = is_chunk_readable,
                                              .salvage_bytes = salvage_bytes});
  absl::erase_if(unreadable_sources_, [&](const ExtentSource& source) {
    const ChunkId chunk_id = std::get<0>(source);
    return context.GetChunks().FindChunk(chunk_id) == nullptr ||
           !LacksGoodReplica(context.GetState(), chunk_id);
  });
  const bool needs_chunk_order = IsSpaceScarce(context);
  is_out_of_space_ = false;
  has_completed_job_ = false;
  CompactionOrder order(context.GetChunks());
  // If only the reserve is available, a batch and its headers must fit in half of it.
  const uint64_t max_job_bytes = FindReservePlacement(context.GetCatalog()).max_chunk_bytes;
  const Batch empty_batch = {
      .max_bytes = std::min({settings_.chunk_bytes, max_job_bytes / 5 * 4 / batch_divisor_,
                             ComputeCopyLimit(context)})};
  // A chunk is charged to one team.
  std::map<TeamId, Batch> batches;
  const auto select_batch = [&](const CompactionRange& range) -> Batch& {
    const metadata::InodeTable& inodes = log_.GetState().GetTables().inodes;
    const std::optional<metadata::InodeSlot> slot = inodes.FindInode(range.file_id);
    const TeamId team_id = slot ? inodes.LocateInode(*slot).team_id : kAdministratorTeamId;
    return batches.try_emplace(team_id, empty_batch).first->second;
  };
  int64_t slice_count = 0;
  for (; !planner.IsFinished() && co_await context.EndSlice(); ++slice_count) {
    for (CompactionRange& range : planner.PlanSlice()) {
      // A former leader can install a snapshot, which frees the chunk table of `order`.
      if (!context.IsActive()) break;
      if (range.is_in_damaged_chunk) {
        co_await StartSalvageJob(term, std::move(range));
        continue;
      }
      if (needs_chunk_order && order.AddRange(range)) continue;
      if (!IsClusterFull(context.GetCatalog())) {
        Batch& batch = select_batch(range);
        co_await AddToBatch(term, batch, std::move(range));
      }
    }
  }
  std::vector<CompactionRange> ordered_ranges;
  if (context.IsActive())
    ordered_ranges = order.TakeRanges(std::min(settings_.chunk_bytes, max_job_bytes));
  for (CompactionRange& range : ordered_ranges) {
    Batch& batch = select_batch(range);
    co_await AddToBatch(term, batch, std::move(range));
  }
  for (auto& [team_id, batch] : batches) co_await StartJob(term, std::move(batch));
  co_await jobs_.Join();
  // The leader does not know how much of its reserve a disk has left.
  if (!is_out_of_space_) {
    batch_divisor_ = 1;
  } else if (!has_completed_job_) {
    batch_divisor_ = std::min(2 * batch_divisor_, kMaxBatchDivisor);
  }
  idle_version_ = planner.GetHighestVersion();
  co_return slice_count;
}

Task<> Compactor::AddToBatch(LeaderTerm& term, Batch& batch, CompactionRange range) {
  if (batch.byte_count + range.length > batch.max_bytes ||
      batch.extent_count + range.extents.size() > kMaxJobExtentCount) {
    co_await StartJob(term, std::exchange(batch, {.max_bytes = batch.max_bytes}));
  }
  batch.byte_count += range.length;
  batch.extent_count += range.extents.size();
  batch.ranges.push_back(std::move(range));
}

Compactor::ExtentSource Compactor::MakeExtentSource(const CompactionRange& range, DiskIndex disk) {
  const proto::Extent& extent = range.extents.front();
  return {extent.chunk_id(), extent.chunk_offset(), extent.length(), disk};
}

Task<> Compactor::StartSalvageJob(LeaderTerm& term, CompactionRange range) {
  const DiskList disks = ListSourceDisks(term.GetContext(), range.extents.front().chunk_id());
  const auto* disk = std::ranges::find_if(disks, [&](DiskIndex candidate) {
    return !unreadable_sources_.contains(MakeExtentSource(range, candidate));
  });
  if (disk == disks.end()) co_return;
  range.source_disk = *disk;
  Batch batch = {.ranges = {std::move(range)}};
  co_await StartJob(term, std::move(batch));
}

uint64_t Compactor::ComputeCopyLimit(const LeaderContext& context) {
  const auto& backup = context.GetState().GetBackupHolds().GetProgress();
  if (std::exchange(backup_log_index_, backup.start_log_index()) != backup.start_log_index()) {
    copied_bytes_ = 0;
  }
  const bool holds_sources =
      log_.GetRestoreState() != RestoreState::kServing ||
      (backup.start_log_index() != 0 &&
       log_.GetCommandTimeMs() - backup.start_unix_ms() < ToMilliseconds(settings_.trash_lifetime));
  if (!holds_sources || IsClusterFull(context.GetCatalog())) return UINT64_MAX;
  // The copies reduce the writable bytes, so they stop at a third of the initial ones.
  const uint64_t max_bytes = ComputeWritableBytes(context) / 2;
  return max_bytes - std::min(max_bytes, copied_bytes_);
}

Task<> Compactor::StartJob(LeaderTerm& term, Batch batch) {
  if (batch.ranges.empty()) co_return;
  LeaderContext& context = term.GetContext();
  const size_t disk_count = context.GetCatalog().GetDiskCount();
  // The chunks of concurrent cold jobs share their stripes.
  const size_t job_count = is_cold_ ? kMaxJobCount : disk_count / kDisksPerJob;
  co_await jobs_.WaitForCapacity(std::clamp<size_t>(job_count, 1, kMaxJobCount));
  if (is_cold_ && !co_await ReserveColdSpace(term, batch.byte_count)) co_return;
  // Later jobs would take the remaining space without completing the chunks of the failed one.
  if (is_out_of_space_) co_return;
  while (GetCompactionRateFraction(term) == 0) {
    if (!co_await context.Sleep(LeaderContext::kMaxWaitTime)) co_return;
  }
  if (!context.IsActive() || MustWaitForMaster(log_, batch.ranges, IsSpaceScarce(context)))
    co_return;
  // A job that saves an extent of a damaged chunk has no byte count.
  if (batch.byte_count > ComputeCopyLimit(context)) co_return;
  copied_bytes_ += batch.byte_count;
  jobs_.Spawn(RunJob(term, std::move(batch)));
}

Task<bool> Compactor::ReserveColdSpace(LeaderTerm& term, uint64_t byte_count) {
  if (byte_count > remaining_cold_bytes_) co_await jobs_.Join();
  const LeaderContext& context = term.GetContext();
  if (!context.IsActive()) co_return false;
  if (jobs_.GetRunningCount() == 0) {
    const uint64_t writable_bytes = ComputeWritableBytes(context);
    remaining_cold_bytes_ = writable_bytes / kColdSpaceDivisor;
    max_cold_job_bytes_ = writable_bytes * kReplicaCount / kMaxColdParityCount /
                          std::max<size_t>(context.GetCatalog().GetWritableDisks().size(), 1);
  }
  if (byte_count > std::min(remaining_cold_bytes_, max_cold_job_bytes_)) co_return false;
  remaining_cold_bytes_ -= byte_count;
  co_return true;
}

Task<> Compactor::RunJob(LeaderTerm& term, Batch batch) {
  const std::vector<CompactionRange>& ranges = batch.ranges;
  std::optional<ExtentSource> source;
  if (const auto disk = ranges.front().source_disk)
    source = MakeExtentSource(ranges.front(), *disk);
  std::optional<CompactionJob> job;
  const absl::Status status = co_await RepeatWithoutSlowDisks(term, [&](TimePoint start_time) {
    return job.emplace(term, log_, expiry_manager_, ranges, start_time).RewriteRanges();
  });
  has_completed_job_ |= status.ok();
  if (!status.ok()) copied_bytes_ -= std::min(copied_bytes_, batch.byte_count);
  is_out_of_space_ |=
      !source && GetReason(status) == ErrorReason::kNoSpace && IsSpaceScarce(term.GetContext());
  if (source && job && job->HasUnreadableSource()) unreadable_sources_.insert(*source);
  if (!status.ok()) spdlog::info("compaction postponed to the next pass: {}", status.ToString());
}

}  // namespace rackfs
