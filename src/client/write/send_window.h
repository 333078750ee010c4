#pragma once

#include <cstdint>

#include "common/constants.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Limits the unacknowledged bytes of all chains of a client to what it can send in about two
// seconds. Credits do not see the client's own link, whose queue delays all its requests.
//
// Thread ownership: belongs to `runtime`.
class SendWindow {
 public:
  explicit SendWindow(Runtime& runtime) : order_(runtime, 1), release_(runtime) {}

  // Returns the bytes that are then in flight. Calls complete in order.
  Task<uint64_t> AcquireBytes(uint64_t byte_count);
  void ReleaseBytes(uint64_t byte_count);

  // Records the acknowledgement of a frame for which AcquireBytes() returned `bytes_in_flight`.
  void RecordLatency(uint64_t bytes_in_flight, Duration latency);

  uint64_t GetLimitBytes() const { return limit_bytes_; }

 private:
  Semaphore order_;
  ConditionVariable release_;
  uint64_t acquired_bytes_ = 0;
  uint64_t limit_bytes_ = kWriteBurstBytes;
};

}  // namespace rackfs
