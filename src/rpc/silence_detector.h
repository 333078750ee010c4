#pragma once

#include <memory>

#include "runtime/network.h"
#include "runtime/runtime.h"

namespace rackfs {

// Distinguishes a silent server from a connection that waits for TCP retransmissions. Each probe is
// a separate connection, so it neither waits behind data nor backs off after the loss of another.
// The connections to one address share a detector. See journal/silent-peers.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: its coroutines hold a shared_ptr to it.
class SilenceDetector : public std::enable_shared_from_this<SilenceDetector> {
 public:
  SilenceDetector(Runtime& runtime, Address address)
      : runtime_(runtime), address_(std::move(address)) {}

  // Sends probes until `end_time` or the next response.
  void ProbeUntil(TimePoint end_time);

  void RecordResponse();

  // The time for which the server has been probed since its last response. It excludes pauses
  // of this process.
  Duration GetSilence() const { return silence_; }

  // The latest estimate of any connection to the server.
  void SetRoundTripTime(Duration round_trip_time) { round_trip_time_ = round_trip_time; }
  Duration GetRoundTripTime() const { return round_trip_time_; }

 private:
  // `self` keeps the detector alive.
  Task<> SendProbes(std::shared_ptr<SilenceDetector> self);
  Task<> SendProbe(std::shared_ptr<SilenceDetector> self);

  Runtime& runtime_;
  const Address address_;
  TimePoint end_time_ = TimePoint::min();
  bool is_probing_ = false;
  size_t pending_probe_count_ = 0;
  Duration silence_{};
  Duration round_trip_time_ = 250ms;
};

}  // namespace rackfs
