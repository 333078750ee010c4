#include "client/read/extent_reader.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "client/masters/attempt_set.h"
#include "client/read/fetch_workers.h"
#include "client/read/replica_errors.h"
#include "client/server_probe.h"
#include "common/crc32c.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

// An expired call also replaces a connection whose server has gone without closing it.
constexpr Duration kMinCallTimeout = 5s;
// Bounds a read on a link that keeps delivering data. It allows for about 100 kbit/s.
constexpr Duration kMaxTransferTime = 10min;

// Without a hedge token, or for a third attempt, a read waits at least this long.
constexpr Duration kMinFailoverDelay = 500ms;
// However slow reads are, the next replica is tried within this fraction of the client's timeout.
constexpr int kFailoverTimeoutDivisor = 4;
constexpr Duration kChecksumFailoverDelay = 1s;

constexpr size_t kMaxPreferenceCount = 8;

// A sequential read moves to another replica only after this many bytes, which keeps seeks below
// a tenth of the time of a spinning disk, and only if this many reads are waiting for its disk.
constexpr uint64_t kMinRunBytes = 16 * kMiB;
constexpr uint32_t kMinBacklogCount = 8;

// Three spinning disks cannot supply this rate, so a reader that exceeds it need not avoid seeks.
constexpr double kMinFastBytesPerSecond = 600e6;
// A shorter read would not repay the connections of the fetch workers.
constexpr uint64_t kMinFastBytes = 8 * kMiB;

Task<> ReportDamage(ClientContext& context, [[maybe_unused]] Semaphore::Permit permit,
                    ExtentPointer extent, size_t replica_index, FileRange chunk_range) {
  // Scrubbing finds the damage if the report is lost.
  (co_await CheckReplicaRange(context, extent, replica_index, chunk_range, /*verify_data=*/true))
      .IgnoreError();
}

// Returns a nonempty verified prefix of the range.
Task<absl::StatusOr<VerifiedRange>> ReadReplica(ClientContext& context, ExtentPointer extent,
                                                size_t replica_index, uint64_t chunk_offset,
                                                uint64_t length, bool is_fast, TimePoint deadline) {
  const proto::ReplicaLocation& replica = extent->replicas(replica_index);
  const ChunkId chunk_id = extent->extent().chunk_id();
  proto::ReadChunkRequest request;
  request.set_read_token(extent->read_token());
  request.set_disk_id(replica.disk_id());
  request.set_offset(chunk_offset);
  request.set_length(length);
  ReadHealth& health = context.read_health;
  const TimePoint start_time = context.runtime.GetTime();
  const Duration timeout = std::max(kMinCallTimeout, 32 * health.GetHedgeDelay(length));
  ChunkFetch fetch{.address = replica.address(),
                   .chunk_id = chunk_id,
                   .request = std::move(request),
                   .options = {.deadline = std::min(deadline, start_time + timeout),
                               .lane = length <= kBlockBytes ? kSmallReadLane : kLargeReadLane,
                               .silence_timeout = kDefaultSilenceTimeout,
                               .max_extension = kMaxTransferTime}};
  auto call = is_fast && context.fetch_workers != nullptr
                  ? context.fetch_workers->FetchRange(replica_index, std::move(fetch))
                  : FetchChunkRange(context.rpc, std::move(fetch));
  const absl::StatusOr<FetchedRange> reply = co_await call;
  if (!reply.ok()) {
    health.RecordFailure(replica.disk_id(), reply.status());
    co_return reply.status();
  }
  health.RecordSuccess(replica, length, context.runtime.GetTime() - start_time,
                       reply->disk_queue_length);
  context.retry_budget.RecordSuccess();
  context.hedge_budget.RecordSuccess();

  const VerifiedRange& range = reply->range;
  if (range.is_corrupt) {
    const uint64_t intact_bytes = range.data.size();
    spdlog::debug("checksum mismatch: chunk_id={:016x} offset={} address={}", chunk_id,
                  chunk_offset + intact_bytes, replica.address());
    if (Semaphore::Permit permit = context.damage_reports.TryAcquire()) {
      context.runtime.Spawn(ReportDamage(context, std::move(permit), extent, replica_index,
                                         {chunk_offset + intact_bytes, length - intact_bytes}));
    }
  }
  if (!range.data.empty()) co_return range;
  co_return absl::DataLossError(absl::StrFormat("checksum mismatch at %s", replica.address()));
}

