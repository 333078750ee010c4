#include "chunkserver/service/client_handlers.h"

#include <algorithm>
#include <functional>
#include <optional>

#include "chunkserver/cache/cache_service.h"
#include "chunkserver/parity/degraded_read.h"
#include "chunkserver/replica/content_match.h"
#include "chunkserver/replica/replica_inspector.h"
#include "chunkserver/service/admission_service.h"
#include "chunkserver/service/chunk_token.h"
#include "chunkserver/service/source_load.h"
#include "common/chunk_generation.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr uint64_t kCheckBufferBytes = kMaxFrameBytes;

// In this time, the reference disk serves one read of each of 400 streams.
constexpr Duration kMaxStreamQueueDelay = 15s;

struct AdmittedRead {
  ServedDisk* disk;
  proto::ChunkGrant grant;
  BufferTicket buffer_ticket;
};

// `buffer_bytes` is zero if a pool of the disk has admitted the request.
// `context` and `request` must outlive the task.
template <typename Request>
Task<absl::StatusOr<AdmittedRead>> AdmitRead(ServerContext& server, const RequestContext& context,
                                             const Request& request, uint64_t max_length,
                                             uint64_t buffer_bytes) {
  CO_RETURN_IF_ERROR(ValidateRange(request.offset(), request.length(), max_length));
  CO_ASSIGN_OR_RETURN(
      proto::ChunkGrant grant,
      CheckToken(server, context.principal, request.read_token(), proto::ChunkGrant::OPERATION_READ,
                 request.offset(), request.length()));
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, server.FindDisk(request.disk_id()));
  CO_RETURN_IF_ERROR(disk->monitor.CheckServesReads());
  // The ticket of a decoder could make its disk refuse the read of its own member.
  if (buffer_bytes == 0 || FindStripeToDecode(grant, disk->id)) {
    co_return AdmittedRead{disk, std::move(grant)};
  }
  CO_ASSIGN_OR_RETURN(BufferTicket ticket,
                      co_await disk->AdmitClientRequest(server, context, buffer_bytes));
  co_return AdmittedRead{disk, std::move(grant), std::move(ticket)};
}

// Returns DataLoss if `replica` contradicts `grant`, or if it could be another
// cluster's file. The arguments must outlive the task.
Task<absl::Status> CheckGrantedContent(ServedDisk& disk, const proto::ChunkGrant& grant,
                                       ReplicaFile& replica) {
  CO_ASSIGN_OR_RETURN(const ContentMatch match, co_await MatchGrantedRange(replica, grant));
  const bool needs_match = grant.has_committed_chunk() && !IsClusterSpecific(replica.chunk_id) &&
                           !grant.trusts_legacy_replicas();
  if (match == ContentMatch::kEqual || (match == ContentMatch::kUnknown && !needs_match)) {
    co_return absl::OkStatus();
  }
  // A longer prefix may belong to a token from before a restore of the masters.
  if (replica.length >= grant.committed_chunk().length()) disk.store.ReportDamage(replica);
  co_return absl::DataLossError(absl::StrFormat(
      "%s: chunk_id=%016x disk_id=%016x",
      match == ContentMatch::kDifferent
          ? "replica contradicts the committed checksum"
          : "damaged replica of a chunk from before feature level 3 may belong to another cluster; "
            "set repair.trust_legacy_replicas=true on the masters to read its intact blocks",
      replica.chunk_id, disk.id));
}

uint64_t EstimateReadBytes(const proto::ReadChunkRequest& request) {
  return std::clamp(request.length(), kBlockBytes, kMaxFrameBytes);
}

AdmissionPool GetReadStreamPool(const ServerContext& server, DiskId disk_id) {
  const uint64_t max_bytes = server.limits.read_stream_bytes;
  return {disk_id,
          {.max_bytes = max_bytes,
           .max_running_count = max_bytes / kBlockBytes,
           .max_queue_delay = kMaxStreamQueueDelay}};
}

std::optional<AdmissionPool> SelectReadPool(const ServerContext& server,
                                            const proto::ReadChunkRequest& request) {
  if (!request.is_continuation() || !server.FindDisk(request.disk_id()).ok()) return std::nullopt;
  return GetReadStreamPool(server, request.disk_id());
}

