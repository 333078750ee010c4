#include "monitoring/status_history.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace rackfs::monitoring {
namespace {

TEST(StatusHistoryTest, KeepsOnlyTheNewestSamples) {
  StatusHistory history;
  for (size_t time = 1; time <= StatusHistory::kMaxSampleCount + 5; ++time) {
    history.AddStatus(static_cast<int64_t>(time), {});
  }

  const auto samples = history.GetSamples(0);

  EXPECT_EQ(samples.size(), StatusHistory::kMaxSampleCount);
  EXPECT_EQ(samples.front()["unix_ms"], 6);
  EXPECT_EQ(history.GetSamples(StatusHistory::kMaxSampleCount).size(), 5u);
}

TEST(StatusHistoryTest, StaysSortedAfterBackwardClockStep) {
  StatusHistory history;
  for (const int64_t time : {10, 20, 30, 15}) history.AddStatus(time, {});

  const auto samples = history.GetSamples(0);

  ASSERT_EQ(samples.size(), 2u);
  EXPECT_EQ(samples.back()["unix_ms"], 15);
}

}  // namespace
}  // namespace rackfs::monitoring
