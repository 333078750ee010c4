#include "chunkserver/repair/replica_assembler.h"

#include <algorithm>

#include "chunkserver/repair/repair_sources.h"
#include "chunkserver/service/client_handlers.h"
#include "common/crc32c.h"
#include "protocol/block_checksums.h"

namespace rackfs {
namespace {

constexpr size_t kFetchConcurrency = 16;

}  // namespace

ReplicaAssembler::ReplicaAssembler(ServerContext& server, ServedDisk& disk,
                                   const proto::AssembleReplicaRequest& request, TimePoint deadline)
    : server_(server),
      disk_(disk),
      request_(request),
      deadline_(deadline),
      request_limiter_(server.runtime,
                       GetRepairRateLimit(server.options.settings, request.bytes_per_second())) {}

Task<absl::StatusOr<proto::AssembleReplicaResponse>> ReplicaAssembler::AppendPieces() {
  CO_ASSIGN_OR_RETURN(const uint64_t length, ValidateRequest());
  CO_RETURN_IF_ERROR(disk_.monitor.ReserveSpace(length + kSectorBytes, SpaceUse::kCompaction));
  Semaphore::Permit buffer_permit = co_await disk_.repair_buffers.Acquire(length, deadline_);
  if (!buffer_permit) co_return absl::DeadlineExceededError("deadline passed before the fetch");
  const Buffer data = Buffer::Allocate(length);
  co_await FetchPieces(data);
  CO_RETURN_IF_ERROR(fetch_status_);
  CO_RETURN_IF_ERROR(co_await AppendInBackground(disk_, request_.chunk_id(), request_.offset(),
                                                 data, std::move(buffer_permit), deadline_));

  proto::AssembleReplicaResponse response;
  std::string_view remainder = data.GetView();
  for (const Piece& piece : request_.pieces()) {
    response.add_crc32cs(ComputeCrc32c(remainder.substr(0, piece.length())));
    remainder.remove_prefix(piece.length());
  }
  // Consecutive requests must not exceed the rate either.
  co_await request_limiter_.WaitUntilIdle(deadline_);
  co_return response;
}

absl::StatusOr<uint64_t> ReplicaAssembler::ValidateRequest() const {
  if (request_.bytes_per_second() == 0) {
    return absl::InvalidArgumentError("bytes_per_second is zero");
  }
  uint64_t length = 0;
  for (const Piece& piece : request_.pieces()) {
    RETURN_IF_ERROR(ValidateRange(piece.offset(), piece.length(), kMaxFrameBytes));
    length += piece.length();
  }
  RETURN_IF_ERROR(ValidateRange(request_.offset(), length, kMaxFrameBytes));
  return length;
}

Task<> ReplicaAssembler::FetchPieces(Buffer data) {
  const uint64_t fetch_bytes =
      std::min(request_limiter_.GetTransferBytes(kSectorBytes, kMaxFrameBytes),
               server_.ingress_cap.GetTransferBytes(kSectorBytes, kMaxFrameBytes));
  TaskGroup fetches(server_.runtime);
  uint64_t data_offset = 0;
  for (const Piece& piece : request_.pieces()) {
    const uint64_t end = piece.offset() + piece.length();
    for (uint64_t offset = piece.offset(); offset < end && fetch_status_.ok();) {
      const uint64_t length = std::min(fetch_bytes, end - offset);
      co_await fetches.WaitForCapacity(kFetchConcurrency);
      auto permit = co_await request_limiter_.Acquire(EstimateWireBytes(length), deadline_);
      fetch_status_.Update(permit.status());
      fetch_status_.Update(server_.fence.CheckStamp(request_.stamp()));
      if (!fetch_status_.ok()) break;
      fetches.Spawn(FetchRange(piece, offset, data.Slice(data_offset, length), *std::move(permit)));
      offset += length;
      data_offset += length;
    }
  }
  co_await fetches.Join();
}

Task<> ReplicaAssembler::FetchRange(const Piece& piece, uint64_t offset, Buffer output,
                                    RateLimiter::Permit permit) {
  std::vector<RemoteSource> remote_sources = {{piece.source()}};
  RepairSources sources(server_, disk_, piece.chunk_id(), remote_sources, request_limiter_,
                        deadline_);
  if (piece.has_required_chunk()) {
    remote_sources.front().location.set_is_suspect(true);
    sources.RequireCommittedChecksums(piece.required_chunk(), piece.trusts_legacy_replicas());
  }
  const absl::StatusOr<Buffer> data = co_await sources.ReadRange(offset, output.size());
  permit.reset();
  // DataLoss tells the leader not to try this source again.
  fetch_status_.Update(sources.ClassifyError(data.status()));
  if (data.ok()) std::ranges::copy(data->GetView(), output.data());
}

Task<absl::Status> AppendInBackground(ServedDisk& disk, ChunkId chunk_id, uint64_t offset,
                                      Buffer data, Semaphore::Permit buffer_permit,
                                      TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const auto slot,
                      co_await disk.AdmitRepairIo(data.size() + kSectorBytes, deadline));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<ReplicaWriter> writer,
                      disk.store.GetWriter(chunk_id, offset));
  CO_RETURN_IF_ERROR(writer->Append(offset, data, ComputeBlockChecksums(offset, data.GetView()),
                                    std::move(buffer_permit)));
  co_return co_await writer->WaitUntilDurable(offset + data.size(), deadline);
}

}  // namespace rackfs
