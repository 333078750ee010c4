#include "client/read/replica_read.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "client/read/fetch_workers.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

// An expired call also replaces a connection whose server has gone without closing it.
constexpr Duration kMinCallTimeout = 5s;
// Bounds a read on a link that keeps delivering data. It allows for about 100 kbit/s.
constexpr Duration kMaxTransferTime = 10min;

Task<> ReportDamage(ClientContext& context, [[maybe_unused]] Semaphore::Permit permit,
                    ExtentPointer extent, size_t replica_index, FileRange chunk_range) {
  // Scrubbing finds the damage if the report is lost.
  (co_await CheckReplicaRange(context, extent, replica_index, chunk_range, /*verify_data=*/true))
      .IgnoreError();
}

}  // namespace

FetchSource GetFetchSource(const proto::LocatedExtent& extent, size_t replica_index) {
  const proto::ReplicaLocation& replica = extent.replicas(static_cast<int>(replica_index));
  return std::cmp_less(replica_index + extent.decoder_count(), extent.replicas_size())
             ? FetchSource::FromReplica(replica)
             : FetchSource::FromRelay(replica.address());
}

Task<absl::StatusOr<VerifiedRange>> ReadReplica(ClientContext& context, ReplicaRead read,
                                                size_t replica_index) {
  const ExtentPointer& extent = read.extent;
  const auto [chunk_offset, length] = read.chunk_range;
  const proto::ReplicaLocation& replica = extent->replicas(replica_index);
  const ChunkId chunk_id = extent->extent().chunk_id();
  proto::ReadChunkRequest request;
  request.set_read_token(extent->read_token());
  request.set_disk_id(replica.disk_id());
  request.set_offset(chunk_offset);
  request.set_length(length);
  request.set_accepts_redirect(read.accepts_redirect);
  request.set_is_continuation(read.is_continuation && read.GetLane() != kSmallReadLane);
  ReadHealth& health = context.read_health;
  const FetchSource source = GetFetchSource(*extent, replica_index);
  if (source.IsRelay()) {
    for (const DiskId disk_id : context.source_monitor.ListSlowDisks())
      request.add_slow_disk_ids(disk_id);
    const int replica_count = extent->replicas_size() - static_cast<int>(extent->decoder_count());
    for (int index = 0; read.avoids_replicas && index < replica_count; ++index)
      request.add_slow_disk_ids(extent->replicas(index).disk_id());
  }
  const TimePoint start_time = context.runtime.GetTime();
  const Duration hedge_delay = health.GetHedgeDelay(length);
  Duration timeout = read.timeout_factor * std::max(kMinCallTimeout, 32 * hedge_delay);
  // A further repetition would only join the end of the same queue. A disk that has completed no
  // read since the first call refuses this one.
  if (read.timeout_factor > 1 && extent->decoder_count() == 0 &&
      std::ranges::count(extent->replicas(), false, &proto::ReplicaLocation::is_suspect) <= 1) {
    timeout = std::max(timeout, context.config.timeout);
  }
  ChunkFetch fetch{.address = replica.address(),
                   .chunk_id = chunk_id,
                   .request = std::move(request),
                   .options = {.deadline = std::min(read.deadline, start_time + timeout),
                               .lane = read.GetLane(),
                               .silence_timeout = kDefaultSilenceTimeout,
                               .max_extension = kMaxTransferTime}};
  auto call = read.uses_fetch_workers && context.fetch_workers != nullptr
                  ? context.fetch_workers->FetchRange(std::move(fetch))
                  : FetchChunkRange(context.rpc, std::move(fetch));
  const absl::StatusOr<VerifiedRange> reply =
      co_await context.source_monitor.MeasureFetch(source, length, std::move(call));
  if (!reply.ok()) {
    health.RecordFailure(replica.disk_id(), reply.status());
    co_return reply.status();
  }
  health.RecordSuccess(replica, length, context.runtime.GetTime() - start_time, hedge_delay,
                       read.is_answered && *read.is_answered);
  for (const proto::ReplicaLocation& slow_source : reply->slow_sources)
    context.source_monitor.AdoptVerdict(slow_source);
  health.SetPrefersLargeReads(reply->prefers_large_reads);
  context.retry_budget.RecordSuccess();
  context.hedge_budget.RecordSuccess();

  const VerifiedRange& range = *reply;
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
  // The server verifies each block before it sends it, and returns DataLoss for a damaged one.
  co_return absl::UnavailableError(
      absl::StrFormat("block was damaged in transit: address=%s", replica.address()));
}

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

}  // namespace rackfs
