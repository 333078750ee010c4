#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <set>

#include <absl/status/statusor.h>

#include "runtime/synchronization.h"

namespace rackfs {

// Memory for which operations queue. It refuses new work once the queue has become too slow.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive its permits.
class MemoryQueue {
 public:
  MemoryQueue(Runtime& runtime, uint64_t capacity_bytes, Duration timeout)
      : runtime_(runtime),
        timeout_(timeout),
        memory_(runtime, capacity_bytes),
        order_(runtime, 1) {}

  Semaphore::Permit TryAcquireBytes(uint64_t byte_count) {
    return wait_start_times_.empty() ? memory_.TryAcquire(byte_count) : nullptr;
  }

  // Fails with ErrorReason::kOverloaded after the timeout without a RecordProgress(), or at once if
  // the queue is too slow and the bytes do not continue an operation that has made progress.
  Task<absl::StatusOr<Semaphore::Permit>> AcquireBytes(uint64_t byte_count, bool is_continuation);

  uint64_t GetAcquiredBytes() const { return memory_.GetAcquiredCount(); }

  // To be called when a holder has transferred bytes. A failed one frees its memory too, but must
  // not restart the timeout of the queue.
  void RecordProgress() { progress_time_ = runtime_.GetTime(); }

  // Makes every operation wait for the timeout.
  void DisableRefusals() { may_refuse_ = false; }

 private:
  Runtime& runtime_;
  Duration timeout_;
  Semaphore memory_;
  // Held by the first operation of the queue.
  Semaphore order_;
  TimePoint progress_time_ = TimePoint::min();
  bool may_refuse_ = true;
  std::multiset<TimePoint> wait_start_times_;
};

// The file data that one client buffers. No deadlock is possible, because the parts that are waited
// for are released without any action of the application.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive its permits.
struct MemoryBudget {
  // If `is_shared`, the wide transfers of all such budgets in the process count together.
  MemoryBudget(Runtime& runtime, Duration timeout, uint64_t total_bytes, bool is_shared);

  // Return the part of `wide_transfer_bytes` for one read stream, and for all write streams
  // together.
  uint64_t GetWideReadShare() const;
  uint64_t GetWideWriteShare() const;

  // Extends the window of a stream that uses several paths. Returns null if the memory is in use.
  std::shared_ptr<void> TryAcquireWideBytes(uint64_t byte_count);

  const uint64_t stream_write_bytes;
  const uint64_t read_ahead_bytes;
  const uint64_t wide_transfer_bytes;

  // Held until the bytes are committed.
  MemoryQueue writes;
  // The part of `writes` that streams may hold, so that other writes do not queue behind them.
  Semaphore stream_writes;
  // Held until the application takes the bytes, and so never waited for.
  Semaphore read_ahead;
  // Held for a read for which the application is waiting.
  MemoryQueue demand_reads;
  size_t read_stream_count = 0;
  size_t wide_read_stream_count = 0;
  // The streams that have uncommitted bytes.
  size_t write_stream_count = 0;

 private:
  std::atomic<uint64_t> own_wide_bytes_ = 0;
  std::atomic<uint64_t>& used_wide_bytes_;
};

}  // namespace rackfs
