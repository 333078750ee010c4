#pragma once

#include <cstdint>
#include <set>

#include <absl/status/statusor.h>

#include "common/constants.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Memory for which operations queue. It refuses new work once the queue has become too slow.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive its permits.
class MemoryQueue {
 public:
  MemoryQueue(Runtime& runtime, uint64_t capacity_bytes, Duration timeout)
      : runtime_(runtime), timeout_(timeout), memory_(runtime, capacity_bytes) {}

  Semaphore::Permit TryAcquireBytes(uint64_t byte_count) { return memory_.TryAcquire(byte_count); }

  // Fails with ErrorReason::kOverloaded at the timeout, or at once if the queue is too slow and the
  // bytes do not continue an operation that has made progress.
  Task<absl::StatusOr<Semaphore::Permit>> AcquireBytes(uint64_t byte_count, bool is_continuation);

  // Makes every operation wait for the timeout.
  void DisableRefusals() { may_refuse_ = false; }

 private:
  Runtime& runtime_;
  Duration timeout_;
  Semaphore memory_;
  bool may_refuse_ = true;
  std::multiset<TimePoint> wait_start_times_;
};

// The file data that one client buffers, 256 MiB in all. No deadlock is possible, because the parts
// that are waited for are released without any action of the application.
struct MemoryBudget {
  static constexpr uint64_t kWriteBytes = 128 * kMiB;
  static constexpr uint64_t kStreamWriteBytes = 112 * kMiB;
  static constexpr uint64_t kReadAheadBytes = 96 * kMiB;
  static constexpr uint64_t kDemandReadBytes = 32 * kMiB;

  MemoryBudget(Runtime& runtime, Duration timeout)
      : writes(runtime, kWriteBytes, timeout),
        stream_writes(runtime, kStreamWriteBytes),
        read_ahead(runtime, kReadAheadBytes),
        demand_reads(runtime, kDemandReadBytes, timeout) {}

  // Held until the bytes are committed.
  MemoryQueue writes;
  // The part of `writes` that streams may hold, so that other writes do not queue behind them.
  Semaphore stream_writes;
  // Held until the application takes the bytes, and so never waited for.
  Semaphore read_ahead;
  // Held for a read for which the application is waiting.
  MemoryQueue demand_reads;
  size_t read_stream_count = 0;
  // The streams that have uncommitted bytes.
  size_t write_stream_count = 0;
};

}  // namespace rackfs
