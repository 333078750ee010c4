#include "client/transfer_width.h"

#include <gtest/gtest.h>

#include "common/constants.h"

namespace rackfs {
namespace {

TEST(RateEstimatorTest, AddsConcurrentRequestsAndIgnoresIdleTime) {
  RateEstimator estimator;
  TimePoint now;
  // Each request takes 200 ms, and four are pending at any time.
  std::vector<RateEstimator::Request> requests;
  for (size_t index = 0; index < 100; ++index, now += 50ms) {
    if (index >= 4) estimator.FinishRequest(requests[index - 4], 1'000'000, now);
    requests.push_back(estimator.StartRequest(now));
  }
  EXPECT_NEAR(estimator.GetBytesPerSecond(), 20e6, 1e5);

  estimator.FinishRequest(estimator.StartRequest(now + 1h), 1'000'000, now + 1h + 50ms);
  EXPECT_NEAR(estimator.GetBytesPerSecond(), 20e6, 1e5);
}

TEST(PathEstimatorTest, WidthFollowsTheReportedBandwidth) {
  PathEstimator path;
  path.RecordReply(10'000'000, 1ms);
  EXPECT_FALSE(path.IsLimitedByRoundTrip());
  EXPECT_EQ(path.GetWidth(0, 0.5), 1);
  EXPECT_EQ(path.GetWidth(5e6, 0.5), 1);
  EXPECT_EQ(path.GetWidth(38e6, 0.5), 8);
  EXPECT_EQ(path.GetWidth(1e12, 0.5), kMaxTransferWidth);
}

TEST(PathEstimatorTest, LongRoundTripLimitsAPathUnlessOneHasBeenFaster) {
  PathEstimator path;
  path.RecordReply(1'000'000'000, 30ms);
  // Queueing does not lengthen the estimate.
  path.RecordReply(1'000'000'000, 300ms);
  EXPECT_TRUE(path.IsLimitedByRoundTrip());
  EXPECT_NEAR(path.GetBytesPerSecond(), 105e6, 1e6);
  EXPECT_NEAR(path.GetRoundTripBytes(), 3 * kMiB, 1e3);

  path.RecordPathRate(500e6);
  EXPECT_EQ(path.GetBytesPerSecond(), 500e6);
  EXPECT_NEAR(path.GetRoundTripBytes(), 15e6, 1e3);
}

}  // namespace
}  // namespace rackfs
