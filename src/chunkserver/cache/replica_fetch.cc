#include "chunkserver/cache/replica_fetch.h"

#include <algorithm>
#include <iterator>
#include <vector>

#include "chunkserver/service/client_handlers.h"
#include "protocol/block_checksums.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

// Above the lanes that forward writes.
constexpr uint32_t kFetchLane = 64;

// The segments of a run come from one replica, which saves seeks.
constexpr uint64_t kRunBytes = 4 * kMiB;

Task<absl::StatusOr<BlockRange>> FetchRange(ServerContext& server, Address address,
                                            ChunkId chunk_id, proto::ReadChunkRequest request,
                                            CallOptions options) {
  CO_ASSIGN_OR_RETURN(
      const auto reply,
      co_await server.rpc_client.Call(kReadChunkMethod, address, request, std::move(options)));
  const VerifiedRange range =
      VerifyReadReply(reply.header, reply.payload, chunk_id, request.offset(), request.length());
  const auto& lengths = reply.header.block_lengths();
  const auto& crc32cs = reply.header.block_crc32cs();
  if (range.data.empty() || range.data.size() != reply.payload.size()) {
    co_return absl::UnavailableError("block was damaged in transit: address=" + address);
  }
  co_return BlockRange{.data = range.data,
                       .block_lengths = {lengths.begin(), lengths.end()},
                       .block_crc32cs = {crc32cs.begin(), crc32cs.end()}};
}

}  // namespace

Task<absl::StatusOr<BlockRange>> FetchFromReplicas(ServerContext& server,
                                                   const RequestContext& context,
                                                   const proto::ChunkGrant& grant,
                                                   const std::string& cache_token, uint64_t offset,
                                                   uint64_t length) {
  // Two servers with replicas that fetched from each other would wait for each other's load.
  for (const proto::ReplicaLocation& replica : grant.replicas()) {
    const absl::StatusOr<ServedDisk*> disk = server.FindDisk(replica.disk_id());
    if (!disk.ok()) continue;
    CO_RETURN_IF_ERROR((*disk)->monitor.CheckServesReads());
    CO_ASSIGN_OR_RETURN(const auto file, co_await OpenGrantedReplica(**disk, grant));
    co_return co_await (*disk)->store.ReadRange(file, offset, length,
                                                IoContext(context.team_id, context.deadline));
  }
  proto::ReadChunkRequest request;
  request.set_read_token(cache_token);
  request.set_offset(offset);
  request.set_length(length);
  request.set_is_continuation(true);
  absl::StatusOr<BlockRange> range = absl::InvalidArgumentError("the token names no replica");
  std::vector<proto::ReplicaLocation> replicas;
  std::ranges::copy_if(grant.replicas(), std::back_inserter(replicas), [&](const auto& replica) {
    return !server.peer_monitor.GetUnreachableDiskIds().contains(replica.disk_id());
  });
  if (replicas.empty()) replicas.assign(grant.replicas().begin(), grant.replicas().end());
  if (replicas.empty()) co_return range;
  std::ranges::rotate(replicas,
                      replicas.begin() + static_cast<int>(offset / kRunBytes % replicas.size()));
  // A reader can decode a chunk whose only copy is slow. This error sends it to the replicas.
  const absl::Status slow_replicas_error = absl::AbortedError("all replicas are slow");
  if (std::ranges::all_of(
          replicas, [&](const auto& replica) { return server.source_monitor.IsSlow(replica); }))
    co_return slow_replicas_error;
  const Alternative last_alternative = {Alternative::Kind::kOtherTask,
                                        server.bandwidth_estimator.GetEstimate().guaranteed_rate};
  bool has_busy_replica = false;
  for (SourceQueue queue(server.source_monitor, ListFetchSources(replicas), last_alternative);
       !queue.IsEmpty() && !range.ok();) {
    const proto::ReplicaLocation& replica = replicas[queue.TakeIndex()];
    request.set_disk_id(replica.disk_id());
    const TimePoint deadline = std::min(context.deadline, server.runtime.GetTime() + kFetchTimeout);
    auto fetch = FetchRange(server, replica.address(), grant.chunk_id(), request,
                            {.deadline = deadline,
                             .lane = kFetchLane,
                             .team_id = context.team_id,
                             .silence_timeout = kDefaultSilenceTimeout,
                             .max_extension = context.deadline - deadline});
    range = co_await server.source_monitor.FetchUnlessSlow(
        FetchSource::FromReplica(replica), length, std::move(fetch), queue.GetAlternative());
    if (IsSlowSourceError(range.status())) {
      if (!queue.RequeueSource()) co_return slow_replicas_error;
    } else if (absl::IsDeadlineExceeded(range.status()) ||
               GetReason(range.status()) == ErrorReason::kOverloaded) {
      has_busy_replica = true;
    } else if (absl::IsUnavailable(range.status()) &&
               !GetDetail(range.status(), ErrorDetail::kDiskId)) {
      server.peer_monitor.RecordFailure(replica);
    }
  }
  // The reader must not take slow replicas for a fault of this server.
  if (!range.ok() && has_busy_replica) {
    co_return MakeOverloadedError("the replicas answer too slowly", /*retry_delay=*/0s);
  }
  co_return range;
}

}  // namespace rackfs
