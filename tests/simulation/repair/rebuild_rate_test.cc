// The rate at which lost cold members are rebuilt.
#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

class RebuildRateTest : public SingleCopyTest {
 protected:
  static constexpr uint64_t kLinkBandwidth = 12'500'000;

  RebuildRateTest() {
    options_.use_encryption = false;
    options_.master.control.scrub_period = 24h;
    options_.bandwidth.host_bandwidth = kLinkBandwidth;
  }

  // The time of one rebuild at a quarter of a link with `bandwidth`.
  static Duration ComputeRebuildTime(uint64_t bandwidth) {
    return FromSeconds(4.0 * kDataCount * kMiB / static_cast<double>(bandwidth));
  }

  void WaitForRebuildStart() {
    ASSERT_TRUE(WaitUntil([&] { return !GetState().GetRepairTasks().empty(); }));
  }

  Duration MeasureRebuilds() {
    const TimePoint start_time = GetWorld().GetTime();
    EXPECT_TRUE(
        WaitForStatus([](const auto& status) { return !status.cold().has_min_margin(); }, 30min));
    return GetWorld().GetTime() - start_time;
  }
};

TEST_F(RebuildRateTest, RebuildFollowsARaisedRate) {
  StartColdCluster();
  SetRepairRate(0.02);
  CutPower(ListMemberServers(1));
  WaitForRebuildStart();

  SetRepairRate(1);

  EXPECT_LT(MeasureRebuilds(), 5 * ComputeRebuildTime(kLinkBandwidth));
}

TEST_F(RebuildRateTest, RebuildWaitsForAFastHostInsteadOfUsingAnIdleSlowOne) {
  const uint64_t slow_bandwidth = kLinkBandwidth / 12;
  for (const char* name : {"chunkserver1-0", "chunkserver2-0"}) {
    options_.node_bandwidths[name] = options_.bandwidth;
    options_.node_bandwidths[name].host_bandwidth = slow_bandwidth;
  }
  StartColdCluster(/*stripe_count=*/12);

  CutPower(SelectNodes("chunkserver9"));
  WaitForRebuildStart();

  EXPECT_LT(MeasureRebuilds(), ComputeRebuildTime(slow_bandwidth));
}

}  // namespace
}  // namespace rackfs
