#include "chunkserver/repair/fetch_service.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "chunkserver/replica/replica_sealer.h"
#include "chunkserver/service/client_handlers.h"
#include "common/crc32c.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr uint64_t kMaxWindowBytes = 1 * kMiB;
constexpr uint64_t kFetchesPerWindow = 16;
constexpr Duration kWindowIdleTimeout = 1s;

// Read-ahead records no finding, because it can reach the torn tail of an unsealed replica.
enum class ReadPurpose { kRequest, kReadAhead };

Task<absl::StatusOr<BlockRange>> ReadWithinCap(ServedDisk& disk, ChunkId chunk_id, uint64_t offset,
                                               uint64_t length, TimePoint deadline,
                                               ReadPurpose purpose) {
  // An absent replica, or the range beyond its end, must not use the budget.
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<ReplicaFile> replica,
                      co_await disk.store.GetReplica(chunk_id));
  RateLimiter::Permit permit;
  if (offset < replica->length) {
    const uint64_t bytes =
        EstimateDiskReadBytes(offset, std::min(length, replica->length - offset));
    CO_ASSIGN_OR_RETURN(permit, co_await disk.AdmitRepairIo(bytes, deadline));
  }
  if (purpose == ReadPurpose::kReadAhead) {
    co_return co_await ReadBlocks(*replica, offset, length, IoPriority::kBackground);
  }
  co_return co_await disk.store.ReadRange(chunk_id, offset, length, IoPriority::kBackground);
}

// Returns the part of `blocks` within [start, end), which are relative to its data.
BlockRange SliceBlocks(const BlockRange& blocks, uint64_t start, uint64_t end) {
  end = std::min(end, blocks.data.size());
  if (start >= end) return {};
  BlockRange slice{.data = blocks.data.Slice(start, end - start)};
  uint64_t block_start = 0;
  for (size_t index = 0; block_start < end; block_start += blocks.block_lengths[index++]) {
    const uint64_t used_start = std::max(start, block_start);
    const uint64_t used_end = std::min(end, block_start + blocks.block_lengths[index]);
    if (used_end <= used_start) continue;
    const std::string_view used = blocks.data.GetView().substr(used_start, used_end - used_start);
    slice.block_lengths.push_back(static_cast<uint32_t>(used.size()));
    slice.block_crc32cs.push_back(used.size() == blocks.block_lengths[index]
                                      ? blocks.block_crc32cs[index]
                                      : ComputeCrc32c(used));
  }
  return slice;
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

void FetchService::EvictIdleWindows() {
  const TimePoint threshold = server_.runtime.GetTime() - kWindowIdleTimeout;
  while (!windows_.empty() && windows_.front()->last_use_time < threshold) windows_.pop_front();
}

Task<absl::StatusOr<Message<proto::ReadChunkResponse>>> FetchService::FetchReplica(
    RequestContext context, Message<proto::FetchReplicaRequest> request) {
  const proto::FetchReplicaRequest& header = request.header;
  CO_RETURN_IF_ERROR(ValidateRange(header.offset(), header.length(), kMaxFrameBytes));
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, server_.FindDisk(header.disk_id()));
  CO_RETURN_IF_ERROR(disk->monitor.CheckResponsive());
  const Semaphore::Permit buffer_permit =
      co_await disk->background_read_buffers.Acquire(header.length(), context.deadline);
  if (!buffer_permit) co_return absl::DeadlineExceededError("deadline passed before the disk read");
  if (header.has_required_chunk()) {
    CO_RETURN_IF_ERROR(co_await CheckRequiredChunk(*disk, header.required_chunk()));
  }
  BlockRange range = co_await ReadThroughWindow(*disk, header, context.deadline);
  if (range.data.empty()) {
    absl::StatusOr<BlockRange> blocks =
        co_await ReadWithinCap(*disk, header.chunk_id(), header.offset(), header.length(),
                               context.deadline, ReadPurpose::kRequest);
    if (!blocks.ok()) co_return co_await ReportReadError(*disk, header, blocks.status());
    range = *std::move(blocks);
  }
  // A retransmitted segment has crossed the host link twice.
  const uint64_t sent_bytes =
      range.data.size() + server_.client_traffic_limiter.TakeAssuredRetransmittedBytes();
  const auto egress_permit =
      co_await server_.egress_cap.Acquire(EstimateWireBytes(sent_bytes), context.deadline);
  CO_RETURN_IF_ERROR(egress_permit.status());
  co_return MakeReadReply(*disk, header.chunk_id(), header.offset(), std::move(range));
}

Task<BlockRange> FetchService::ReadThroughWindow(ServedDisk& disk,
                                                 proto::FetchReplicaRequest request,
                                                 TimePoint deadline) {
  const uint64_t end = request.offset() + request.length();
  std::shared_ptr<Window> window = FindWindow(request);
  if (!window) {
    const uint64_t length =
        std::min(std::max(std::bit_floor(request.length()) * kFetchesPerWindow, kBlockBytes),
                 disk.background_cap.GetTransferBytes(kBlockBytes, kMaxWindowBytes));
    // Covers the rest of an aligned range, unless the request already reaches the end of that.
    const uint64_t window_end = (request.offset() / length + 1) * length;
    if (end >= window_end) co_return BlockRange{};
    window = std::make_shared<Window>(disk.id, request.chunk_id(), request.offset(),
                                      window_end - request.offset(), server_.runtime.GetTime(),
                                      ConditionVariable(server_.runtime));
    AddWindow(window);
    window->blocks = co_await ReadWithinCap(disk, window->chunk_id, window->offset, window->length,
                                            deadline, ReadPurpose::kReadAhead);
    window->loaded.NotifyAll();
  }
  if (!window->blocks) co_await window->loaded.Wait(deadline);
  BlockRange range;
  if (window->blocks && window->blocks->ok()) {
    range = SliceBlocks(**window->blocks, request.offset() - window->offset, end - window->offset);
  }
  if (range.data.size() < request.length() || end == window->offset + window->length) {
    windows_.remove(window);
  }
  co_return range;
}

std::shared_ptr<FetchService::Window> FetchService::FindWindow(
    const proto::FetchReplicaRequest& request) {
  const auto found = std::ranges::find_if(windows_, [&](const std::shared_ptr<Window>& window) {
    return window->chunk_id == request.chunk_id() && window->disk_id == request.disk_id() &&
           window->offset <= request.offset() &&
           request.offset() + request.length() <= window->offset + window->length;
  });
  if (found == windows_.end()) return nullptr;
  (*found)->last_use_time = server_.runtime.GetTime();
  windows_.splice(windows_.end(), windows_, found);
  return windows_.back();
}

void FetchService::AddWindow(std::shared_ptr<Window> window) {
  windows_.push_back(std::move(window));
  uint64_t total_bytes = 0;
  for (const std::shared_ptr<Window>& other : windows_) {
    total_bytes += std::max(other->length, kBlockBytes);
  }
  while (total_bytes > server_.limits.read_ahead_bytes) {
    total_bytes -= std::max(windows_.front()->length, kBlockBytes);
    windows_.pop_front();
  }
}

}  // namespace rackfs
