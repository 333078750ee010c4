#pragma once

#include <cstddef>

namespace rackfs {

// Returns the nearest-rank percentile of the non-empty `sorted_values`. `percent` is 1 to 100.
template <typename Range>
auto GetPercentile(const Range& sorted_values, size_t percent) {
  return sorted_values[(sorted_values.size() * percent + 99) / 100 - 1];
}

}  // namespace rackfs
