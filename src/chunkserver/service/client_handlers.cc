#include "chunkserver/service/client_handlers.h"

#include <algorithm>
#include <functional>
#include <optional>

#include "chunkserver/replica/replica_inspector.h"
#include "common/metrics.h"
#include "protocol/block_checksums.h"
#include "protocol/chunkserver_methods.h"
#include "protocol/signed_message.h"

namespace rackfs {
namespace {

using WriteResult = absl::StatusOr<Message<proto::WriteChunkResponse>>;

// The connections to each downstream server. The frames of one chunk share one, to stay in order.
constexpr uint32_t kForwardingLaneCount = 4;

// Each replica keeps back this fraction of the remaining time, so that the error that names a
// stalled disk reaches the client before the client's deadline.
constexpr int kReplyTimeDivisor = 8;

constexpr uint64_t kCheckBufferBytes = kMaxFrameBytes;

// Only a server without masters, as in chunkserver_benchmark, uses its own clock.
absl::StatusOr<int64_t> GetMasterTimeMs(ServerContext& server) {
  if (server.options.master_addresses.empty()) return server.runtime.GetUnixTimeMs();
  const std::optional<int64_t> offset_ms = server.exchange.GetMasterView().clock_offset_ms;
  if (!offset_ms)
    return absl::UnavailableError("no master has sent the time by which tokens expire");
  return ToMilliseconds(server.runtime.GetTime().time_since_epoch()) + *offset_ms;
}

// Returns the content of `token` if it permits `operation` on a range that ValidateRange() accepts.
absl::StatusOr<proto::ChunkGrant> CheckToken(ServerContext& server, const std::string& token,
                                             proto::ChunkGrant::Operation operation,
                                             uint64_t offset, uint64_t length) {
  auto grant =
      ParseSignedMessage<proto::ChunkGrant>(server.keys, SignaturePurpose::kChunkToken, token);
  if (!grant) return absl::PermissionDeniedError("chunk token has an invalid signature");
  if (grant->format_version() != kChunkTokenFormatVersion) {
    return absl::UnimplementedError(
        absl::StrFormat("unknown chunk token format: expected_version=%d actual_version=%d",
                        kChunkTokenFormatVersion, grant->format_version()));
  }
  if (grant->operation() != operation || offset < grant->offset() ||
      offset + length - grant->offset() > grant->length()) {
    return absl::PermissionDeniedError(absl::StrFormat(
        "chunk token does not cover the request: chunk_id=%016x operation=%d offset=%d length=%d "
        "token_operation=%d token_offset=%d token_length=%d",
        grant->chunk_id(), operation, offset, length, grant->operation(), grant->offset(),
        grant->length()));
  }
  ASSIGN_OR_RETURN(const int64_t time_ms, GetMasterTimeMs(server));
  if (time_ms > grant->expiry_unix_ms()) {
    return WithReason(
        absl::PermissionDeniedError(absl::StrFormat(
            "chunk token has expired: chunk_id=%016x expiry_unix_ms=%d time_unix_ms=%d",
            grant->chunk_id(), grant->expiry_unix_ms(), time_ms)),
        ErrorReason::kTokenExpired);
  }
  return *std::move(grant);
}

absl::Status WithFailedDisk(absl::Status status, DiskId disk_id) {
  if (GetDetail(status, ErrorDetail::kDiskId)) return status;
  return WithDetail(std::move(status), ErrorDetail::kDiskId, disk_id);
}

absl::StatusOr<ServedDisk*> FindChainDisk(ServerContext& server, const proto::ChunkGrant& grant,
                                          uint32_t replica_index) {
  if (std::cmp_greater_equal(replica_index, grant.replicas_size())) {
    return absl::InvalidArgumentError(
        absl::StrFormat("replica_index is outside the chain: replica_index=%d replica_count=%d",
                        replica_index, grant.replicas_size()));
  }
  const DiskId disk_id = grant.replicas(static_cast<int>(replica_index)).disk_id();
  const absl::StatusOr<ServedDisk*> disk = server.FindDisk(disk_id);
  return disk.ok() ? disk : WithFailedDisk(disk.status(), disk_id);
}

// Verifies the frame and queues it. Frames are queued in their arrival order.
// The arguments must outlive the task.
Task<absl::StatusOr<std::shared_ptr<ReplicaWriter>>> QueueFrame(
    ServerContext& server, const RequestContext& context, ServedDisk& disk,
    const proto::ChunkGrant& grant, const Message<proto::WriteChunkRequest>& request) {
  const ChunkId chunk_id = grant.chunk_id();
  const uint64_t offset = request.header.offset();
  CO_ASSIGN_OR_RETURN(BufferTicket ticket,
                      co_await disk.AdmitClientRequest(
                          server, context, std::max(request.payload.size(), kSectorBytes)));
  const std::vector<uint32_t> checksums = ComputeBlockChecksums(offset, request.payload.GetView());
  if (!std::ranges::equal(checksums, request.header.block_crc32cs())) {
    co_return absl::DataLossError(
        absl::StrFormat("frame does not match its checksums: chunk_id=%016x offset=%d length=%d",
                        chunk_id, offset, request.payload.size()));
  }
  CO_RETURN_IF_ERROR(disk.monitor.ReserveSpace(request.payload.size() + kSectorBytes));
  CO_ASSIGN_OR_RETURN(std::shared_ptr<ReplicaWriter> writer,
                      disk.store.GetWriter(chunk_id, offset));
  writer->SetTeam(context.team_id);
  CO_RETURN_IF_ERROR(writer->Append(offset, request.payload, checksums, std::move(ticket)));
  if (offset + request.payload.size() == grant.offset() + grant.length()) writer->AppendIndex();
  writer->ExpectFrames(request.header.has_more_frames());
  co_return writer;
}

Task<WriteResult> ForwardFrame(ServerContext& server, proto::ReplicaLocation next_replica,
                               proto::WriteChunkRequest header, CallOptions options) {
  header.set_replica_index(header.replica_index() + 1);
  WriteResult result = co_await server.rpc_client.Call(kWriteChunkMethod, next_replica.address(),
                                                       std::move(header), std::move(options));
  if (result.ok()) co_return result;
  // An error that the next server has sent names a disk or is a refusal.
  if (absl::IsUnavailable(result.status()) && !GetDetail(result.status(), ErrorDetail::kDiskId) &&
      GetReason(result.status()) != ErrorReason::kOverloaded) {
    server.peer_monitor.RecordFailure(next_replica);
  }
  co_return WithFailedDisk(result.status(), next_replica.disk_id());
}

Task<WriteResult> WriteChunk(ServerContext& server, RequestContext context,
                             Message<proto::WriteChunkRequest> request) {
  const TimePoint start_time = server.runtime.GetTime();
  const TimePoint deadline = context.deadline - (context.deadline - start_time) / kReplyTimeDivisor;
  const uint64_t offset = request.header.offset();
  const uint64_t length = request.payload.size();
  CO_RETURN_IF_ERROR(ValidateRange(offset, length, kMaxFrameBytes));
  CO_ASSIGN_OR_RETURN(const proto::ChunkGrant grant,
                      CheckToken(server, request.header.write_token(),
                                 proto::ChunkGrant::OPERATION_WRITE, offset, length));
  CO_ASSIGN_OR_RETURN(ServedDisk* const found_disk,
                      FindChainDisk(server, grant, request.header.replica_index()));
  ServedDisk& disk = *found_disk;
  const DiskId disk_id = disk.id;
  const auto replica_index = static_cast<int>(request.header.replica_index());
  const uint64_t queued_bytes = disk.client_buffers.GetBytesInFlight() + length;
  const auto writer = co_await QueueFrame(server, context, disk, grant, request);
  if (!writer.ok()) co_return WithFailedDisk(writer.status(), disk_id);

  const bool is_stream = request.header.is_stream();

  std::optional<Promise<WriteResult>> downstream;
  if (replica_index + 1 < grant.replicas_size() && !request.header.is_fan_out()) {
    CallOptions options{.deadline = deadline,
                        .lane = static_cast<uint32_t>(grant.chunk_id() % kForwardingLaneCount),
                        .payload = std::move(request.payload),
                        .team_id = context.team_id,
                        .silence_timeout = kDefaultSilenceTimeout};
    downstream =
        StartTask(server.runtime, ForwardFrame(server, grant.replicas(replica_index + 1),
                                               std::move(request.header), std::move(options)));
  }
  const absl::Status status = co_await (*writer)->WaitUntilDurable(offset + length, deadline);
  if (!status.ok()) co_return WithFailedDisk(status, disk_id);

  static prometheus::Histogram& latencies = GetLatencyHistogram(
      "rackfs_chunkserver_write_seconds", "Time from the arrival of a frame to its local sync.");
  const Duration latency = server.runtime.GetTime() - start_time;
  latencies.Observe(ToSeconds(latency));
  disk.stream_pacer.RecordWrite(queued_bytes, latency);
  server.client_writes.AddBytes(length);
  Message<proto::WriteChunkResponse> reply;
  reply.header.add_disk_latencies_us(static_cast<uint32_t>(latency / 1us));
  if (downstream) {
    CO_ASSIGN_OR_RETURN(const auto downstream_reply, *co_await downstream->TakeValue());
    reply.header.MergeFrom(downstream_reply.header);
  }
  if (is_stream && latency >= StreamPacer::kMinCongestedLatency) {
    reply.header.set_pause_us(std::max(
        reply.header.pause_us(), disk.ScheduleBurst(server, context.team_id, grant.chunk_id())));
  }
  co_return reply;
}

Task<absl::StatusOr<Message<proto::ScheduleBurstResponse>>> ScheduleBurst(
    ServerContext& server, RequestContext context, Message<proto::ScheduleBurstRequest> request) {
  CO_ASSIGN_OR_RETURN(const proto::ChunkGrant grant,
                      CheckToken(server, request.header.write_token(),
                                 proto::ChunkGrant::OPERATION_WRITE, /*offset=*/0, /*length=*/1));
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk,
                      FindChainDisk(server, grant, request.header.replica_index()));
  Message<proto::ScheduleBurstResponse> reply;
  reply.header.set_pause_us(disk->ScheduleBurst(server, context.team_id, grant.chunk_id()));
  co_return reply;
}

struct AdmittedRead {
  ServedDisk* disk;
  ChunkId chunk_id;
  BufferTicket buffer_ticket;
};

// `context` and `request` must outlive the task.
template <typename Request>
Task<absl::StatusOr<AdmittedRead>> AdmitRead(ServerContext& server, const RequestContext& context,
                                             const Request& request, uint64_t max_length,
                                             uint64_t buffer_bytes) {
  CO_RETURN_IF_ERROR(ValidateRange(request.offset(), request.length(), max_length));
  CO_ASSIGN_OR_RETURN(const proto::ChunkGrant grant,
                      CheckToken(server, request.read_token(), proto::ChunkGrant::OPERATION_READ,
                                 request.offset(), request.length()));
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, server.FindDisk(request.disk_id()));
  CO_ASSIGN_OR_RETURN(BufferTicket ticket,
                      co_await disk->AdmitClientRequest(server, context, buffer_bytes));
  co_return AdmittedRead{disk, grant.chunk_id(), std::move(ticket)};
}

