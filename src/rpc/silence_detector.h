#pragma once

#include <cstdint>

#include "runtime/network.h"

namespace rackfs {

// Distinguishes a silent peer from a slow one. Any received byte is a sign of life, and a peer that
// sends nothing is asked for one with a ping, which it answers without queueing. The result
// therefore does not depend on the load. See journal/silent-peers.md.
class SilenceDetector {
 public:
  // The owner calls RecordSample() at least this often while it waits for the peer.
  static constexpr Duration kSampleInterval = 100ms;

  // Returns true if the owner must send a ping.
  bool RecordSample(TimePoint now, const TransportState& state);

  TimePoint GetSampleTime() const { return sample_time_; }

  // The time for which a ping has been unanswered, beyond what the path's latency and loss explain.
  Duration GetSilence() const;

 private:
  TimePoint sample_time_;
  TransportState last_state_;
  bool is_ping_pending_ = false;
  bool is_lossy_ = false;
  Duration silence_{};
};

}  // namespace rackfs
