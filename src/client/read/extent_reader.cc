#include "client/read/extent_reader.h"

#include <algorithm>

#include "client/masters/attempt_set.h"
#include "client/read/decoded_read.h"
#include "client/read/hedged_read.h"
#include "client/read/load_probe.h"
#include "client/read/replica_errors.h"
#include "client/read/unavailable_data.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

constexpr int kMaxTimeoutFactor = 4;
// With a longer backoff, new reads keep taking the memory that a refused one waits for.
constexpr Duration kMaxRefusalBackoff = 200ms;
// They can do so for as long as a flood lasts, so after this time it waits in the queue of streams.
constexpr Duration kMaxStarvationTime = 1500ms;

constexpr Duration kChecksumFailoverDelay = 1s;

constexpr size_t kMaxPreferenceCount = 8;

// A sequential read moves to another replica only after this many bytes, which keeps seeks below
// a tenth of the time of a spinning disk, and only if this many reads are waiting for its disk.
constexpr uint64_t kMinRunBytes = 16 * kMiB;
constexpr uint32_t kMinBacklogCount = 8;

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

// Returns null unless the masters know exactly one good replica.
const proto::ReplicaLocation* FindSoleGoodReplica(const proto::LocatedExtent& extent) {
  const auto& replicas = extent.replicas();
  const auto get_is_suspect = &proto::ReplicaLocation::is_suspect;
  if (std::ranges::count(replicas, false, get_is_suspect) != 1) return nullptr;
  return &*std::ranges::find(replicas, false, get_is_suspect);
}

void RecordPath(ClientContext& context, const proto::ReplicaLocation& replica,
                const VerifiedRange& range, Duration latency) {
  // The reply of a cache, or of an older server, describes no disk.
  if (range.bandwidth == 0) return;
  context.read_health.SetHasSeeks(range.has_seeks);
  PathEstimator& path = context.read_health.GetPath();
  path.RecordReply(range.bandwidth, context.rpc.GetRoundTripTime(replica.address()));
  // The cache of a spinning disk can answer much faster than the disk can continue.
  path.RecordPathRate(
      range.has_seeks ? 0 : static_cast<double>(range.data.size()) / ToSeconds(latency + 1us));
}

}  // namespace

Task<ExtentReader::Result> ExtentReader::ReadRange(uint64_t offset, uint64_t length, Route route) {
  return FetchParts(&ExtentReader::ReadPart, offset, length, route);
}

Task<absl::StatusOr<uint32_t>> ExtentReader::FetchChecksum(uint64_t offset, uint64_t length) {
  const Result result = co_await FetchParts(&ExtentReader::CheckPart, offset, length, {});
  CO_RETURN_IF_ERROR(result.status);
  co_return result.crc32c;
}

Task<ExtentReader::Result> ExtentReader::FetchParts(PartFetcher fetch_part, uint64_t offset,
                                                    uint64_t length, Route route) {
  Result result;
  std::vector<Buffer> buffers;
  for (const uint64_t end = offset + length; offset < end;) {
    absl::StatusOr<Part> part =
        co_await FetchPartWithRetries(fetch_part, offset, end - offset, route);
    if (!part.ok()) {
      result.status = part.status();
      break;
    }
    has_made_progress_ = true;
    progress_deadline_ = context_.GetDeadline();
    result.crc32c = CombineCrc32c(result.crc32c, part->crc32c, part->length);
    buffers.push_back(std::move(part->data));
    offset += part->length;
  }
  result.data = Buffer::Concatenate(buffers);
  co_return result;
}