uint64_t EstimateReadBytes(const proto::ReadChunkRequest& request) {
  return std::clamp(request.length(), kBlockBytes, kMaxFrameBytes);
}

uint64_t EstimateCheckBytes(const proto::CheckRangeRequest& request) {
  return request.verify_data() ? kCheckBufferBytes : kBlockBytes;
}

Task<absl::StatusOr<Message<proto::ReadChunkResponse>>> ReadChunk(
    ServerContext& server, RequestContext context, Message<proto::ReadChunkRequest> request) {
  const proto::ReadChunkRequest& header = request.header;
  CO_ASSIGN_OR_RETURN(
      const AdmittedRead read,
      co_await AdmitRead(server, context, header, kMaxFrameBytes, EstimateReadBytes(header)));
  CO_ASSIGN_OR_RETURN(BlockRange range, co_await read.disk->store.ReadRange(
                                            read.chunk_id, header.offset(), header.length(),
                                            IoContext(context.team_id, context.deadline)));
  server.client_reads.AddBytes(range.data.size());
  co_return MakeReadReply(*read.disk, read.chunk_id, header.offset(), std::move(range));
}

Task<absl::StatusOr<Message<proto::CheckRangeResponse>>> CheckRange(
    ServerContext& server, RequestContext context, Message<proto::CheckRangeRequest> request) {
  const proto::CheckRangeRequest& header = request.header;
  CO_ASSIGN_OR_RETURN(
      const AdmittedRead read,
      co_await AdmitRead(server, context, header, kMaxChunkBytes, EstimateCheckBytes(header)));
  ReplicaStore& store = read.disk->store;
  auto load =
      header.verify_data() ? store.ReloadReplica(read.chunk_id) : store.GetReplica(read.chunk_id);
  CO_ASSIGN_OR_RETURN(const auto replica, co_await load);
  Message<proto::CheckRangeResponse> reply;
  if (!header.verify_data()) {
    const auto crc32c = co_await CombineStoredChecksums(*replica, header.offset(), header.length());
    if (!absl::IsDataLoss(crc32c.status())) {
      CO_RETURN_IF_ERROR(crc32c.status());
      reply.header.set_crc32c(*crc32c);
      co_return reply;
    }
  }
  Semaphore buffers(server.runtime, kCheckBufferBytes);
  const InspectionOptions options{.priority = IoContext(context.team_id, context.deadline),
                                  .buffer_budget = &buffers,
                                  .deadline = context.deadline};
  CO_ASSIGN_OR_RETURN(
      const Inspection inspection,
      co_await store.InspectRange(*replica, header.offset(), header.length(), options));
  reply.header.set_crc32c(inspection.crc32c);
  for (const DamagedRange& damaged : inspection.damaged_ranges) {
    proto::ByteRange& range = *reply.header.add_damaged_ranges();
    range.set_offset(damaged.offset);
    range.set_length(damaged.length);
  }
  co_return reply;
}

