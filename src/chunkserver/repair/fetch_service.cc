#include "chunkserver/repair/fetch_service.h"

#include <algorithm>
#include <functional>

#include "chunkserver/replica/replica_sealer.h"
#include "chunkserver/service/client_handlers.h"
#include "protocol/block_checksums.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

Task<absl::StatusOr<BlockRange>> ReadPrefix(ReadAheadCache& cache, ServedDisk& disk,
                                            ChunkId chunk_id, uint64_t offset, uint64_t length,
                                            TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<ReplicaFile> replica,
                      co_await disk.store.GetReplica(chunk_id));
  BlockRange range = co_await cache.ReadPrefix(disk, replica, offset, length, deadline);
  if (!range.data.empty()) co_return range;
  // This read classifies the error and records a finding. Beyond the end it needs no disk time.
  length = GetBlockLength(offset, length);
  auto read = disk.store.ReadRange(chunk_id, offset, length, IoPriority::kBackground);
  if (offset >= replica->length) co_return co_await read;
  const uint64_t bytes = EstimateDiskReadBytes(offset, std::min(length, replica->length - offset));
  CO_ASSIGN_OR_RETURN(const auto slot, co_await disk.AdmitRepairIo(bytes, deadline));
  co_return co_await read;
}

Task<absl::Status> CheckRequiredChunk(ServedDisk& disk, proto::ChunkSummary committed) {
  const auto replica = co_await disk.store.GetReplica(committed.chunk_id());
  absl::Status status = replica.status();
  if (status.ok()) status = co_await CheckStoredChecksums(**replica, committed);
  if (absl::IsDataLoss(status) || (!status.ok() && disk.monitor.HasFailed())) {
    co_return absl::NotFoundError(status.message());
  }
  co_return status;
}

Task<absl::StatusOr<Message<proto::ReadChunkResponse>>> ReportReadError(
    ServedDisk& disk, proto::FetchReplicaRequest request, absl::Status error) {
  // A repair must not wait for a failed disk to recover.
  if (disk.monitor.HasFailed() && (absl::IsUnavailable(error) || absl::IsInternal(error))) {
    co_return absl::DataLossError(error.message());
  }
  if (!absl::IsDataLoss(error) || !request.reports_unreadable_end()) co_return error;
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<ReplicaFile> replica,
                      co_await disk.store.GetReplica(request.chunk_id()));
  uint64_t end = kMaxChunkBytes;
  if (const std::optional<Block> block = replica->index.FindBlock(request.offset())) {
    end = block->chunk_offset > request.offset() ? block->chunk_offset : block->GetChunkEnd();
  }
  Message<proto::ReadChunkResponse> reply;
  reply.header.set_unreadable_end(end);
  co_return reply;
}

}  // namespace

FetchService::FetchService(ServerContext& server, RpcServer& rpc_server) : server_(server) {
  rpc_server.RegisterHandler(kFetchReplicaMethod,
                             std::bind_front(&FetchService::FetchReplica, this));
}

Task<absl::StatusOr<Message<proto::ReadChunkResponse>>> FetchService::FetchReplica(
    RequestContext context, Message<proto::FetchReplicaRequest> request) {
  const proto::FetchReplicaRequest& header = request.header;
  CO_RETURN_IF_ERROR(ValidateRange(header.offset(), header.length(), kMaxFrameBytes));
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, server_.FindDisk(header.disk_id()));
  CO_RETURN_IF_ERROR(disk->monitor.CheckResponsive());
  Semaphore& buffer_budget =
      buffer_budgets_
          .try_emplace(disk, server_.runtime, server_.limits.background_read_bytes,
                       QueueWaitMetric("fetch_buffer"))
          .first->second;
  const Semaphore::Permit buffer_permit =
      co_await buffer_budget.Acquire(header.length(), context.deadline);
  if (!buffer_permit) co_return absl::DeadlineExceededError("deadline passed before the disk read");
  if (header.has_required_chunk()) {
    CO_RETURN_IF_ERROR(co_await CheckRequiredChunk(*disk, header.required_chunk()));
  }
  absl::StatusOr<BlockRange> range =
      co_await ReadPrefix(server_.read_ahead_cache, *disk, header.chunk_id(), header.offset(),
                          header.length(), context.deadline);
  if (!range.ok()) co_return co_await ReportReadError(*disk, header, range.status());
  // A retransmitted segment has crossed the host link twice.
  const uint64_t sent_bytes =
      range->data.size() + server_.client_traffic_limiter.TakeAssuredRetransmittedBytes();
  const auto egress_permit =
      co_await server_.egress_cap.Acquire(EstimateWireBytes(sent_bytes), context.deadline);
  CO_RETURN_IF_ERROR(egress_permit.status());
  co_return MakeReadReply(*disk, header.chunk_id(), header.offset(), *std::move(range));
}

}  // namespace rackfs