Task<absl::StatusOr<ExtentReader::Part>> ExtentReader::FetchPartWithRetries(PartFetcher fetch_part,
                                                                            uint64_t offset,
                                                                            uint64_t length,
                                                                            Route route) {
  TimePoint deadline = context_.GetDeadline();
  const TimePoint start_time = context_.runtime.GetTime();
  Backoff backoff(kMaxRefusalBackoff);
  ExtentPointer damaged_extent;
  int failure_count = 0;
  while (true) {
    CO_ASSIGN_OR_RETURN(const ExtentPointer extent,
                        co_await extents_->ResolveExtent(offset, end_offset_,
                                                         {.is_continuation = has_made_progress_}));
    const uint64_t chunk_offset = extent->extent().chunk_offset() + offset - extent->file_offset();
    const uint64_t part_length = std::min(length, GetExtentEnd(*extent) - offset);
    absl::StatusOr<Part> part =
        co_await (this->*fetch_part)(extent, chunk_offset, part_length, deadline, route);
    if (part.ok()) timeout_factor_ = 1;
    if (part.ok() || is_cancelled_) co_return part;

    deadline = std::max(deadline, progress_deadline_);
    const absl::Status& error = part.status();
    if (absl::IsDeadlineExceeded(error)) {
      timeout_factor_ = std::min(2 * timeout_factor_, kMaxTimeoutFactor);
    }
    route.avoids_replicas = IsSlowSourceError(error);
    if (route.avoids_replicas && context_.runtime.GetTime() < deadline) {
      if (extent->omits_decoders()) {
        extents_->RequestDecoders(extent->extent().chunk_id());
        extents_->InvalidateExtent(extent);
      }
      continue;
    }
    bool is_damaged = IsReplicaDamage(error) || absl::IsAborted(error);
    // A first transient failure is usually that of stale locations, and overload must add no work.
    if (extent->omits_decoders() && (is_damaged || (failure_count > 0 && !IsOverloaded(error)))) {
      extents_->RequestDecoders(extent->extent().chunk_id());
      is_damaged = false;
    }
    // The first verdict may rest on locations from before a repair or a compaction.
    if (is_damaged && damaged_extent && HaveSameReplicas(*damaged_extent, *extent)) {
      const std::string details = absl::StrFormat(
          "name=%s byte_range=[%d, %d) chunk_id=%016x: %s", extents_->GetFileInfo().name, offset,
          offset + GetBlockLength(chunk_offset, part_length), extent->extent().chunk_id(),
          error.message());
      if (IsReplicaDamage(error) &&
          extent->parity_state() != proto::LocatedExtent::PARITY_STATE_UNAVAILABLE) {
        co_return absl::DataLossError("no replica is intact: " + details);
      }
      co_return MakeUnavailableDataError("no replica on a live server is intact: " + details);
    }
    damaged_extent = is_damaged ? extent : nullptr;
    if (!IsOverloaded(error)) {
      extents_->InvalidateExtent(extent);
      if (++failure_count == 1 && context_.runtime.GetTime() < deadline) continue;
    } else if (!has_made_progress_ && !context_.retry_budget.TryConsumeToken()) {
      co_return error;
    } else if (context_.runtime.GetTime() - start_time > kMaxStarvationTime) {
      is_starved_ = true;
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
                                                                uint64_t length, TimePoint deadline,
                                                                Route route) {
  const ChunkId chunk_id = extent->extent().chunk_id();
  if (chunk_id == 0) {
    co_return Part{Buffer::AllocateZeroed(length), length, ComputeZerosCrc32c(length)};
  }
  // Where every read needs a seek anyway, a stream can move to the shortest queue.
  if (const auto preference = FindPreference(chunk_id);
      preference != preferences_.end() && context_.read_health.PrefersLargeReads() &&
      chunk_offset >= preference->run_start + kMinRunBytes) {
    preferences_.erase(preference);
  }
  const proto::ReplicaLocation* const sole_replica = FindSoleGoodReplica(*extent);
  const bool avoids_replicas =
      sole_replica != nullptr &&
      (route.avoids_replicas || context_.source_monitor.IsSlow(*sole_replica));
  if (avoids_replicas && extent->omits_decoders())
    co_return MakeSlowSourceError(FetchSource::FromReplica(*sole_replica));
  if (FindPreference(chunk_id) == preferences_.end() && route.disk_id == 0) {
    std::vector<size_t> indexes =
        context_.read_health.ListProbeCandidates(extent->replicas(), length);
    if (indexes.size() > 1)
      co_await ProbeReplicas(extent, {chunk_offset, length}, std::move(indexes));
  }
  const std::vector<size_t> order =
      route.disk_id == 0 ? RankReplicas(*extent, chunk_offset)
                         : context_.read_health.RankReplicas(extent->replicas(), route.disk_id);
  const ReplicaRead read{.extent = extent,
                         .chunk_range = {chunk_offset, length},
                         .deadline = deadline,
                         .uses_fetch_workers = route.uses_fetch_workers,
                         .is_continuation = has_made_progress_ || is_starved_,
                         .timeout_factor = timeout_factor_,
                         .file_id = extents_->GetFileInfo().file_id,
                         .avoids_replicas = avoids_replicas,
                         .can_decode = sole_replica != nullptr && !avoids_replicas &&
                                       (extent->omits_decoders() || HasDecoders(*extent))};
  if (HasDecoders(*extent) &&
      (avoids_replicas ||
       std::ranges::all_of(extent->replicas(), &proto::ReplicaLocation::is_suspect))) {
    const absl::StatusOr<VerifiedRange> range = co_await ReadFromDecoders(context_, read);
    if (range.ok()) co_return Part{range->data, range->data.size(), range->crc32c};
    // After another error, a suspect replica or another decoder may still succeed.
    if (IsOverloaded(range.status())) co_return range.status();
  }
  const TimePoint start_time = context_.runtime.GetTime();
  CO_ASSIGN_OR_RETURN(const HedgedReadResult result,
                      co_await ReadWithHedges(context_, read, order, is_cancelled_));
  // The masters may have noticed the fault since, which saves each decoder its wait for the
  // replica.
  if (std::cmp_greater_equal(result.replica_index + extent->decoder_count(),
                             extent->replicas_size()))
    extents_->InvalidateExtent(extent);
  RecordPath(context_, extent->replicas(result.replica_index), result.range,
             context_.runtime.GetTime() - start_time);
  if (const auto preference = FindPreference(chunk_id);
      preference != preferences_.end() && result.replica_index != order.front()) {
    preference->disk_id = extent->replicas(result.replica_index).disk_id();
  }
  co_return Part{result.range.data, result.range.data.size(), result.range.crc32c};
}

Task<absl::StatusOr<ExtentReader::Part>> ExtentReader::CheckPart(ExtentPointer extent,
                                                                 uint64_t chunk_offset,
                                                                 uint64_t length,
                                                                 TimePoint deadline, Route route) {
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
  const bool has_decoders =
      extent->parity_state() == proto::LocatedExtent::PARITY_STATE_DECODABLE &&
      !extent->omits_decoders();
  if (errors.HasTransientError() && !has_decoders) co_return errors.MergeErrors();
  // The replicas may be damaged in different blocks, which only a read can get around.
  CO_ASSIGN_OR_RETURN(
      const Part part,
      co_await ReadPart(extent, chunk_offset, std::min(length, kFrameBytes), deadline, route));
  co_return Part{{}, part.length, part.crc32c};
}

Task<> ExtentReader::ProbeReplicas(ExtentPointer extent, FileRange chunk_range,
                                   std::vector<size_t> indexes) {
  // The concurrent reads of a chunk wait for the first one's choice.
  const Semaphore::Permit lock = co_await probe_mutex_.Acquire();
  const ChunkId chunk_id = extent->extent().chunk_id();
  if (FindPreference(chunk_id) != preferences_.end()) co_return;
  const size_t index =
      co_await FindLeastCongestedReplica(context_, extent, std::move(indexes), chunk_range.length);
  AddPreference({chunk_id, extent->replicas(index).disk_id(), chunk_range.offset});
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
