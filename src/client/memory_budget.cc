#include "client/memory_budget.h"

#include "client/retry.h"
#include "common/client_buffer_limits.h"
#include "common/status.h"

namespace rackfs {
namespace {

// Longer than a failover of the masters, which must not cause refusals.
constexpr Duration kMaxQueueDelay = 4s;
constexpr Duration kRetryDelay = 100ms;

absl::Status MakeRefusal() {
  return MakeOverloadedError("other operations hold all buffers of the client", kRetryDelay);
}

}  // namespace

static_assert(MemoryBudget::kWriteBytes + MemoryBudget::kReadAheadBytes +
                  MemoryBudget::kDemandReadBytes ==
              kMaxClientBufferBytes);

Task<absl::StatusOr<Semaphore::Permit>> MemoryQueue::AcquireBytes(uint64_t byte_count,
                                                                  bool is_continuation) {
  if (Semaphore::Permit permit = TryAcquireBytes(byte_count)) co_return permit;
  const TimePoint now = runtime_.GetTime();
  if (may_refuse_ && !is_continuation && !wait_start_times_.empty() &&
      now - *wait_start_times_.begin() > kMaxQueueDelay) {
    co_return MakeRefusal();
  }
  const auto position = wait_start_times_.insert(now);
  Semaphore::Permit permit = co_await memory_.Acquire(byte_count, now + timeout_);
  wait_start_times_.erase(position);
  if (permit) co_return permit;
  co_return MakeTimeoutError(timeout_, MakeRefusal());
}

}  // namespace rackfs
