#include "master/control/cluster_clock.h"

#include <algorithm>

namespace rackfs {

std::optional<ClusterTime> CombineClocks(std::vector<int64_t> times_ms, size_t member_count) {
  const size_t majority = member_count / 2 + 1;
  if (times_ms.size() < majority) return std::nullopt;
  // Every majority contains a correct clock.
  std::ranges::sort(times_ms);
  return ClusterTime{.earliest_ms = times_ms[times_ms.size() - majority],
                     .median_ms = times_ms[(times_ms.size() - 1) / 2],
                     .latest_ms = times_ms[majority - 1]};
}

}  // namespace rackfs
