#include "chunkserver/service/write_handlers.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "chunkserver/service/admission_service.h"
#include "chunkserver/service/chunk_token.h"
#include "chunkserver/service/client_handlers.h"
#include "common/metrics.h"
#include "common/queue_wait_metric.h"
#include "protocol/block_checksums.h"
#include "protocol/chunkserver_methods.h"
#include "protocol/write_receipt.h"

namespace rackfs {
namespace {

using WriteResult = absl::StatusOr<Message<proto::WriteChunkResponse>>;
using CreditResult = absl::StatusOr<Message<proto::AcquireCreditResponse>>;

// The connections to each downstream server. The frames of one chunk share one, to stay in order.
// Frames with a credit have a second set, so that appends do not wait behind bursts.
constexpr uint32_t kForwardingLaneCount = 4;
constexpr uint32_t kCreditLane = 2 * kForwardingLaneCount;

// Each replica keeps back this fraction of the remaining time, so that the error that names a
// disk reaches the client before the client's deadline.
constexpr int kReplyTimeDivisor = 8;

// A stall exceeds its timeout by this multiple of the expected duration of a bulk transfer. Without
// one, a sync can still wait for the transfers that the drive has cached.
constexpr int kStallFactor = 32;
constexpr int kMaxCachedTransferCount = 4;

// A stream that has waited longer for this server's credit is not refused further down its chain.
constexpr Duration kMaxRefusalDelay = 5s;

// This server's position in the chain of a request.
struct ChainPosition {
  bool IsLast() const { return index + 1 == grant.replicas_size(); }

