#pragma once

#include <cmath>
#include <cstddef>

namespace rackfs {

// A failure that destroys a fraction of the servers, each set of that size being equally likely.
struct PowerCut {
  size_t GetFailureCount() const {
    return std::lround(fraction * static_cast<double>(server_count));
  }

  // Returns the probability that it destroys all of `count` given servers.
  double GetProbability(size_t count) const {
    if (count > GetFailureCount()) return 0;
    double probability = 1;
    for (size_t index = 0; index < count; ++index) {
      probability *= static_cast<double>(GetFailureCount() - index) /
                     static_cast<double>(server_count - index);
    }
    return probability;
  }

  size_t server_count = 0;
  double fraction = 0;
};

}  // namespace rackfs
