#include "runtime/linux/adaptive_polling.h"

#include <thread>

#include <gmock/gmock.h>

#include "runtime/linux/system_call.h"

namespace rackfs {
namespace {

// Returns how many of `wait_count` waits polled. Work arrives after `work_delay`.
int CountPollingWaits(AdaptivePolling& polling, int wait_count, Duration work_delay) {
  int polling_wait_count = 0;
  for (int index = 0; index < wait_count; ++index) {
    bool has_polled = false;
    const auto poll = [&] {
      has_polled = true;
      return work_delay == 0s;
    };
    polling.WaitForWork(kNoDeadline, poll, [&] { std::this_thread::sleep_for(work_delay); });
    polling_wait_count += has_polled ? 1 : 0;
  }
  return polling_wait_count;
}

TEST(AdaptivePollingTest, PollsAfterShortWaitsAndStopsAfterLongOnes) {
  if (GetAvailableCoreCount() < 4) GTEST_SKIP() << "polling requires 4 cores";
  AdaptivePolling polling;
  EXPECT_EQ(CountPollingWaits(polling, 10, 1ms), 0);
  EXPECT_GT(CountPollingWaits(polling, 1000, 0s), 0);
  EXPECT_LE(CountPollingWaits(polling, 20, 1ms), 3);
}

TEST(AdaptivePollingTest, DoesNotPollWhileSuspended) {
  AdaptivePolling polling;
  polling.SuspendUntil(std::chrono::steady_clock::now() + 1h);
  EXPECT_EQ(CountPollingWaits(polling, 1000, 0s), 0);
}

}  // namespace
}  // namespace rackfs
