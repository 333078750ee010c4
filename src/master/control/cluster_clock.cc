#include "master/control/cluster_clock.h"

#include <algorithm>

namespace rackfs {

std::optional<ClusterTime> CombineClocks(std::vector<int64_t> times_ms, size_t member_count,
                                         std::optional<ClusterTime> previous) {
  if (previous) {
    // Each previous bound is on the correct side of the true time, as a correct clock is.
    const auto combine_with = [&](int64_t previous_ms) {
      std::vector<int64_t> all_times_ms = times_ms;
      all_times_ms.resize(member_count, previous_ms);
      return CombineClocks(std::move(all_times_ms), member_count).value_or(*previous);
    };
    return ClusterTime{.earliest_ms = combine_with(previous->earliest_ms).earliest_ms,
                       .median_ms = combine_with(previous->median_ms).median_ms,
                       .latest_ms = combine_with(previous->latest_ms).latest_ms};
  }
  const size_t majority = member_count / 2 + 1;
  if (times_ms.size() < majority) return std::nullopt;
  // Every majority contains a correct clock.
  std::ranges::sort(times_ms);
  return ClusterTime{.earliest_ms = times_ms[times_ms.size() - majority],
                     .median_ms = times_ms[(times_ms.size() - 1) / 2],
                     .latest_ms = times_ms[majority - 1]};
}

void ClusterClock::AddSamples(std::vector<int64_t> offsets_ms, size_t member_count, TimePoint now) {
  const auto sampled = CombineClocks(std::move(offsets_ms), member_count, adopted_offsets_);
  if (!sampled) return;
  const ClusterTime previous = adopted_offsets_.value_or(*sampled);
  // The delay of a sample explains a smaller difference.
  const int64_t max_error_ms = ToMilliseconds(max_sample_age_);
  // A bound that moves outward still includes the true time.
  const bool is_step = sampled->earliest_ms > previous.earliest_ms + max_error_ms ||
                       sampled->latest_ms < previous.latest_ms - max_error_ms;
  if (is_step && !step_start_time_) step_start_time_ = now;
  if (is_step && now - *step_start_time_ < 2 * max_sample_age_) {
    offsets_ = {.earliest_ms = std::min(previous.earliest_ms, sampled->earliest_ms),
                .median_ms = previous.median_ms,
                .latest_ms = std::max(previous.latest_ms, sampled->latest_ms)};
    return;
  }
  step_start_time_.reset();
  adopted_offsets_ = offsets_ = *sampled;
}

}  // namespace rackfs
