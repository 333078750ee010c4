#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

namespace rackfs {

// A time that the masters' wall clocks agree on. If only a minority of the clocks is wrong, the
// true time is between `earliest_ms` and `latest_ms`. With all clocks of an odd group known, the
// three values are equal.
struct ClusterTime {
  ClusterTime operator+(int64_t offset_ms) const {
    return {earliest_ms + offset_ms, median_ms + offset_ms, latest_ms + offset_ms};
  }
  bool operator==(const ClusterTime&) const = default;

  int64_t earliest_ms = 0;
  int64_t median_ms = 0;
  int64_t latest_ms = 0;
};

// Combines the current clocks of a group of `member_count` masters. `previous`, the extrapolated
// previous result, replaces each clock that is not among them. Without it, returns nullopt unless
// they are a majority.
std::optional<ClusterTime> CombineClocks(std::vector<int64_t> times_ms, size_t member_count,
                                         std::optional<ClusterTime> previous = std::nullopt);

}  // namespace rackfs
