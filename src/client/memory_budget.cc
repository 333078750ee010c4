#include "client/memory_budget.h"

#include <algorithm>

#include "client/retry.h"
#include "common/client_buffer_limits.h"
#include "common/status.h"

namespace rackfs {
namespace {

// Longer than a failover of the masters, which must not cause refusals.
constexpr Duration kMaxQueueDelay = 4s;
constexpr Duration kRetryDelay = 100ms;

std::atomic<uint64_t> process_wide_bytes = 0;

absl::Status MakeRefusal() {
  return MakeOverloadedError("other operations hold all buffers of the client", kRetryDelay);
}

}  // namespace

MemoryBudget::MemoryBudget(Runtime& runtime, Duration timeout, uint64_t total_bytes, bool is_shared)
    : stream_write_bytes(GetBaseMemoryBytes(total_bytes) / 16 * 7),
      read_ahead_bytes(GetBaseMemoryBytes(total_bytes) / 8 * 3),
      wide_transfer_bytes(total_bytes - GetBaseMemoryBytes(total_bytes)),
      writes(runtime, GetBaseMemoryBytes(total_bytes) / 2, timeout),
      stream_writes(runtime, stream_write_bytes),
      read_ahead(runtime, read_ahead_bytes),
      demand_reads(runtime, GetBaseMemoryBytes(total_bytes) / 8, timeout),
      used_wide_bytes_(is_shared ? process_wide_bytes : own_wide_bytes_) {}

uint64_t MemoryBudget::GetWideReadShare() const {
  return wide_transfer_bytes /
         (std::max<size_t>(wide_read_stream_count, 1) + (write_stream_count > 0 ? 1 : 0));
}

uint64_t MemoryBudget::GetWideWriteShare() const {
  return wide_transfer_bytes / (wide_read_stream_count + 1);
}

std::shared_ptr<void> MemoryBudget::TryAcquireWideBytes(uint64_t byte_count) {
  const bool fits = (used_wide_bytes_ += byte_count) <= wide_transfer_bytes;
  std::shared_ptr<void> permit(this, [this, byte_count](void*) { used_wide_bytes_ -= byte_count; });
  return fits ? permit : nullptr;
}

Task<absl::StatusOr<Semaphore::Permit>> MemoryQueue::AcquireBytes(uint64_t byte_count,
                                                                  bool is_continuation) {
  if (Semaphore::Permit permit = TryAcquireBytes(byte_count)) co_return permit;
  const TimePoint now = runtime_.GetTime();
  if (may_refuse_ && !is_continuation && !wait_start_times_.empty() &&
      now - *wait_start_times_.begin() > kMaxQueueDelay) {
    co_return MakeRefusal();
  }
  const auto position = wait_start_times_.insert(now);
  const Semaphore::Permit turn = co_await order_.Acquire();
  Semaphore::Permit permit =
      co_await memory_.Acquire(byte_count, std::max(now, progress_time_) + timeout_);
  wait_start_times_.erase(position);
  if (permit) co_return permit;
  co_return MakeTimeoutError(timeout_, MakeRefusal());
}

}  // namespace rackfs
