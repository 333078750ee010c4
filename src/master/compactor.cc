#include "master/compactor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "master/chunk_assembler.h"
#include "master/compaction_job.h"
#include "master/control/placement/reserve_placement.h"

namespace rackfs {
namespace {

constexpr size_t kMaxJobExtentCount = 4096;
constexpr size_t kMaxJobCount = 64;
constexpr size_t kDisksPerJob = 4;

// Keeps the search of a large namespace at a few percent of the event loop.
constexpr Duration kPausePerSlice = 10ms;

}  // namespace

Task<> Compactor::RunPasses() {
  int64_t slice_count = 0;
  while (true) {
    co_await runtime_.Sleep(std::max(settings_.compaction_interval, slice_count * kPausePerSlice));
    const absl::StatusOr<std::shared_ptr<LeaderTerm>> term = controller_.GetTerm();
    slice_count = 1;
    // A plan that is made while compaction is paused would be outdated when it resumes.
    if (term.ok() && GetCompactionRateFraction(**term) > 0) slice_count = co_await RunPass(**term);
  }
}

Task<int64_t> Compactor::RunPass(LeaderTerm& term) {
  LeaderContext& context = term.GetContext();
  const auto is_chunk_readable = [&context](ChunkId chunk_id) {
    return FindSourceDisk(context, chunk_id).has_value();
  };
  CompactionPlanner planner(log_.GetState(), {.chunk_bytes = settings_.chunk_bytes,
                                              .max_version = idle_version_,
                                              .time_unix_ms = log_.GetCommandTimeMs(),
                                              .is_chunk_readable = is_chunk_readable});
  const uint64_t max_job_bytes =
      std::min(settings_.chunk_bytes, FindReservePlacement(context.GetCatalog()).max_chunk_bytes);
  Batch batch;
  int64_t slice_count = 0;
  for (; !planner.IsFinished() && co_await context.EndSlice(); ++slice_count) {
    for (CompactionRange& range : planner.PlanSlice()) {
      if (range.is_in_damaged_chunk) {
        Batch single_range = {.ranges = {range}};
        co_await StartJob(term, std::move(single_range));
        continue;
      }
      if (batch.byte_count + range.length > max_job_bytes ||
          batch.extent_count + range.extents.size() > kMaxJobExtentCount) {
        co_await StartJob(term, std::exchange(batch, {}));
      }
      batch.byte_count += range.length;
      batch.extent_count += range.extents.size();
      batch.ranges.push_back(std::move(range));
    }
  }
  co_await StartJob(term, std::move(batch));
  co_await jobs_.Join();
  idle_version_ = planner.GetHighestVersion();
  co_return slice_count;
}

Task<> Compactor::StartJob(LeaderTerm& term, Batch batch) {
  if (batch.ranges.empty()) co_return;
  LeaderContext& context = term.GetContext();
  const size_t disk_count = context.GetCatalog().GetDiskCount();
  co_await jobs_.WaitForCapacity(std::clamp<size_t>(disk_count / kDisksPerJob, 1, kMaxJobCount));
  while (GetCompactionRateFraction(term) == 0) {
    if (!co_await context.Sleep(LeaderContext::kMaxWaitTime)) co_return;
  }
  jobs_.Spawn(RunJob(term, std::move(batch.ranges)));
}

Task<> Compactor::RunJob(LeaderTerm& term, std::vector<CompactionRange> ranges) {
  CompactionJob job(term, log_, expiry_manager_, std::move(ranges));
  const absl::Status status = co_await job.RewriteRanges();
  if (!status.ok()) spdlog::info("compaction postponed to the next pass: {}", status.ToString());
}

}  // namespace rackfs
