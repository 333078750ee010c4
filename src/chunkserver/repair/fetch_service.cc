#include "chunkserver/repair/fetch_service.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "chunkserver/replica/content_match.h"
#include "chunkserver/service/client_handlers.h"
#include "common/chunk_generation.h"
#include "protocol/block_checksums.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

Task<absl::StatusOr<BlockRange>> ReadPrefix(ReadAheadCache& cache, ServedDisk& disk,
                                            std::shared_ptr<ReplicaFile> replica,
                                            const proto::FetchReplicaRequest& request,
                                            TimePoint deadline) {
  const uint64_t offset = request.offset();
  const uint64_t length = request.length();
  BlockRange range = co_await cache.ReadPrefix(disk, replica, offset, length, deadline,
                                               request.has_max_file_bytes());
  if (!range.data.empty()) co_return range;
  // This read classifies the error and records a finding. Without a block it needs no disk time.
  co_return co_await disk.store.ReadRange(replica, offset, GetBlockLength(offset, length),
                                          {IoPriority::kRepair, deadline});
}

// Returns the files that may serve `request`, in order of preference. The result is not empty. The
// arguments must outlive the task.
Task<absl::StatusOr<DuplicateSet::Files>> SelectFiles(ServedDisk& disk,
                                                      const proto::FetchReplicaRequest& request) {
  const proto::ChunkSummary& committed =
      request.has_required_chunk() ? request.required_chunk() : request.committed_chunk();
  DuplicateSet::Files files;
  if (committed.length() > 0) {
    CO_ASSIGN_OR_RETURN(const DuplicateSet::Files duplicates,
                        co_await disk.store.OpenDuplicates(request.chunk_id()));
    for (const std::shared_ptr<ReplicaFile>& file : duplicates) {
      CO_ASSIGN_OR_RETURN(const ContentMatch match, co_await MatchCommittedChunk(*file, committed));
      if (match == ContentMatch::kEqual) files.push_back(file);
    }
  }
  const auto replica = co_await disk.store.GetReplica(request.chunk_id());
  absl::Status status = replica.status();
  if (status.ok()) {
    disk.device.GetQueue().ChargeRepairBytes(std::exchange((*replica)->uncharged_index_bytes, 0));
  }
  if (status.ok() && committed.length() > 0) {
    CO_ASSIGN_OR_RETURN(const ContentMatch match,
                        co_await MatchCommittedChunk(**replica, committed));
    const bool is_different = match == ContentMatch::kDifferent;
    if (is_different) disk.store.ReportDamage(**replica);
    const bool may_be_foreign = match == ContentMatch::kUnknown &&
                                !IsClusterSpecific(request.chunk_id()) &&
                                !request.trusts_legacy_replicas();
    // A short replica may be a prefix, which the CRC of a complete copy can confirm.
    if ((is_different && ((*replica)->length >= committed.length() || !files.empty())) ||
        ((is_different || may_be_foreign) && request.has_required_chunk())) {
      status = absl::NotFoundError(absl::StrFormat(
          "replica does not yield the committed CRC: chunk_id=%016x", request.chunk_id()));
    }
  }
  if (status.ok()) files.insert(files.begin(), *replica);
  if (files.empty()) co_return status;
  co_return files;
}

// Returns the next offset at which one of `files` may be intact.
uint64_t FindUnreadableEnd(const DuplicateSet::Files& files, uint64_t offset) {
  uint64_t end = kMaxChunkBytes;
  for (const std::shared_ptr<ReplicaFile>& file : files) {
    end = std::min(end, file->index.FindNextBlockBoundary(offset));
  }
  return end;
}

// A repair must not wait for a failed disk to recover.
absl::Status ConvertReadError(const ServedDisk& disk, absl::Status error) {
  if (disk.monitor.HasFailed() && GetReason(error) != ErrorReason::kOverloaded &&
      (absl::IsUnavailable(error) || absl::IsInternal(error))) {
    return absl::DataLossError(error.message());
  }
  return error;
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
  const absl::StatusOr<DuplicateSet::Files> files = co_await SelectFiles(*disk, header);
  if (!files.ok()) {
    const absl::Status error = ConvertReadError(*disk, files.status());
    if (!absl::IsDataLoss(error) || !header.has_required_chunk()) co_return error;
    co_return absl::NotFoundError(error.message());
  }
  const uint64_t file_bytes = files->front()->index.GetFileEnd();
  if (header.has_max_file_bytes() && file_bytes > header.max_file_bytes()) {
    Message<proto::ReadChunkResponse> reply;
    reply.header.set_file_bytes(file_bytes);
    co_return reply;
  }
  absl::StatusOr<BlockRange> range;
  for (const std::shared_ptr<ReplicaFile>& file : *files) {
    range = co_await ReadPrefix(server_.read_ahead_cache, *disk, file, header, context.deadline);
    if (!absl::IsDataLoss(range.status())) break;
  }
  if (absl::IsDataLoss(range.status()) && header.reports_unreadable_end()) {
    Message<proto::ReadChunkResponse> reply;
    reply.header.set_unreadable_end(FindUnreadableEnd(*files, header.offset()));
    co_return reply;
  }
  if (!range.ok()) co_return ConvertReadError(*disk, range.status());
  const uint64_t retransmitted_bytes = context.retransmission_meter->TakeBytes();
  server_.egress_cap.ChargeBytes(EstimateRetransmissionBytes(retransmitted_bytes));
  const auto egress_permit =
      co_await server_.egress_cap.Acquire(EstimateWireBytes(range->data.size()), context.deadline);
  CO_RETURN_IF_ERROR(egress_permit.status());
  Message<proto::ReadChunkResponse> reply =
      MakeReadReply(*disk, header.chunk_id(), header.offset(), *std::move(range));
  reply.header.set_retransmitted_bytes(retransmitted_bytes);
  co_return reply;
}

}  // namespace rackfs
