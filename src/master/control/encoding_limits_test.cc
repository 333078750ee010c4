#include "master/control/encoding_limits.h"

#include <gmock/gmock.h>

#include "master/control/model/cluster_model.h"

namespace rackfs {
namespace {

constexpr double kJobRate = BandwidthBudget::kLinkFraction * 125e6;

EncodingLimits ComputeLimits(size_t rack_count, size_t rack_size, double client_rate,
                             double job_rate = kJobRate) {
  ClusterModel model({.rack_sizes = std::vector<size_t>(rack_count, rack_size)});
  return ComputeEncodingLimits(ComputeClusterCapacity(model.GetCatalog()), client_rate, job_rate);
}

TEST(EncodingLimitsTest, JobsOfAnIdleFleetFillItsUplinks) {
  const EncodingLimits limits = ComputeLimits(400, 30, /*client_rate=*/0);
  EXPECT_NEAR(limits.full_rate_job_count, 4000, 1);
  EXPECT_GT(limits.job_count, 4000);
  EXPECT_NEAR(ComputeLimits(400, 30, 0, /*job_rate=*/0).full_rate_job_count, 4000, 1);
  EXPECT_NEAR(ComputeLimits(400, 30, 0, kJobRate / 2).full_rate_job_count, 8000, 1);
}

TEST(EncodingLimitsTest, JobsTakeWhatThePeakLoadLeavesOfTheUplinks) {
  const double client_rate = 140e9 + 3 * 60e9;
  const double rate = static_cast<double>(ComputeLimits(400, 30, client_rate).job_count) * kJobRate;
  EXPECT_GT(rate, 2 * 31e9);
  EXPECT_LE(client_rate + rate, 0.8 * 400 * 1.25e9);
  EXPECT_EQ(ComputeLimits(400, 30, 400 * 1.25e9).job_count, 12'000 / 16);
}

TEST(EncodingLimitsTest, BusyServersRunOneJobForSixteenServersButAtLeastOne) {
  EXPECT_EQ(ComputeLimits(16, 4, /*client_rate=*/0).job_count, 96);
  EXPECT_EQ(ComputeLimits(16, 4, 64 * 50e6).job_count, 4);
  EXPECT_EQ(ComputeLimits(5, 3, 1e12).job_count, 1);
  EXPECT_EQ(ComputeEncodingLimits({}, 0, 0).job_count, 1);
}

}  // namespace
}  // namespace rackfs
