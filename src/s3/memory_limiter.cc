#include "s3/memory_limiter.h"

#include <algorithm>

#include "common/client_buffer_limits.h"
#include "s3/errors.h"
#include "s3/md5_workers.h"
#include "s3/payload.h"

namespace rackfs::s3 {
namespace {

constexpr uint64_t kHashQueueBytes = (Md5Workers::kMaxPendingBlocks + 1) * kPayloadBlockBytes;

uint64_t GetTotalBytes(MemoryDemand demand) {
  return demand.gateway_bytes + std::min(demand.client_bytes, MemoryLimiter::kClientBaseBytes);
}

}  // namespace

MemoryDemand GetUploadDemand(uint64_t size) {
  return {std::min(size, kHashQueueBytes), std::min(size, kWriteWindowBytes)};
}

MemoryDemand GetDownloadDemand(uint64_t size) {
  // One block is being sent, and the next one has left the window of the stream.
  return {std::min(size, 2 * kPayloadBlockBytes), std::min(size, kMaxReadWindowBytes)};
}

absl::StatusOr<MemoryLimiter::Reservation> MemoryLimiter::ReserveMemory(const void* client,
                                                                        MemoryDemand demand) {
  const MutexLock lock(mutex_);
  const MemoryDemand old_sum = demands_.contains(client) ? demands_[client] : MemoryDemand();
  const MemoryDemand new_sum = {old_sum.gateway_bytes + demand.gateway_bytes,
                                old_sum.client_bytes + demand.client_bytes};
  const uint64_t added_bytes = GetTotalBytes(new_sum) - GetTotalBytes(old_sum);
  if (reserved_bytes_ + added_bytes > limit_bytes_ ||
      GetTotalBytes(new_sum) > limit_bytes_ / 4 * 3) {
    return MakeError("SlowDown", "other transfers occupy the memory of the gateway");
  }
  demands_[client] = new_sum;
  reserved_bytes_ += added_bytes;
  return Reservation(nullptr, [=, this](void*) { ReleaseMemory(client, demand); });
}

void MemoryLimiter::ReleaseMemory(const void* client, MemoryDemand demand) {
  const MutexLock lock(mutex_);
  MemoryDemand& sum = demands_[client];
  reserved_bytes_ -= GetTotalBytes(sum);
  sum.gateway_bytes -= demand.gateway_bytes;
  sum.client_bytes -= demand.client_bytes;
  reserved_bytes_ += GetTotalBytes(sum);
  if (GetTotalBytes(sum) == 0) demands_.erase(client);
}

}  // namespace rackfs::s3