uint64_t EstimateCheckBytes(const proto::CheckRangeRequest& request) {
  return request.verify_data() ? kCheckBufferBytes : kBlockBytes;
}

// The arguments must outlive the task.
Task<absl::StatusOr<BlockRange>> ReadGrantedRange(CacheService& cache_service,
                                                  const RequestContext& context,
                                                  const AdmittedRead& read,
                                                  const proto::ReadChunkRequest& request) {
  const ChunkId chunk_id = read.grant.chunk_id();
  CO_ASSIGN_OR_RETURN(const auto replica, co_await OpenGrantedReplica(*read.disk, read.grant));
  const auto load_range = [&](uint64_t offset, uint64_t length) {
    return read.disk->store.ReadRange(replica, offset, length,
                                      IoContext(context.team_id, context.deadline));
  };
  co_return co_await cache_service.ReadReplicaRange(
      {chunk_id, request.offset(), request.length(), context.deadline, std::cref(load_range)},
      context, request.accepts_redirect());
}

Task<absl::StatusOr<Message<proto::ReadChunkResponse>>> ReadChunk(
    ServerContext& server, AdmissionService& admission_service, CacheService& cache_service,
    RequestContext context, Message<proto::ReadChunkRequest> request) {
  const proto::ReadChunkRequest& header = request.header;
  CO_ASSIGN_OR_RETURN(const AdmittedRead read,
                      co_await AdmitRead(server, context, header, kMaxFrameBytes,
                                         context.has_own_pool ? 0 : EstimateReadBytes(header)));
  const std::optional<proto::StripeLayout> stripe = FindStripeToDecode(read.grant, read.disk->id);
  Task<absl::StatusOr<BlockRange>> range_read =
      stripe ? ReadDegradedRange(server, *read.disk, context, read.grant, *stripe, header.offset(),
                                 header.length(),
                                 {header.slow_disk_ids().begin(), header.slow_disk_ids().end()})
             : ReadGrantedRange(cache_service, context, read, header);
  CO_ASSIGN_OR_RETURN(BlockRange range, co_await range_read);
  server.client_reads.AddBytes(range.data.size());
  admission_service.RecordTransfer(*read.disk, context.team_id, /*is_write=*/false,
                                   range.data.size(),
                                   /*has_fixed_cost=*/header.length() < kMinChunkBytes);
  auto reply = MakeReadReply(*read.disk, read.grant.chunk_id(), header.offset(), std::move(range));
  const BandwidthSettings& bandwidth = server.options.bandwidth;
  reply.header.set_bandwidth(std::min(bandwidth.host_bandwidth, bandwidth.disk_bandwidth));
  reply.header.set_has_seeks(read.disk->device.GetQueue().GetScheduler().IsSpinning());
  if (stripe) AddSlowSources(server, *stripe, reply.header);
  co_return reply;
}

Task<absl::StatusOr<Message<proto::CheckRangeResponse>>> CheckRange(
    ServerContext& server, RequestContext context, Message<proto::CheckRangeRequest> request) {
  const proto::CheckRangeRequest& header = request.header;
  CO_ASSIGN_OR_RETURN(
      const AdmittedRead read,
      co_await AdmitRead(server, context, header, kMaxChunkBytes, EstimateCheckBytes(header)));
  ReplicaStore& store = read.disk->store;
  const ChunkId chunk_id = read.grant.chunk_id();
  auto load = header.verify_data() ? store.ReloadReplica(chunk_id) : store.GetReplica(chunk_id);
  CO_ASSIGN_OR_RETURN(const auto replica, co_await load);
  CO_RETURN_IF_ERROR(co_await CheckGrantedContent(*read.disk, read.grant, *replica));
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
  const InspectionOptions options{
      .priority = IoContext(context.team_id, context.deadline),
      .buffer_budget = &buffers,
      .deadline = context.deadline,
      .requires_headers = header.verify_data() && !replica->has_sealed_name};
  CO_ASSIGN_OR_RETURN(
      const Inspection inspection,
      co_await store.InspectRange(*replica, header.offset(), header.length(), options));
  reply.header.set_crc32c(inspection.crc32c);
  reply.header.set_has_damaged_metadata(inspection.has_damaged_metadata);
  for (const DamagedRange& damaged : inspection.damaged_ranges) {
    proto::ByteRange& range = *reply.header.add_damaged_ranges();
    range.set_offset(damaged.offset);
    range.set_length(damaged.length);
  }
  co_return reply;
}

