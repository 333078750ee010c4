#include "client/write/chunk_pool.h"

#include <algorithm>
#include <array>

#include "client/client_context.h"

namespace rackfs {
namespace {

// The batch doubles while allocations follow each other within the interval.
constexpr Duration kBatchGrowthInterval = 250ms;
constexpr uint64_t kMaxBatchSize = 128;
// Limits the space that prefetched chunks reserve. Placement counts them as load, too.
constexpr uint64_t kMaxBatchBytes = 256 * kMiB;

// An older chunk may have been sealed for idleness, and its placement is based on stale load.
constexpr Duration kMaxIdleTime = 20s;
// A chunk without data costs nothing to replace.
constexpr Duration kMaxEmptyIdleTime = 5s;
constexpr Duration kIdleCheckInterval = 1s;
constexpr size_t kMaxPooledChunkCount = 256;
// Together with the pooled chunks, these leave room for active writers within the 4,096 open chunks
// of a session and the 1,024 that the default quota.overhead_allowance covers.
constexpr size_t kMaxIdleLeaseCount = 512;

constexpr Duration kLaneAvoidanceTime = 90s;

constexpr Duration kReleaseDelay = 20ms;

// A writer at the quota fails if no other writer of the client returns a chunk for this long.
constexpr Duration kLeaseReturnTimeout = 2s;

}  // namespace

OpenChunk::~OpenChunk() {
  writer->SetObserver(nullptr);
  std::erase(pool.leases_, this);
  if (!is_sealed) pool.ReturnChunk(std::move(writer));
  pool.lease_end_.NotifyAll();
}

ChunkPool::ChunkPool(ClientContext& context)
    : context_(context),
      allocation_end_(context.runtime),
      lease_end_(context.runtime),
      idle_leases_(context.runtime, kMaxIdleLeaseCount),
      chunk_capacity_(kMaxChunkBytes) {}

Task<absl::StatusOr<std::shared_ptr<OpenChunk>>> ChunkPool::AcquireChunk(uint64_t byte_count,
                                                                         TimePoint deadline) {
  while (true) {
    if (std::shared_ptr<ChunkWriter> chunk = TakeChunk(byte_count)) {
      if (chunk->GetDurableLength() == 0 && chunks_.size() < batch_size_ / 2) {
        StartAllocation(context_.GetDeadline());
      }
      auto lease = std::make_shared<OpenChunk>(*this, std::move(chunk));
      leases_.push_back(lease.get());
      co_return lease;
    }
    // The margin lets an allocation that fails at the deadline report its cause.
    const TimePoint wait_deadline = deadline + context_.config.timeout / 8;
    StartAllocation(deadline);
    ++waiter_count_;
    const bool has_ended = co_await allocation_end_.Wait(wait_deadline);
    --waiter_count_;
    if (!has_ended) {
      co_return MakeTimeoutError(context_.config.timeout,
                                 absl::UnavailableError("the masters do not allocate chunks"));
    }
    if (GetReason(allocation_status_) == ErrorReason::kQuotaExceeded) {
      CO_RETURN_IF_ERROR(co_await WaitForQuota(allocation_status_, deadline));
    } else if (!IsRetryable(allocation_status_) || context_.runtime.GetTime() >= deadline) {
      CO_RETURN_IF_ERROR(allocation_status_);
    }
  }
}

uint32_t ChunkPool::ChooseStreamLane(const proto::AllocatedChunk& chunk) const {
  std::array<size_t, kStreamLaneCount> stream_counts = {};
  for (const OpenChunk* lease : leases_) {
    const std::optional<uint32_t> lane = lease->writer->GetStreamLane();
    if (lane && lease->writer->GetChunk().replicas(0).address() == chunk.replicas(0).address()) {
      ++stream_counts.at(*lane - kFirstStreamLane);
    }
  }
  for (const auto& [connection, expiry] : avoided_lanes_) {
    if (connection.first == chunk.replicas(0).address() && context_.runtime.GetTime() < expiry) {
      stream_counts.at(connection.second - kFirstStreamLane) += kMaxTransferWidth;
    }
  }
  return kFirstStreamLane + (std::ranges::min_element(stream_counts) - stream_counts.begin());
}

void ChunkPool::AvoidStreamLane(const proto::AllocatedChunk& chunk, uint32_t lane) {
  const TimePoint now = context_.runtime.GetTime();
  std::erase_if(avoided_lanes_, [now](const auto& entry) { return entry.second <= now; });
  avoided_lanes_[{chunk.replicas(0).address(), lane}] = now + kLaneAvoidanceTime;
}

Task<absl::Status> ChunkPool::WaitForQuota(absl::Status refusal, TimePoint deadline) {
  if (!chunks_.empty()) co_return absl::OkStatus();
  const TimePoint now = context_.runtime.GetTime();
  // The masters set the delay if the other clients of the team can free chunks as well.
  if (const std::optional<Duration> delay = GetRetryDelay(refusal)) {
    // An allocation at the deadline would time out without this cause.
    if (now + 2 * *delay >= deadline) co_return MakeTimeoutError(context_.config.timeout, refusal);
    co_await lease_end_.Wait(now + *delay);
    co_return absl::OkStatus();
  }
  if (leases_.size() <= idle_leases_.GetAcquiredCount()) co_return refusal;
  const bool has_lease_ended =
      co_await lease_end_.Wait(std::min(deadline, now + kLeaseReturnTimeout));
  co_return has_lease_ended ? absl::OkStatus() : refusal;
}

std::shared_ptr<ChunkWriter> ChunkPool::TakeChunk(uint64_t byte_count) {
  const TimePoint now = context_.runtime.GetTime();
  const auto is_usable = [&](const std::shared_ptr<ChunkWriter>& chunk) {
    return chunk->CanAppend(byte_count) && now - chunk->GetProgressTime() < kMaxIdleTime;
  };
  for (; !chunks_.empty() && !is_usable(chunks_.front()); chunks_.pop_front()) {
    ReleaseChunk(*chunks_.front());
  }
  if (chunks_.empty()) return nullptr;
  if (CollidesWithStream(*chunks_.front())) {
    ReleaseChunk(*chunks_.front());
    chunks_.pop_front();
    return TakeChunk(byte_count);
  }
  // The masters place chunks on avoided disks if they must, or if this client did not know the
  // disk.
  auto position = std::ranges::find_if(chunks_, [&](const std::shared_ptr<ChunkWriter>& chunk) {
    return is_usable(chunk) &&
           !context_.write_health.HasFailedSince(chunk->GetChunk().replicas(), TimePoint::min());
  });
  if (position == chunks_.end()) position = chunks_.begin();
  std::shared_ptr<ChunkWriter> chunk = std::move(*position);
  chunks_.erase(position);
  return chunk;
}

void ChunkPool::ReturnChunk(std::shared_ptr<ChunkWriter> chunk) {
  if (chunk->GetPendingBytes() == 0 && chunk->CanAppend(1) &&
      chunks_.size() < kMaxPooledChunkCount) {
    chunks_.push_front(std::move(chunk));
    StartIdleCheck();
  } else {
    ReleaseChunksOfSealingServer(*chunk);
    ReleaseChunk(*chunk);
  }
}

// A restart seals all open chunks of a server, and each would cost its writer an attempt.
void ChunkPool::ReleaseChunksOfSealingServer(const ChunkWriter& failed_chunk) {
  const absl::Status& error = failed_chunk.GetStatus();
  if (GetReason(error) != ErrorReason::kChunkSealed) return;
  const ReplicaLocations& replicas = failed_chunk.GetChunk().replicas();
  const auto sealing_replica = std::ranges::find(replicas, GetDetail(error, ErrorDetail::kDiskId),
                                                 &proto::ReplicaLocation::disk_id);
  if (sealing_replica == replicas.end()) return;
  std::erase_if(chunks_, [&](const std::shared_ptr<ChunkWriter>& chunk) {
    const bool is_affected =
        std::ranges::count(chunk->GetChunk().replicas(), sealing_replica->address(),
                           &proto::ReplicaLocation::address) > 0;
    if (is_affected) ReleaseChunk(*chunk);
    return is_affected;
  });
}

void ChunkPool::StartIdleCheck() {
  if (!std::exchange(is_checking_idle_chunks_, true)) context_.runtime.Spawn(ReleaseIdleChunks());
}

Task<> ChunkPool::ReleaseIdleChunks() {
  while (!chunks_.empty()) {
    co_await context_.runtime.Sleep(kIdleCheckInterval);
    std::erase_if(chunks_, [&](const std::shared_ptr<ChunkWriter>& chunk) {
      const bool is_idle = context_.runtime.GetTime() - chunk->GetProgressTime() >=
                           (chunk->GetDurableLength() == 0 ? kMaxEmptyIdleTime : kMaxIdleTime);
      if (is_idle) ReleaseChunk(*chunk);
      return is_idle;
    });
  }
  is_checking_idle_chunks_ = false;
}

void ChunkPool::StartAllocation(TimePoint deadline) {
  if (!std::exchange(is_allocating_, true)) context_.runtime.Spawn(AllocateChunks(deadline));
}

Task<> ChunkPool::AllocateChunks(TimePoint deadline) {
  UpdateBatchSize();
  const std::vector<DiskId> avoided_disk_ids = context_.write_health.GetAvoidedDisks();
  // After a failure, spare chunks give a choice of chains.
  const uint64_t spare_count = avoided_disk_ids.empty() ? 0 : 3;
  proto::MutationRequest request;
  proto::AllocateChunks& allocation = *request.mutable_allocate_chunks();
  // The chunks of one allocation do not avoid each other, and collide if few disks are left.
  const bool has_few_idle_disks =
      CanAddDisjointChain() && 2 * CountChains() * kReplicaCount >= cluster_disk_count_;
  const uint64_t needed_count = has_few_idle_disks ? 1 : waiter_count_;
  allocation.set_count(std::clamp(needed_count + spare_count, batch_size_, kMaxBatchSize));
  allocation.set_rack(context_.config.rack);
  allocation.mutable_avoided_disk_ids()->Add(avoided_disk_ids.begin(), avoided_disk_ids.end());
  // Two chains through one disk are no faster than one, and the load that the masters know lags.
  if (const size_t count = GetAvoidableDiskCount(allocation.count());
      count > avoided_disk_ids.size()) {
    const std::vector<DiskId> busy_disk_ids = ListBusyDisks(count - avoided_disk_ids.size());
    allocation.mutable_avoided_disk_ids()->Add(busy_disk_ids.begin(), busy_disk_ids.end());
  }
  // Chunks whose reply is lost are sealed when they have been idle.
  auto response = co_await context_.session.ApplyMutation(
      std::move(request), {.is_continuation = true, .deadline = deadline});
  allocation_status_ = response.status();
  if (response.ok()) {
    for (proto::AllocatedChunk& chunk : *response->mutable_chunks()) {
      if (chunk.replicas_size() != kReplicaCount || chunk.capacity() < kFrameBytes) {
        allocation_status_ = absl::InternalError(
            absl::StrFormat("invalid allocation: chunk_id=%016x replica_count=%d capacity=%d",
                            chunk.chunk_id(), chunk.replicas_size(), chunk.capacity()));
        break;
      }
      chunk_capacity_ = chunk.capacity();
      cluster_disk_count_ = chunk.cluster_disk_count();
      context_.write_health.RecordChain(chunk.replicas());
      chunks_.push_back(
          std::make_shared<ChunkWriter>(context_, std::move(chunk), allocation_time_));
    }
  }
  StartIdleCheck();
  is_allocating_ = false;
  allocation_end_.NotifyAll();
}

bool ChunkPool::ShouldAvoidStreams() const {
  return context_.memory.write_stream_count > 0 && leases_.size() <= kMaxTransferWidth;
}

std::vector<DiskId> ChunkPool::ListBusyDisks(size_t max_count) const {
  if (!ShouldAvoidStreams()) return {};
  std::map<DiskId, size_t> loads;
  for (const OpenChunk* lease : leases_) {
    const ChunkWriter& chunk = *lease->writer;
    // A full chunk leaves its disks soon, so it counts half, and only with a backlog.
    const bool is_full = !chunk.CanAppend(1);
    if (is_full && chunk.GetPendingBytes() < context_.write_tuning.burst_bytes) continue;
    for (const proto::ReplicaLocation& replica : chunk.GetChunk().replicas()) {
      loads[replica.disk_id()] += is_full ? 1 : 2;
    }
  }
  // Disks with equal loads are dropped together, which leaves the choice among them to the masters.
  for (size_t load = 1; loads.size() > max_count; ++load) {
    std::erase_if(loads, [load](const auto& entry) { return entry.second == load; });
  }
  std::vector<DiskId> disk_ids;
  disk_ids.reserve(loads.size());
  for (const auto& [disk_id, load] : loads) disk_ids.push_back(disk_id);
  return disk_ids;
}

size_t ChunkPool::GetAvoidableDiskCount(size_t chunk_count) const {
  return cluster_disk_count_ - std::min(cluster_disk_count_, chunk_count * kReplicaCount);
}

size_t ChunkPool::CountChains() const {
  return std::ranges::count_if(leases_,
                               [](const OpenChunk* lease) { return lease->writer->CanAppend(1); });
}

bool ChunkPool::CanAddDisjointChain() const {
  return ShouldAvoidStreams() && CountChains() * kReplicaCount <= GetAvoidableDiskCount(1);
}

bool ChunkPool::CollidesWithStream(const ChunkWriter& chunk) const {
  if (chunk.GetDurableLength() == 0 || !CanAddDisjointChain()) return false;
  const auto has_disk = [&](const proto::ReplicaLocation& replica) {
    return std::ranges::count(chunk.GetChunk().replicas(), replica.disk_id(),
                              &proto::ReplicaLocation::disk_id) > 0;
  };
  return std::ranges::any_of(leases_, [&](const OpenChunk* lease) {
    return lease->writer->GetPendingBytes() >= context_.write_tuning.burst_bytes &&
           std::ranges::any_of(lease->writer->GetChunk().replicas(), has_disk);
  });
}

void ChunkPool::UpdateBatchSize() {
  const TimePoint now = context_.runtime.GetTime();
  const bool is_frequent = std::exchange(allocation_time_, now) > now - kBatchGrowthInterval;
  const uint64_t limit = std::clamp<uint64_t>(kMaxBatchBytes / chunk_capacity_, 1, kMaxBatchSize);
  batch_size_ = std::clamp<uint64_t>(is_frequent ? 2 * batch_size_ : batch_size_ / 2, 1, limit);
}

void ChunkPool::ReleaseChunk(ChunkWriter& chunk) {
  chunk.Abandon(absl::CancelledError("the chunk was released"));
  if (released_chunk_ids_.empty()) context_.runtime.Spawn(SendReleases());
  released_chunk_ids_.push_back(chunk.GetChunk().chunk_id());
}

Task<> ChunkPool::SendReleases() {
  co_await context_.runtime.Sleep(kReleaseDelay);
  proto::MutationRequest request;
  request.mutable_release_chunks()->mutable_chunk_ids()->Add(released_chunk_ids_.begin(),
                                                             released_chunk_ids_.end());
  released_chunk_ids_.clear();
  if (context_.session.GetSessionId() == 0) co_return;
  // If this fails, the masters seal the chunks when they have been idle.
  (co_await context_.session.ApplyMutation(std::move(request), {})).IgnoreError();
}

}  // namespace rackfs
