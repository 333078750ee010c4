#pragma once

#include <chrono>
#include <cstdint>

namespace rackfs {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::nanoseconds;

// Monotonic time. Values are comparable only within one process.
using TimePoint = std::chrono::steady_clock::time_point;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

inline int64_t ToMilliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

}  // namespace rackfs
