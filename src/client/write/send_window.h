#pragma once

#include <cstdint>

#include "common/decaying_sum.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Limits the unacknowledged bytes of all chains of a client to a constant plus what they have
// delivered in about the last second. On a slow link this keeps the queue, and so the latency of
// every request of the client, short enough for timeouts to be meaningful.
//
// Thread ownership: belongs to `runtime`.
class SendWindow {
 public:
  explicit SendWindow(Runtime& runtime)
      : runtime_(runtime), order_(runtime, 1), release_(runtime) {}

  // Calls complete in order.
  Task<> AcquireBytes(uint64_t byte_count);
  void ReleaseBytes(uint64_t byte_count);
  void RecordDelivery(uint64_t byte_count);

 private:
  Runtime& runtime_;
  Semaphore order_;
  ConditionVariable release_;
  uint64_t acquired_bytes_ = 0;
  DecayingSum recent_bytes_;
};

}  // namespace rackfs
