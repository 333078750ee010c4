#pragma once

#include <cstdint>
#include <deque>
#include <memory>

#include <absl/status/statusor.h>

#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rackfs {

struct RateLimit {
  // Zero disables the limiter.
  uint64_t bytes_per_second = 0;
  // The bound on the bytes transferred in any one-second window. Zero for none.
  uint64_t window_bytes = 0;
  // The bound on the bytes of running transfers, unless only one runs. Zero for none.
  uint64_t max_running_bytes = 0;
  // False in clients, which may fork while another thread holds the lock of the histogram.
  bool records_wait_time = true;
};

// Paces transfers in FIFO order. A token bucket spaces their starts evenly. Because delayed
// transfers can complete together, a transfer also counts against `window_bytes` from its start
// until one second after its completion, which bounds every window whatever the delays are.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive its permits.
class RateLimiter {
  struct Completer {
    void operator()(RateLimiter* limiter) const { limiter->CompleteTransfer(bytes); }
    uint64_t bytes;
  };

 public:
  // The depth of the token bucket.
  static constexpr Duration kBurstDuration = 50ms;

  // Its destruction marks the completion of the transfer.
  using Permit = std::unique_ptr<RateLimiter, Completer>;

  RateLimiter(Runtime& runtime, RateLimit limit);

  void SetLimit(RateLimit limit) { limit_ = limit; }

  // Waits until a transfer of `bytes` may start. Returns DeadlineExceeded at `deadline`. A transfer
  // above `window_bytes` gets a window to itself.
  Task<absl::StatusOr<Permit>> Acquire(uint64_t bytes, TimePoint deadline);

  // Counts `bytes` that have already been transferred without a permit, which delays later
  // transfers.
  void ChargeBytes(uint64_t bytes);

  // Waits until the time that the granted transfers take at the limiter's rate has passed, and
  // until transfers that completed together average out to `window_bytes` per second. Another
  // limiter can then take over the rate without exceeding a window that spans both.
  Task<> WaitUntilIdle(TimePoint deadline);

  // Returns a transfer size that keeps pacing smooth: a power of two within the bounds that takes
  // at most `max_duration` at the limiter's rate.
  uint64_t GetTransferBytes(uint64_t min_bytes, uint64_t max_bytes,
                            Duration max_duration = kBurstDuration) const;

 private:
  struct Completion {
    TimePoint expiry;
    uint64_t bytes;
  };

  // Returns the earliest time at which a transfer of `bytes` might start.
  TimePoint GetStartTime(uint64_t bytes);
  void StartTransfer(uint64_t bytes);
  void CompleteTransfer(uint64_t bytes);

  Runtime& runtime_;
  RateLimit limit_;
  Semaphore queue_mutex_;
  ConditionVariable completion_;
  TimePoint next_start_time_;
  // When the completed transfers would have ended if none had been faster than `window_bytes`.
  TimePoint drain_time_;
  std::deque<Completion> completions_;
  // The bytes of running transfers and of `completions_`.
  uint64_t counted_bytes_ = 0;
  uint64_t running_bytes_ = 0;
};

}  // namespace rackfs
