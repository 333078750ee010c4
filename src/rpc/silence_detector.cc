#include "rpc/silence_detector.h"

#include <algorithm>
#include <utility>

namespace rackfs {

bool SilenceDetector::RecordSample(TimePoint now, const TransportState& state) {
  // A longer interval means that this process was idle or paused.
  const Duration interval = std::min(now - std::exchange(sample_time_, now), 2 * kSampleInterval);
  const TransportState previous = std::exchange(last_state_, state);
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

}  // namespace rackfs