std::vector<DiskId> GetSortedDiskIds(const proto::LocatedExtent& extent) {
  std::vector<DiskId> disk_ids;
  for (const auto& replica : extent.replicas()) disk_ids.push_back(replica.disk_id());
  std::ranges::sort(disk_ids);
  return disk_ids;
}

bool HaveSameReplicas(const proto::LocatedExtent& first, const proto::LocatedExtent& second) {
  return first.extent().chunk_id() == second.extent().chunk_id() &&
         GetSortedDiskIds(first) == GetSortedDiskIds(second);
}

}  // namespace

Task<absl::StatusOr<proto::CheckRangeResponse>> CheckReplicaRange(ClientContext& context,
                                                                  ExtentPointer extent,
                                                                  size_t replica_index,
                                                                  FileRange chunk_range,
                                                                  bool verify_data) {
  const proto::ReplicaLocation& replica = extent->replicas(replica_index);
  proto::CheckRangeRequest request;
  request.set_read_token(extent->read_token());
  request.set_disk_id(replica.disk_id());
  request.set_offset(chunk_range.offset);
  request.set_length(chunk_range.length);
  request.set_verify_data(verify_data);
  const Duration timeout =
      verify_data ? std::max(kMinCallTimeout, context.config.timeout) : kMinCallTimeout;
  CO_ASSIGN_OR_RETURN(
      Message<proto::CheckRangeResponse> reply,
      co_await context.rpc.Call(kCheckRangeMethod, replica.address(), std::move(request),
                                {.deadline = context.runtime.GetTime() + timeout,
                                 .lane = kControlLane,
                                 .silence_timeout = kMinCallTimeout}));
  co_return std::move(reply.header);
}

Task<ExtentReader::Result> ExtentReader::ReadRange(uint64_t offset, uint64_t length) {
  return FetchParts(&ExtentReader::ReadPart, offset, length);
}

Task<absl::StatusOr<uint32_t>> ExtentReader::FetchChecksum(uint64_t offset, uint64_t length) {
  const Result result = co_await FetchParts(&ExtentReader::CheckPart, offset, length);
  CO_RETURN_IF_ERROR(result.status);
  co_return result.crc32c;
}

Task<ExtentReader::Result> ExtentReader::FetchParts(PartFetcher fetch_part, uint64_t offset,
                                                    uint64_t length) {
  const TimePoint start_time = context_.runtime.GetTime();
  Result result;
  std::vector<Buffer> buffers;
  for (const uint64_t end = offset + length; offset < end;) {
    absl::StatusOr<Part> part = co_await FetchPartWithRetries(fetch_part, offset, end - offset);
    if (!part.ok()) {
      result.status = part.status();
      break;
    }
    has_made_progress_ = true;
    progress_deadline_ = context_.GetDeadline();
    fetched_bytes_ += part->data.size();
    result.crc32c = CombineCrc32c(result.crc32c, part->crc32c, part->length);
    buffers.push_back(std::move(part->data));
    offset += part->length;
  }
  result.data = Buffer::Concatenate(buffers);
  result.latency = context_.runtime.GetTime() - start_time;
  co_return result;
}

Task<absl::StatusOr<ExtentReader::Part>> ExtentReader::FetchPartWithRetries(PartFetcher fetch_part,
                                                                            uint64_t offset,
                                                                            uint64_t length) {
  TimePoint deadline = context_.GetDeadline();
  Backoff backoff;
  ExtentPointer damaged_extent;
  int failure_count = 0;
  while (true) {
    CO_ASSIGN_OR_RETURN(const ExtentPointer extent,
                        co_await extents_->ResolveExtent(offset, end_offset_,
                                                         {.is_continuation = has_made_progress_}));
    const uint64_t chunk_offset = extent->extent().chunk_offset() + offset - extent->file_offset();
    const uint64_t part_length = std::min(length, GetExtentEnd(*extent) - offset);
    absl::StatusOr<Part> part =
        co_await (this->*fetch_part)(extent, chunk_offset, part_length, deadline);
    if (part.ok() || is_cancelled_) co_return part;

    deadline = std::max(deadline, progress_deadline_);
    const absl::Status& error = part.status();
    const bool is_damaged = IsReplicaDamage(error) || absl::IsAborted(error);
    // The first verdict may rest on locations from before a repair or a compaction.
    if (is_damaged && damaged_extent && HaveSameReplicas(*damaged_extent, *extent)) {
      const std::string details = absl::StrFormat(
          "name=%s byte_range=[%d, %d) chunk_id=%016x: %s", extents_->GetFileInfo().name, offset,
          offset + GetBlockLength(chunk_offset, part_length), extent->extent().chunk_id(),
          error.message());
      if (IsReplicaDamage(error)) co_return absl::DataLossError("no replica is intact: " + details);
      co_return absl::UnavailableError("no replica on a live server is intact: " + details);
    }
    damaged_extent = is_damaged ? extent : nullptr;
    if (!IsOverloaded(error)) {
      extents_->InvalidateExtent(extent);
      if (++failure_count == 1 && context_.runtime.GetTime() < deadline) continue;
    } else if (!MayRetry(error)) {
      co_return error;
    }
    if (!co_await backoff.WaitForRetry(context_.runtime, error, deadline)) {
      co_return MakeTimeoutError(
          context_.config.timeout,
          AddContext(error, absl::StrFormat("no replica is readable: name=%s offset=%d",
                                            extents_->GetFileInfo().name, offset)));
    }
  }
}

