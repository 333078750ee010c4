#pragma once

#include <cstdint>

#include "client/retry.h"
#include "common/clock.h"

namespace rackfs {

// Finds the chains of a distant client that are far slower than its others. After one lost packet
// or an early end of its slow start, a TCP connection stays slow for hundreds of round trips, while
// a new one needs about ten. Performs no I/O. See journal/wide-transfers.md.
class StragglerDetector {
 public:
  // `chain_rate` is the rate of the frame's chain in bytes per second.
  void RecordAcknowledgement(TimePoint send_time, TimePoint now, uint64_t byte_count,
                             double chain_rate);

  // Returns true if the chain whose oldest unacknowledged frame was sent at `send_time` should be
  // left. The delivered bytes limit how often it does. `chain_rate` is zero if it is unknown.
  bool TryLeaveChain(TimePoint send_time, TimePoint now, Duration round_trip_time,
                     double chain_rate);

 private:
  LatencyEstimator latency_{0s};
  // The moving average of `chain_rate` over the acknowledged frames.
  double mean_chain_rate_ = 0;
  // The latest of the acknowledged frames.
  TimePoint last_send_time_ = TimePoint::min();
  // Each chain that is left uses one.
  double token_count_ = 2;
};

}  // namespace rackfs
