#include <algorithm>

#include "common/metrics.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

constexpr Duration kDefaultPeriod = ControlSettings().scrub_period;

double CountScrubbedMib() {
  return GetCounter("rackfs_chunkserver_bytes_total", "", {{"kind", "scrub"}}).Value() / kMiB;
}

// Four disks of 48 replicas each, with the default scrub period.
class ScrubPacingTest : public ControlTest {
 protected:
  void StartFourRacks() {
    options_.master_count = 1;
    options_.rack_count = 4;
    options_.chunkservers_per_rack = 1;
    options_.master.control.scrub_period = kDefaultPeriod;
    options_.bandwidth.host_bandwidth = 20'000'000;
    StartCluster(64);
  }

  void StartRackRepair(double repair_rate) {
    ASSERT_OK(Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_repair_rate(repair_rate);
    }));
    CutPower(SelectNodes("chunkserver0-"));
    GetWorld().RunFor(options_.master.control.dead_timeout + 2s);
  }

  // The scrub schedule follows the wall clocks, which this advances by an hour for each poll.
  void RunForHours(int hour_count) {
    constexpr Duration kStep = 11s;
    for (int hour = 0; hour < hour_count; ++hour) {
      for (const ServerNode& node : cluster_->GetNodes()) node.host->ShiftWallClock(1h - kStep);
      GetWorld().RunFor(kStep);
      max_age_ =
          std::max<Duration>(max_age_, FetchStatus().scrub().oldest_unverified_age_seconds() * 1s);
    }
  }

  Duration max_age_{};
};

TEST_F(ScrubPacingTest, SevenDayDeadlineHoldsThroughARackRepairThatOutlastsAPass) {
  StartFourRacks();
  RunForHours(7 * 24);
  StartRackRepair(/*repair_rate=*/0.001);
  const double initial_mib = CountScrubbedMib();
  // The schedule has up to 4 MiB for each of the three disks in this time.
  RunForHours(10);
  EXPECT_EQ(CountScrubbedMib(), initial_mib);
  RunForHours(7 * 24 - 10);
  EXPECT_GT(FetchStatus().chunks().under_replicated(), 0);
  EXPECT_GE(CountScrubbedMib() - initial_mib, 3 * 48);
  EXPECT_GT(max_age_, 6 * 24h);
  EXPECT_LT(max_age_, kDefaultPeriod);
}

TEST_F(ScrubPacingTest, MinRateSetsThePaceAndYieldsToARepair) {
  options_.master.control.scrub_min_rate = kMiB / 16;
  StartFourRacks();
  double initial_mib = CountScrubbedMib();
  GetWorld().RunFor(320s);
  EXPECT_NEAR(CountScrubbedMib() - initial_mib, 4 * 20, 4);
  StartRackRepair(/*repair_rate=*/0.001);
  initial_mib = CountScrubbedMib();
  GetWorld().RunFor(320s);
  EXPECT_EQ(CountScrubbedMib(), initial_mib);
}

}  // namespace
}  // namespace rackfs