Task<absl::StatusOr<ExtentReader::Part>> ExtentReader::ReadPart(ExtentPointer extent,
                                                                uint64_t chunk_offset,
                                                                uint64_t length,
                                                                TimePoint deadline) {
  const ChunkId chunk_id = extent->extent().chunk_id();
  if (chunk_id == 0) {
    co_return Part{Buffer::AllocateZeroed(length), length, ComputeZerosCrc32c(length)};
  }
  Runtime& runtime = context_.runtime;
  if (FindPreference(chunk_id) == preferences_.end() && !IsFast()) {
    std::vector<size_t> indexes =
        context_.read_health.ListProbeCandidates(extent->replicas(), length);
    if (indexes.size() > 1) co_await ProbeReplicas(extent, chunk_offset, std::move(indexes));
  }
  std::vector<size_t> order = RankReplicas(*extent, chunk_offset);
  // These are tried again if another attempt stays pending.
  std::vector<size_t> unreachable_indexes;
  AttemptSet<absl::StatusOr<VerifiedRange>> attempts(runtime);
  ReplicaErrors errors;
  size_t started_count = 0;
  TimePoint start_time;
  bool is_attempt_due = true;
  bool may_hedge = true;
  while (started_count < order.size() || attempts.GetPendingCount() > 0) {
    if (std::exchange(is_attempt_due, false) && started_count < order.size()) {
      const size_t index = order[started_count++];
      context_.read_health.RecordStart(extent->replicas(index).disk_id());
      attempts.StartAttempt(
          index, ReadReplica(context_, extent, index, chunk_offset, length, IsFast(), deadline));
      start_time = runtime.GetTime();
    }
    const auto get_due_time = [&] {
      const Duration delay = context_.read_health.GetHedgeDelay(length);
      return start_time + std::min(context_.config.timeout / kFailoverTimeoutDivisor,
                                   may_hedge ? delay : std::max(kMinFailoverDelay, 4 * delay));
    };
    const bool has_alternative = (started_count < order.size() || !unreachable_indexes.empty()) &&
                                 runtime.GetTime() < deadline;
    auto completion =
        co_await attempts.WaitForCompletion(has_alternative ? get_due_time() : kNoDeadline);
    if (!completion) {
      if (is_cancelled_) co_return absl::CancelledError("the read was cancelled");
      // The estimate can have grown during the wait.
      if (runtime.GetTime() < get_due_time()) continue;
      if (started_count == order.size()) {
        std::ranges::copy(std::exchange(unreachable_indexes, {}), std::back_inserter(order));
      }
      is_attempt_due = !std::exchange(may_hedge, false) || context_.hedge_budget.TryConsumeToken();
    } else if (completion->result.ok()) {
      const DiskId disk_id = extent->replicas(completion->target_index).disk_id();
      for (Preference& preference : preferences_) {
        if (preference.chunk_id == chunk_id && started_count > 1) preference.disk_id = disk_id;
      }
      const VerifiedRange& range = *completion->result;
      co_return Part{range.data, range.data.size(), range.crc32c};
    } else {
      const absl::Status& error = completion->result.status();
      errors.AddError(extent->replicas(completion->target_index), error);
      if (absl::IsUnavailable(error) && !IsOverloaded(error)) {
        unreachable_indexes.push_back(completion->target_index);
      }
      is_attempt_due = MayRetry(error);
      if (!is_attempt_due && attempts.GetPendingCount() == 0) break;
    }
  }
  co_return errors.MergeErrors();
}

