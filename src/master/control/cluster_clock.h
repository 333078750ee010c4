#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/clock.h"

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

// Follows the masters' clocks, as offsets from the local monotonic clock.
//
// A sample counts for up to `max_sample_age`, so samples of clocks that were wrong one after the
// other can form a majority for that long. A step is therefore adopted only once it has outlasted
// them. Until then the bounds include the times before and after it.
class ClusterClock {
 public:
  // GetOffsets() returns `local_offset_ms` until a majority of the clocks is known.
  ClusterClock(int64_t local_offset_ms, Duration max_sample_age)
      : max_sample_age_(max_sample_age), offsets_(ClusterTime() + local_offset_ms) {}

  // `offsets_ms` has the current samples of a group of `member_count` masters.
  void AddSamples(std::vector<int64_t> offsets_ms, size_t member_count, TimePoint now);

  bool IsKnown() const { return adopted_offsets_.has_value(); }
  const ClusterTime& GetOffsets() const { return offsets_; }

 private:
  const Duration max_sample_age_;
  ClusterTime offsets_;
  std::optional<ClusterTime> adopted_offsets_;
  // When the samples began to differ from adopted_offsets_ by a step.
  std::optional<TimePoint> step_start_time_;
};

}  // namespace rackfs