  proto::ChunkGrant grant;
  int index;
  ServedDisk* disk;
  TeamId team_id;
  TimePoint deadline;
  // Zero for no limit.
  Duration stall_timeout;
};

absl::Status WithFailedDisk(absl::Status status, DiskId disk_id) {
  if (status.ok() || GetDetail(status, ErrorDetail::kDiskId)) return status;
  return WithDetail(std::move(status), ErrorDetail::kDiskId, disk_id);
}

template <typename Request>
absl::StatusOr<ChainPosition> FindChainPosition(ServerContext& server,
                                                const RequestContext& context,
                                                const Request& request, uint64_t length) {
  ASSIGN_OR_RETURN(proto::ChunkGrant grant,
                   CheckToken(server, context.principal, request.write_token(),
                              proto::ChunkGrant::OPERATION_WRITE, request.offset(), length));
  if (std::cmp_greater_equal(request.replica_index(), grant.replicas_size())) {
    return absl::InvalidArgumentError(
        absl::StrFormat("replica_index is outside the chain: replica_index=%d replica_count=%d",
                        request.replica_index(), grant.replicas_size()));
  }
  const auto index = static_cast<int>(request.replica_index());
  const DiskId disk_id = grant.replicas(index).disk_id();
  const absl::StatusOr<ServedDisk*> disk = server.FindDisk(disk_id);
  if (!disk.ok()) return WithFailedDisk(disk.status(), disk_id);
  // A restart discards the tombstones, and its registration seals the chunk.
  if (index < grant.boot_ids_size() && grant.boot_ids(index) != server.boot_id) {
    return WithFailedDisk(MakeNotWritableError(grant.chunk_id(), "allocated before a restart"),
                          disk_id);
  }
  const Duration timeout = context.deadline - server.runtime.GetTime();
  return ChainPosition{.grant = std::move(grant),
                       .index = index,
                       .disk = *disk,
                       .team_id = context.team_id,
                       .deadline = context.deadline - timeout / kReplyTimeDivisor,
                       .stall_timeout = request.stall_timeout_ms() * 1ms};
}

// Repeats `wait_until`, which returns DeadlineExceeded at the time that it is given, until the
// request expires or its disk stalls. A disk that completes operations is not stalled.
// `position` must outlive the task.
template <typename WaitUntil>
Task<absl::Status> WaitUnlessStalled(const ChainPosition& position, WaitUntil wait_until) {
  Device& device = position.disk->device;
  const DiskScheduler& scheduler = device.GetQueue().GetScheduler();
  const Duration transfer_time = device.GetCostModel().GetTransferTime(kWriteBurstBytes);
  while (true) {
    TimePoint check_time = position.deadline;
    if (position.stall_timeout > Duration::zero()) {
      // The expected wait of a spinning disk omits the operations that are overdue.
      const Duration work_time = std::max(scheduler.GetExpectedWait(device.GetRuntime().GetTime()),
                                          scheduler.GetRunningDuration());
      const Duration max_delay =
          position.stall_timeout + std::max(kMaxCachedTransferCount * transfer_time,
                                            kStallFactor * std::min(transfer_time, work_time));
      const Duration delay =
          std::min(device.GetLongestDelay(),
                   device.GetRuntime().GetTime() - scheduler.GetLastCompletionTime());
      if (delay >= max_delay) {
        co_return absl::DeadlineExceededError(absl::StrFormat(
            "disk is stalled: path=%s delay_ms=%d", position.disk->path, ToMilliseconds(delay)));
      }
      check_time = std::min(check_time, device.GetRuntime().GetTime() + max_delay - delay);
    }
    const absl::Status status = co_await wait_until(check_time);
    if (!absl::IsDeadlineExceeded(status) || check_time == position.deadline ||
        device.GetRuntime().GetTime() < check_time)
      co_return status;
  }
}

template <typename Request, typename Response>
Task<absl::StatusOr<Message<Response>>> ForwardRequest(ServerContext& server,
                                                       Method<Request, Response> method,
                                                       proto::ReplicaLocation next_replica,
                                                       Request request, CallOptions options) {
  request.set_replica_index(request.replica_index() + 1);
  options.silence_timeout = kDefaultSilenceTimeout;
  auto result = co_await server.rpc_client.Call(method, next_replica.address(), std::move(request),
                                                std::move(options));
  if (result.ok()) co_return result;
  // An error that the next server has sent names a disk or is a refusal.
  if (absl::IsUnavailable(result.status()) && !GetDetail(result.status(), ErrorDetail::kDiskId) &&
      GetReason(result.status()) != ErrorReason::kOverloaded) {
    server.peer_monitor.RecordFailure(next_replica);
  }
  co_return WithFailedDisk(result.status(), next_replica.disk_id());
}

// The calls for one disk return in the order in which they started. `disk` must outlive the task.
Task<std::vector<uint32_t>> ComputeFrameChecksums(ServedDisk& disk, uint64_t offset,
                                                  Buffer payload) {
  const ChecksumExecutor& executor = disk.device.GetChecksumExecutor();
  auto computation = executor.RunWork(
      payload.size(), [=] { return ComputeBlockChecksums(offset, payload.GetView()); });
  if (executor.ShouldOffload(payload.size())) {
    // Starts at once, so that the handoffs of consecutive frames overlap.
    const auto checksums = StartTask(disk.device.GetRuntime(), std::move(computation));
    const Semaphore::Permit lock = co_await disk.frame_order_mutex.Acquire();
    // NOLINTNEXTLINE(bugprone-unchecked-optional-access): the wait has no deadline.
    co_return *co_await checksums.TakeValue();
  }
  const Semaphore::Permit lock = co_await disk.frame_order_mutex.Acquire();
  co_return co_await computation;
}

// Queues the frame if it has the `checksums` that were computed from its payload.
absl::StatusOr<std::shared_ptr<ReplicaWriter>> QueueFrame(
    const ChainPosition& position, const Message<proto::WriteChunkRequest>& request,
    const std::vector<uint32_t>& checksums, BufferTicket ticket) {
  const proto::ChunkGrant& grant = position.grant;
  const uint64_t offset = request.header.offset();
  if (!std::ranges::equal(checksums, request.header.block_crc32cs())) {
    return absl::DataLossError(
        absl::StrFormat("frame does not match its checksums: chunk_id=%016x offset=%d length=%d",
                        grant.chunk_id(), offset, request.payload.size()));
  }
  RETURN_IF_ERROR(position.disk->monitor.ReserveSpace(request.payload.size() + kSectorBytes));
  ASSIGN_OR_RETURN(std::shared_ptr<ReplicaWriter> writer,
                   position.disk->store.GetWriter(
                       grant.chunk_id(), offset,
                       grant.has_open_log_index() ? grant.open_log_index() : UINT64_MAX));
  writer->SetTeam(position.team_id);
  writer->SetCapacity(grant.offset() + grant.length());
  RETURN_IF_ERROR(writer->Append(offset, request.payload, checksums, std::move(ticket)));
  if (offset + request.payload.size() == grant.offset() + grant.length()) writer->AppendIndex();
  writer->ExpectFrames(request.header.has_more_frames());
  return writer;
}

// Frames are queued in their arrival order, because only ComputeFrameChecksums() suspends before
// that.
Task<WriteResult> WriteChunk(ServerContext& server, AdmissionService& admission_service,
                             RequestContext context, Message<proto::WriteChunkRequest> request) {
  const TimePoint start_time = server.runtime.GetTime();
  const uint64_t offset = request.header.offset();
  const uint64_t length = request.payload.size();
  CO_RETURN_IF_ERROR(ValidateRange(offset, length, kMaxFrameBytes));
  CO_ASSIGN_OR_RETURN(const ChainPosition position,
                      FindChainPosition(server, context, request.header, length));
  ServedDisk& disk = *position.disk;
  const DiskId disk_id = disk.id;
  const ChunkId chunk_id = position.grant.chunk_id();
  // The credit is held until the reply, like the request's memory in the RPC server.
  const BufferTicket credit = server.write_credits.ChargeFrame(chunk_id, offset, length);
  absl::StatusOr<BufferTicket> ticket = credit;
  if (!credit) {
    CO_RETURN_IF_ERROR(WithFailedDisk(disk.monitor.CheckResponsive(), disk_id));
    ticket = co_await disk.AdmitClientRequest(server, context, std::max(length, kSectorBytes));
  }
  if (!ticket.ok()) co_return WithFailedDisk(ticket.status(), disk_id);
  const bool is_last_frame = !request.header.has_more_frames();
  const std::vector<uint32_t> checksums =
      co_await ComputeFrameChecksums(disk, offset, request.payload);
  const auto writer = QueueFrame(position, request, checksums, *std::move(ticket));
  if (!writer.ok()) co_return WithFailedDisk(writer.status(), disk_id);
  const auto pending_write = disk.monitor.TrackPendingWrite(length + kSectorBytes);
  const std::optional<uint32_t> prefix_crc32c = (*writer)->FindPrefixCrc32c(offset + length);

  const auto wait_until =
      std::bind_front(request.header.defers_sync() ? &ReplicaWriter::WaitUntilWritten
                                                   : &ReplicaWriter::WaitUntilDurable,
                      writer->get(), offset + length);
  std::optional<Promise<WriteResult>> downstream;
  if (!position.IsLast() && !request.header.is_fan_out()) {
    const auto lane = static_cast<uint32_t>(
        chunk_id % kForwardingLaneCount + (request.header.has_credit() ? kForwardingLaneCount : 0));
    downstream =
        StartTask(server.runtime, ForwardRequest(server, kWriteChunkMethod,
                                                 position.grant.replicas(position.index + 1),
                                                 std::move(request.header),
                                                 {.deadline = position.deadline,
                                                  .lane = lane,
                                                  .payload = std::move(request.payload),
                                                  .team_id = context.team_id}));
  }
  if (const absl::Status status = co_await WaitUnlessStalled(position, wait_until); !status.ok()) {
    // The client abandons the chunk. A hung disk refuses its seal, and would keep the credits.
    (*writer)->Stop(status);
    co_return WithFailedDisk(status, disk_id);
  }

  static prometheus::Histogram& latencies =
      GetLatencyHistogram("rackfs_chunkserver_write_seconds",
                          "Time from the arrival of a frame to its local write or sync.");
  latencies.Observe(ToSeconds(server.runtime.GetTime() - start_time));
  server.client_writes.AddBytes(length);
  admission_service.RecordTransfer(disk, context.team_id, /*is_write=*/true, length,
                                   /*has_fixed_cost=*/is_last_frame);
  Message<proto::WriteChunkResponse> reply;
  if (downstream) {
    CO_ASSIGN_OR_RETURN(reply, *co_await downstream->TakeValue());
  }
  if (disk.device.GetQueue().GetScheduler().IsSlow()) reply.header.add_slow_disk_ids(disk_id);
  const BandwidthSettings& bandwidth = server.options.bandwidth;
  reply.header.set_link_bandwidth(
      std::min({bandwidth.host_bandwidth, bandwidth.rack_bandwidth,
                downstream ? reply.header.link_bandwidth() : UINT64_MAX}));
  if (position.index == 0 && prefix_crc32c) {
    reply.header.set_receipt(SignReceipt(server.keys, chunk_id, offset + length, *prefix_crc32c));
  }
  co_return reply;
}

std::optional<AdmissionPool> SelectWritePool(const ServerContext& server,
                                             const proto::WriteChunkRequest& request) {
  if (!request.has_credit()) return std::nullopt;
  const uint64_t max_bytes = server.limits.write_stream_bytes;
  return AdmissionPool{
      .limits = {.max_bytes = max_bytes, .max_running_count = max_bytes / kSectorBytes}};
}

// Waits for `credit` and for those of the later replicas. The arguments must outlive the task.
Task<CreditResult> WaitForChainCredit(ServerContext& server, const ChainPosition& position,
                                      const std::shared_ptr<WriteCredits::Credit>& credit,
                                      proto::AcquireCreditRequest& request) {
  WriteCredits& credits = server.write_credits;
  const auto wait_until = [&](TimePoint time) { return credits.WaitForGrant(*credit, time); };
  request.set_length(credit->burst.length);
  Message<proto::AcquireCreditResponse> reply;
  reply.header.set_length(request.length());
  const TimePoint start_time = server.runtime.GetTime();
  CO_RETURN_IF_ERROR(co_await WaitUnlessStalled(position, wait_until));
  if (!position.IsLast()) {
    if (server.runtime.GetTime() - start_time > kMaxRefusalDelay) request.set_is_continuation(true);
    credits.MarkProvisional(*credit);
    CO_ASSIGN_OR_RETURN(
        reply,
        co_await ForwardRequest(
            server, kAcquireCreditMethod, position.grant.replicas(position.index + 1), request,
            {.deadline = position.deadline, .lane = kCreditLane, .team_id = position.team_id}));
    credits.RenewCredit(credit, reply.header.length());
    CO_RETURN_IF_ERROR(co_await WaitUnlessStalled(position, wait_until));
  }
  if (credits.IsCongested(position.grant.chunk_id())) {
    reply.header.set_is_congested(true);
    server.receive_window_sharer.StartSharing();
  }
  if (position.disk->device.GetQueue().GetScheduler().IsSpinning()) {
    reply.header.set_has_slow_syncs(true);
  }
  const BandwidthSettings& bandwidth = server.options.bandwidth;
  uint64_t rate = std::min(bandwidth.host_bandwidth, bandwidth.disk_bandwidth);
  // A stream would otherwise take the share of a repair for that of other clients, and narrow.
  if (server.exchange.GetMasterView().is_repair_active) rate = GetGuaranteedClientRate(rate);
  reply.header.set_bandwidth(position.IsLast() ? rate : std::min(rate, reply.header.bandwidth()));
  co_return reply;
}

Task<CreditResult> AcquireCredit(ServerContext& server, RequestContext context,
                                 Message<proto::AcquireCreditRequest> request) {
  const TimePoint start_time = server.runtime.GetTime();
  proto::AcquireCreditRequest& header = request.header;
  CO_RETURN_IF_ERROR(ValidateRange(header.offset(), header.length(), kWriteBurstBytes));
  CO_ASSIGN_OR_RETURN(const ChainPosition position,
                      FindChainPosition(server, context, header, header.length()));
  const WriteCredits::Burst burst{.team_id = context.team_id,
                                  .disk_id = position.disk->id,
                                  .chunk_id = position.grant.chunk_id(),
                                  .offset = header.offset(),
                                  .length = header.length()};
  CO_ASSIGN_OR_RETURN(const auto credit,
                      server.write_credits.RequestCredit(burst, header.is_continuation()));
  CreditResult result = co_await WaitForChainCredit(server, position, credit, header);
  static const QueueWaitMetric wait_metric("write_credit");
  wait_metric.RecordWait(server.runtime.GetTime() - start_time);
  if (result.ok()) co_return result;
  server.write_credits.CancelCredit(credit);
  co_return WithFailedDisk(result.status(), burst.disk_id);
}

}  // namespace

void RegisterWriteHandlers(ServerContext& server, AdmissionService& admission_service,
                           RpcServer& rpc_server) {
  rpc_server.RegisterHandler(
      kWriteChunkMethod, std::bind_front(WriteChunk, std::ref(server), std::ref(admission_service)),
      /*estimate_reply_bytes=*/{}, std::bind_front(SelectWritePool, std::cref(server)));
  rpc_server.RegisterHandler(kAcquireCreditMethod,
                             std::bind_front(AcquireCredit, std::ref(server)));
}

}  // namespace rackfs