Task<absl::StatusOr<Message<proto::ProbeLinkResponse>>> ProbeLink(
    ServerContext& server, RequestContext /*context*/, Message<proto::ProbeLinkRequest> request) {
  CO_RETURN_IF_ERROR(co_await server.client_traffic_limiter.WaitForQueuedSlices());
  Message<proto::ProbeLinkResponse> reply;
  if (const auto disk = server.FindDisk(request.header.disk_id()); disk.ok()) {
    reply.header.set_expected_wait_us((*disk)->device.GetExpectedWait() / 1us);
  }
  co_return reply;
}

}  // namespace

void RegisterClientHandlers(ServerContext& server, RpcServer& rpc_server) {
  rpc_server.RegisterHandler(kWriteChunkMethod, std::bind_front(WriteChunk, std::ref(server)));
  rpc_server.RegisterHandler(kScheduleBurstMethod,
                             std::bind_front(ScheduleBurst, std::ref(server)));
  rpc_server.RegisterHandler(kReadChunkMethod, std::bind_front(ReadChunk, std::ref(server)),
                             EstimateReadBytes);
  rpc_server.RegisterHandler(kCheckRangeMethod, std::bind_front(CheckRange, std::ref(server)),
                             EstimateCheckBytes);
  rpc_server.RegisterHandler(kProbeLinkMethod, std::bind_front(ProbeLink, std::ref(server)));
}

Message<proto::ReadChunkResponse> MakeReadReply(const ServedDisk& disk, ChunkId chunk_id,
                                                uint64_t offset, BlockRange range) {
  Message<proto::ReadChunkResponse> reply{.payload = std::move(range.data)};
  reply.header.set_chunk_id(chunk_id);
  reply.header.set_offset(offset);
  reply.header.mutable_block_lengths()->Add(range.block_lengths.begin(), range.block_lengths.end());
  reply.header.mutable_block_crc32cs()->Add(range.block_crc32cs.begin(), range.block_crc32cs.end());
  reply.header.set_disk_queue_length(disk.device.GetQueueLength());
  return reply;
}

absl::Status ValidateRange(uint64_t offset, uint64_t length, uint64_t max_length) {
  if (length > 0 && length <= max_length && offset <= kMaxChunkBytes - length) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("invalid chunk range: offset=%d length=%d max_length=%d max_chunk_bytes=%d",
                      offset, length, max_length, kMaxChunkBytes));
}

}  // namespace rackfs
