#include "runtime/rate_limiter.h"

#include <gtest/gtest.h>

#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

constexpr uint64_t kRate = 1'000'000;

// Runs 500 ms of transfers that complete at once if `is_bunched`, and returns the time until idle.
Task<Duration> MeasureTimeUntilIdle(Runtime& runtime, bool is_bunched) {
  const TimePoint start_time = runtime.GetTime();
  RateLimiter limiter(runtime, {.bytes_per_second = kRate, .window_bytes = kRate});
  std::vector<RateLimiter::Permit> permits;
  for (int count = 0; count < 10; ++count) {
    permits.push_back(*co_await limiter.Acquire(kRate / 20, kNoDeadline));
    if (!is_bunched) permits.clear();
  }
  permits.clear();
  co_await limiter.WaitUntilIdle(kNoDeadline);
  co_return runtime.GetTime() - start_time;
}

TEST(RateLimiterTest, BecomesIdleOnlyAfterBunchedTransfersAverageOut) {
  SimulatedWorld world(1);
  SimulatedProcess& process = world.StartProcess("host");
  const auto measure_seconds = [&](bool is_bunched) {
    return ToSeconds(
        world.RunTask(process, MeasureTimeUntilIdle(process.GetRuntime(), is_bunched)));
  };

  EXPECT_NEAR(measure_seconds(false), 0.5, 0.01);
  EXPECT_NEAR(measure_seconds(true), 0.95, 0.01);
}

}  // namespace
}  // namespace rackfs