Task<absl::StatusOr<Message<proto::ProbeLinkResponse>>> ProbeLink(
    ServerContext& server, RpcServer& rpc_server, RequestContext context,
    Message<proto::ProbeLinkRequest> request) {
  Message<proto::ProbeLinkResponse> reply;
  if (request.header.reports_load()) {
    reply.header.set_is_busy(IsSourceBusy(server, request.header.disk_id()));
    reply.header.set_backlogged_send_rate(server.link_load_monitor.GetBackloggedRate());
    co_return reply;
  }
  CO_RETURN_IF_ERROR(co_await server.client_traffic_limiter.WaitForQueuedSlices(context.team_id));
  reply.header.set_uplink_cost_us(server.uplink_cost / 1us);
  if (const auto disk = server.FindDisk(request.header.disk_id()); disk.ok()) {
    const Device& device = (*disk)->device;
    const uint64_t queued_bytes =
        kMaxFrameBytes *
        rpc_server.GetWaitingCount(kReadChunkMethod.id, GetReadStreamPool(server, (*disk)->id));
    reply.header.set_expected_wait_us(
        (device.GetExpectedWait() + device.GetCostModel().GetTransferTime(queued_bytes)) / 1us);
  }
  co_return reply;
}

// The reply shares the memory of the request, which admission control has charged.
Task<absl::StatusOr<Message<proto::EchoPayloadResponse>>> EchoPayload(
    ServerContext& server, RequestContext /*context*/, Message<google::protobuf::Empty> request) {
  Message<proto::EchoPayloadResponse> reply{.payload = std::move(request.payload)};
  reply.header.set_client_bytes(server.client_reads.GetBytes() + server.client_writes.GetBytes());
  reply.header.set_bandwidth(server.options.bandwidth.host_bandwidth);
  co_return reply;
}

}  // namespace

void RegisterClientHandlers(ServerContext& server, AdmissionService& admission_service,
                            CacheService& cache_service, RpcServer& rpc_server) {
  rpc_server.RegisterHandler(kReadChunkMethod,
                             std::bind_front(ReadChunk, std::ref(server),
                                             std::ref(admission_service), std::ref(cache_service)),
                             EstimateReadBytes, std::bind_front(SelectReadPool, std::cref(server)));
  rpc_server.RegisterHandler(kCheckRangeMethod, std::bind_front(CheckRange, std::ref(server)),
                             EstimateCheckBytes);
  rpc_server.RegisterHandler(kProbeLinkMethod,
                             std::bind_front(ProbeLink, std::ref(server), std::ref(rpc_server)));
  rpc_server.RegisterHandler(kEchoPayloadMethod, std::bind_front(EchoPayload, std::ref(server)));
}

Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> OpenGrantedReplica(
    ServedDisk& disk, const proto::ChunkGrant& grant) {
  CO_ASSIGN_OR_RETURN(auto replica, co_await disk.store.GetReplica(grant.chunk_id()));
  CO_RETURN_IF_ERROR(co_await CheckGrantedContent(disk, grant, *replica));
  co_return replica;
}

Message<proto::ReadChunkResponse> MakeBlockReply(ChunkId chunk_id, uint64_t offset,
                                                 BlockRange range) {
  Message<proto::ReadChunkResponse> reply{.payload = std::move(range.data)};
  reply.header.set_chunk_id(chunk_id);
  reply.header.set_offset(offset);
  reply.header.mutable_block_lengths()->Add(range.block_lengths.begin(), range.block_lengths.end());
  reply.header.mutable_block_crc32cs()->Add(range.block_crc32cs.begin(), range.block_crc32cs.end());
  return reply;
}

Message<proto::ReadChunkResponse> MakeReadReply(const ServedDisk& disk, ChunkId chunk_id,
                                                uint64_t offset, BlockRange range) {
  auto reply = MakeBlockReply(chunk_id, offset, std::move(range));
  const DiskCostModel& model = disk.device.GetCostModel();
  reply.header.set_prefers_large_reads(model.GetAmortizingBytes(model.GetSeekTime()) > kMiB &&
                                       disk.device.GetExpectedWait() >
                                           model.GetTransferTime(2 * kMaxFrameBytes));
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