Task<absl::StatusOr<ExtentReader::Part>> ExtentReader::CheckPart(ExtentPointer extent,
                                                                 uint64_t chunk_offset,
                                                                 uint64_t length,
                                                                 TimePoint deadline) {
  if (extent->extent().chunk_id() == 0) co_return Part{{}, length, ComputeZerosCrc32c(length)};
  if (extent->extent().has_crc32c() && length == extent->extent().length()) {
    co_return Part{{}, length, extent->extent().crc32c()};
  }
  AttemptSet<absl::StatusOr<proto::CheckRangeResponse>> attempts(context_.runtime);
  ReplicaErrors errors;
  const std::vector<size_t> order = RankReplicas(*extent, chunk_offset);
  for (size_t step = 0; step < order.size() || attempts.GetPendingCount() > 0; ++step) {
    if (step < order.size()) {
      attempts.StartAttempt(order[step],
                            CheckReplicaRange(context_, extent, order[step], {chunk_offset, length},
                                              /*verify_data=*/false));
    }
    const auto completion =
        co_await attempts.WaitForCompletion(context_.runtime.GetTime() + kChecksumFailoverDelay);
    if (!completion) continue;
    if (!completion->result.ok()) {
      errors.AddError(extent->replicas(completion->target_index), completion->result.status());
    } else if (completion->result->damaged_ranges().empty()) {
      co_return Part{{}, length, completion->result->crc32c()};
    }
  }
  if (errors.HasTransientError()) co_return errors.MergeErrors();
  // The replicas may be damaged in different blocks, which only a read can get around.
  CO_ASSIGN_OR_RETURN(const Part part, co_await ReadPart(extent, chunk_offset,
                                                         std::min(length, kFrameBytes), deadline));
  co_return Part{{}, part.length, part.crc32c};
}

bool ExtentReader::IsFast() const {
  return fetched_bytes_ >= kMinFastBytes &&
         static_cast<double>(fetched_bytes_) >=
             kMinFastBytesPerSecond * ToSeconds(context_.runtime.GetTime() - start_time_);
}

bool ExtentReader::MayRetry(const absl::Status& error) {
  return !IsOverloaded(error) || has_made_progress_ || context_.retry_budget.TryConsumeToken();
}

Task<> ExtentReader::ProbeReplicas(ExtentPointer extent, uint64_t chunk_offset,
                                   std::vector<size_t> indexes) {
  // The concurrent reads of a chunk wait for the first one's choice.
  const Semaphore::Permit lock = co_await probe_mutex_.Acquire();
  const ChunkId chunk_id = extent->extent().chunk_id();
  if (FindPreference(chunk_id) != preferences_.end()) co_return;
  const size_t index = co_await FindLeastCongestedReplica(context_, extent, std::move(indexes));
  AddPreference({chunk_id, extent->replicas(index).disk_id(), chunk_offset});
}

std::deque<ExtentReader::Preference>::iterator ExtentReader::FindPreference(ChunkId chunk_id) {
  return std::ranges::find(preferences_, chunk_id, &Preference::chunk_id);
}

std::deque<ExtentReader::Preference>::iterator ExtentReader::AddPreference(Preference preference) {
  if (preferences_.size() == kMaxPreferenceCount) preferences_.pop_front();
  return preferences_.insert(preferences_.end(), preference);
}

std::vector<size_t> ExtentReader::RankReplicas(const proto::LocatedExtent& extent,
                                               uint64_t chunk_offset) {
  if (IsFast())
    return context_.read_health.RankReplicas(extent.replicas(), /*preferred_disk_id=*/0);
  const ChunkId chunk_id = extent.extent().chunk_id();
  auto preference = FindPreference(chunk_id);
  if (preference == preferences_.end()) {
    preference = AddPreference({chunk_id, 0, chunk_offset});
  } else if (chunk_offset >= preference->run_start + kMinRunBytes &&
             context_.read_health.GetPendingCount(preference->disk_id) >= kMinBacklogCount) {
    *preference = {chunk_id, 0, chunk_offset};
  }
  std::vector<size_t> order =
      context_.read_health.RankReplicas(extent.replicas(), preference->disk_id);
  if (!order.empty()) preference->disk_id = extent.replicas(order.front()).disk_id();
  return order;
}

}  // namespace rackfs
