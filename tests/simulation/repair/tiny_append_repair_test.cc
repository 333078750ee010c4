// Repair of chunks whose replica files consist mostly of the padding of tiny appends.
#include "chunkserver/replica/replica_index.h"
#include "common/metrics.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using TinyAppendRepairTest = ControlTest;

TEST_F(TinyAppendRepairTest, NoCopyExpiresAndTheBoundHoldsForTheSectors) {
  constexpr uint64_t kDiskBytesPerSecond = 1'000'000;
  constexpr int kAppendCount = 1500;
  options_ = {.rack_count = 4, .chunkservers_per_rack = 1};
  options_.bandwidth.disk_bandwidth = kDiskBytesPerSecond;
  StartCluster(0);
  for (int count = 0; count < kAppendCount; ++count) {
    ASSERT_OK(
        client_.RunTask(client_.core->AppendRecord("/data/file", Buffer::AllocateZeroed(100))));
  }
  GetWorld().RunFor(1min);
  const auto& failures = GetCounter("rackfs_master_failed_copies_total", "");
  const double initial_failure_count = failures.Value();
  Nodes holders = SelectNodes();
  std::erase_if(holders, [](ServerNode* node) { return ListReplicas({node}).empty(); });
  ASSERT_GE(holders.size(), kReplicaCount);

  CutPower({holders.front()});
  const TimePoint start_time = GetWorld().GetTime();
  ASSERT_TRUE(WaitForRepair(1));

  const double copy_seconds = 4.0 * kAppendCount * kSectorBytes / kDiskBytesPerSecond;
  EXPECT_LT(ToSeconds(GetWorld().GetTime() - start_time - options_.master.control.dead_timeout),
            (1 + 1.25) * copy_seconds);
  EXPECT_EQ(failures.Value(), initial_failure_count);
}

TEST_F(TinyAppendRepairTest, NarrowLinksDoNotPaceThePadding) {
  constexpr int kAppendCount = 1500;
  options_ = {.rack_count = 4, .chunkservers_per_rack = 1};
  options_.bandwidth.rack_bandwidth = 1'000'000;
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartCluster(0);
  for (int count = 0; count < kAppendCount; ++count) {
    ASSERT_OK(
        client_.RunTask(client_.core->AppendRecord("/data/file", Buffer::AllocateZeroed(100))));
  }
  GetWorld().RunFor(1min);
  Nodes holders = SelectNodes();
  std::erase_if(holders, [](ServerNode* node) { return ListReplicas({node}).empty(); });
  ObserveLinks();

  CutPower({holders.front()});
  const TimePoint start_time = GetWorld().GetTime();
  ASSERT_TRUE(WaitForRepair(1));

  // The sectors would take 24 s at a quarter of the uplink.
  EXPECT_LT(GetWorld().GetTime() - start_time, options_.master.control.dead_timeout + 6s);
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
}

}  // namespace
}  // namespace rackfs
