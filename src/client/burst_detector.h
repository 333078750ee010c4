#pragma once

#include <cstdint>

#include "common/decaying_sum.h"

namespace rackfs {

// Recognizes operations that an application starts at once, and a closed loop that begins that way.
// Their number is bounded, so they need no refusal to bound their backlog. Performs no I/O.
//
// Thread ownership: not thread-safe.
class BurstDetector {
 public:
  // `pending_count` includes the operation that starts.
  void RecordStart(TimePoint now, uint64_t pending_count);

  // True from a burst until more operations are pending than it had, or for long only a few.
  bool IsInBurst(TimePoint now) const { return now < burst_end_time_; }

  void EndBurst() { burst_end_time_ = TimePoint::min(); }

 private:
  DecayingSum recent_starts_;
  // The starts until `window_end_time_` are a burst once there are `min_burst_count_`.
  TimePoint window_end_time_ = TimePoint::min();
  uint64_t window_count_ = 0;
  double min_burst_count_ = 0;
  // Until this time, further starts may raise `burst_pending_count_`.
  TimePoint growth_end_time_ = TimePoint::min();
  uint64_t burst_pending_count_ = 0;
  TimePoint burst_end_time_ = TimePoint::min();
};

}  // namespace rackfs
