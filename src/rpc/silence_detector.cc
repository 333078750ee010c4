#include "rpc/silence_detector.h"

#include <algorithm>
#include <utility>

namespace rackfs {
namespace {

// On a connection that has lost segments, consecutive TCP retransmission timeouts stop all traffic
// for seconds, so silence counts only this fraction.
constexpr int kLossyPathDivisor = 8;

}  // namespace

bool SilenceDetector::RecordSample(TimePoint now, const TransportState& state) {
  // A longer interval means that this process was idle or paused.
  const Duration interval = std::min(now - std::exchange(sample_time_, now), 2 * kSampleInterval);
  const TransportState previous = std::exchange(last_state_, state);
  // Retransmissions to a peer that has stopped answering say nothing about the path.
  if (state.acknowledged_bytes != previous.acknowledged_bytes && previous.lost_segment_count > 0)
    is_lossy_ = true;
  if (state.received_bytes != previous.received_bytes) {
    is_ping_pending_ = false;
    silence_ = {};
    return false;
  }
  if (!std::exchange(is_ping_pending_, true)) return true;
  // The ping may wait behind requests that the peer is still receiving. Other acknowledgements
  // prove nothing, because the kernel of a stopped process sends them too.
  const bool is_draining =
      previous.unsent_bytes > 0 && state.acknowledged_bytes != previous.acknowledged_bytes;
  silence_ = is_draining ? Duration::zero() : silence_ + interval;
  return false;
}

Duration SilenceDetector::GetSilence() const {
  return (silence_ - 2 * last_state_.round_trip_time) / (is_lossy_ ? kLossyPathDivisor : 1);
}

}  // namespace rackfs
