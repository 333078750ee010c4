#include "chunkserver/parity/stripe_computation.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "chunkserver/parity/stripe_reader.h"
#include "chunkserver/repair/replica_assembler.h"
#include "chunkserver/service/client_handlers.h"
#include "common/crc32c.h"
#include "protocol/stripe_layout.h"

namespace rackfs {
namespace {

constexpr size_t kSliceConcurrency = 16;
// A request that waits for a failed server keeps its rate from the repair of that server.
constexpr Duration kSourceSilenceTimeout = 1s;

class StripeComputation {
 public:
  StripeComputation(ServerContext& server, ServedDisk& disk,
                    const proto::ComputeStripeRequest& request, TimePoint deadline)
      : server_(server),
        disk_(disk),
        request_(request),
        deadline_(deadline),
        data_count_(CountDataMembers(request.stripe())),
        reader_(server, disk, request.stripe(), request.bytes_per_second(), deadline) {
    reader_.SetSilenceTimeout(kSourceSilenceTimeout);
  }

  Task<absl::StatusOr<proto::ComputeStripeResponse>> ComputeRange() {
    Semaphore::Permit buffer_permit;
    if (request_.stores_parity()) {
      CO_ASSIGN_OR_RETURN(buffer_permit, co_await AllocateParity());
    }
    co_await ComputeSlices();
    CO_RETURN_IF_ERROR(status_);
    if (request_.stores_parity()) CO_RETURN_IF_ERROR(co_await StoreParity());
    // Consecutive requests must not exceed the rate either.
    co_await reader_.WaitUntilIdle();
    co_return CombineChecksums();
  }

 private:
  struct Checksum {
    uint32_t crc32c;
    uint64_t length;
  };

  Task<absl::StatusOr<Semaphore::Permit>> AllocateParity() {
    parity_.resize(request_.stripe().parity_count());
    const uint64_t bytes = parity_.size() * (request_.length() + kSectorBytes);
    // The encoder stores all parity members first, but a purge may free only one chunk on a disk.
    CO_RETURN_IF_ERROR(disk_.monitor.ReserveSpace(bytes, SpaceUse::kCompaction));
    Semaphore::Permit permit = co_await disk_.repair_buffers.Acquire(bytes, deadline_);
    if (!permit) co_return absl::DeadlineExceededError("deadline passed before the encoding");
    for (Buffer& buffer : parity_) buffer = Buffer::Allocate(request_.length());
    co_return permit;
  }

  // The appends run together, so that they can share a sync.
  Task<absl::Status> StoreParity() {
    CO_RETURN_IF_ERROR(server_.fence.CheckStamp(request_.stamp()));
    std::vector<Task<absl::Status>> appends;
    for (size_t index = 0; index < parity_.size(); ++index) {
      const auto& member = request_.stripe().members(static_cast<int>(data_count_ + index));
      appends.push_back(AppendInBackground(disk_, member.chunk().chunk_id(), request_.offset(),
                                           parity_[index], /*buffer_permit=*/nullptr, deadline_));
    }
    for (const absl::Status& status : co_await WaitForAll(server_.runtime, std::move(appends)))
      status_.Update(status);
    co_return status_;
  }

  Task<> ComputeSlices() {
    const uint64_t slice_bytes = reader_.ChooseSliceBytes();
    TaskGroup slices(server_.runtime);
    for (uint64_t start = 0; start < request_.length(); start += slice_bytes) {
      co_await slices.WaitForCapacity(kSliceConcurrency);
      status_.Update(server_.fence.CheckStamp(request_.stamp()));
      if (!status_.ok()) break;
      slices.Spawn(ComputeSlice(start, std::min(slice_bytes, request_.length() - start),
                                slice_checksums_.emplace_back()));
    }
    co_await slices.Join();
  }

  // `start` is relative to the range of the request.
  Task<> ComputeSlice(uint64_t start, uint64_t length, std::vector<Checksum>& checksums) {
    const auto slice = co_await reader_.ReadSlice(request_.offset() + start, length);
    status_.Update(slice.status());
    if (!slice.ok()) co_return;
    for (const Buffer& data : slice->members) {
      checksums.push_back({ComputeCrc32c(data.GetView()), data.size()});
    }
    for (size_t index = 0; index < parity_.size(); ++index) {
      std::ranges::copy(slice->members[data_count_ + index].GetView(),
                        parity_[index].data() + start);
    }
  }

  proto::ComputeStripeResponse CombineChecksums() const {
    proto::ComputeStripeResponse response;
    for (int member = 0; member < request_.stripe().members_size(); ++member) {
      uint32_t crc32c = 0;
      for (const std::vector<Checksum>& checksums : slice_checksums_) {
        crc32c = CombineCrc32c(crc32c, checksums[member].crc32c, checksums[member].length);
      }
      response.add_crc32cs(crc32c);
    }
    return response;
  }

  ServerContext& server_;
  ServedDisk& disk_;
  const proto::ComputeStripeRequest& request_;
  const TimePoint deadline_;
  const size_t data_count_;
  StripeReader reader_;
  // The range of each parity member, if it is to be stored.
  std::vector<Buffer> parity_;
  // By slice and member. A deque, because running slices refer to its elements.
  std::deque<std::vector<Checksum>> slice_checksums_;
  // The first error of a slice.
  absl::Status status_;
};

// Trusts the stored checksums, because the leader verifies all parity before it counts.
Task<absl::StatusOr<proto::ComputeStripeResponse>> ReportStoredParity(
    ServedDisk& disk, const proto::StripeLayout& layout) {
  proto::ComputeStripeResponse response;
  for (const auto& member : layout.members() | std::views::drop(CountDataMembers(layout))) {
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<ReplicaFile> replica,
                        co_await disk.store.GetReplica(member.chunk().chunk_id()));
    proto::ChunkSummary& parity = *response.add_stored_parities();
    parity.set_chunk_id(replica->chunk_id);
    while (parity.length() < replica->length) {
      const std::optional<Block> block = replica->index.FindBlock(parity.length());
      if (!block || block->chunk_offset != parity.length()) break;
      parity.set_crc32c(CombineCrc32c(parity.crc32c(), block->crc32c, block->length));
      parity.set_length(block->GetChunkEnd());
    }
  }
  co_return response;
}

}  // namespace

Task<absl::StatusOr<proto::ComputeStripeResponse>> ComputeStripeRange(
    ServerContext& server, ServedDisk& disk, const proto::ComputeStripeRequest& request,
    TimePoint deadline) {
  if (request.reports_stored_parity())
    co_return co_await ReportStoredParity(disk, request.stripe());
  if (request.bytes_per_second() == 0)
    co_return absl::InvalidArgumentError("bytes_per_second is zero");
  CO_RETURN_IF_ERROR(ValidateStripeLayout(request.stripe()));
  CO_RETURN_IF_ERROR(
      ValidateRange(request.offset(), request.length(), GetMaxRangeBytes(request.stripe())));
  StripeComputation computation(server, disk, request, deadline);
  co_return co_await computation.ComputeRange();
}

}  // namespace rackfs
