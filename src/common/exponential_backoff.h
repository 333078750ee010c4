#pragma once

#include <algorithm>

#include "common/clock.h"

namespace rackfs {

// The delays after consecutive failures of one operation. The caller adds jitter.
class ExponentialBackoff {
 public:
  // Returns `min_delay` at first, and then twice the previous result, up to `max_delay`.
  Duration AdvanceDelay(Duration min_delay, Duration max_delay) {
    return delay_ = std::clamp(2 * delay_, min_delay, max_delay);
  }

 private:
  Duration delay_{};
};

}  // namespace rackfs
