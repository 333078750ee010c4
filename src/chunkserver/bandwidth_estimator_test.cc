#include "chunkserver/bandwidth_estimator.h"

#include <optional>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

// Returns the steady estimate of one of 60 servers with 40 MB/s behind an uplink of 60 MB/s.
BandwidthEstimate ComputeEstimate(uint64_t server_rate, std::optional<uint64_t> rack_rate) {
  TimePoint now;
  BandwidthEstimator estimator({.host_bandwidth = 40 * kMegabyte, .rack_bandwidth = 60 * kMegabyte},
                               now);
  for (uint64_t seconds = 1; seconds <= 20; ++seconds) {
    estimator.UpdateEstimate(now += 1s, seconds * server_rate,
                             {.rack_server_count = 60, .rack_traffic_rate = rack_rate});
  }
  return estimator.GetEstimate();
}

TEST(BandwidthEstimatorTest, ServerOfAnIdleRackGrowsToItsHostLink) {
  EXPECT_EQ(ComputeEstimate(0, 0).available_rate, 27 * kMegabyte);
  EXPECT_EQ(ComputeEstimate(27 * kMegabyte, 27 * kMegabyte).available_rate, 40 * kMegabyte);
}

TEST(BandwidthEstimatorTest, FullUplinkSlowsOnlyServersAboveTheirShare) {
  const BandwidthEstimate estimate = ComputeEstimate(30 * kMegabyte, 60 * kMegabyte);
  EXPECT_NEAR(estimate.available_rate, 27 * kMegabyte, 100);
  EXPECT_DOUBLE_EQ(estimate.uplink_utilization, 1);
  EXPECT_EQ(ComputeEstimate(0, 60 * kMegabyte).available_rate, kMegabyte);
}

TEST(BandwidthEstimatorTest, ServerWithoutTheSumOfItsRackGetsItsEqualShare) {
  const BandwidthEstimate estimate = ComputeEstimate(kMegabyte / 2, std::nullopt);
  EXPECT_EQ(estimate.available_rate, kMegabyte);
  EXPECT_NEAR(estimate.uplink_utilization, 0.5, 0.001);
}

}  // namespace
}  // namespace rackfs
