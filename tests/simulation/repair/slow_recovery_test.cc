// Recoveries whose delay the checks of the random simulation must allow.

#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using SlowRecoveryTest = ControlTest;

TEST_F(SlowRecoveryTest, ServerWhoseStartUpOutlastsItsDiskFaultMayBeDeclaredDead) {
  StartCluster(1);
  InvariantChecker checker(*cluster_, faults_);
  ServerNode& node = *SelectNodes().front();
  DiskConditions& conditions = node.disks.front()->GetConditions();
  const Duration access_latency = conditions.access_latency;
  node.process->Kill();
  conditions.access_latency = 4 * options_.master.control.dead_timeout;
  cluster_->StartNode(node);
  GetWorld().RunFor(1s);
  conditions.access_latency = access_latency;
  const auto wait_for_dead_count = [&](uint32_t dead_count) {
    return WaitForStatus([&](const proto::ClusterStatus& status) {
      EXPECT_OK(checker.CheckMasters());
      return status.chunkservers().dead() == dead_count;
    });
  };

  ASSERT_TRUE(wait_for_dead_count(1));
  ASSERT_TRUE(node.IsRunning());
  ASSERT_EQ(node.ready_time, kNoDeadline);

  ASSERT_TRUE(wait_for_dead_count(0));
  ASSERT_TRUE(WaitForRepair(0));
  ExpectFullRedundancy();
}

TEST_F(SlowRecoveryTest, WritesAreRefusedOnlyUntilTheMastersLearnOfFreedSpace) {
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(1);
  SimulatedDisk& disk = *SelectNodes().front()->disks.front();
  const uint64_t capacity_bytes =
      std::exchange(disk.GetConditions().capacity_bytes, disk.GetUsedBytes());
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.writable_racks() == 2; }));
  ASSERT_EQ(GetReason(WriteFile("/probe")), ErrorReason::kNoSpace);

  disk.GetConditions().capacity_bytes = capacity_bytes;
  const TimePoint deadline = GetWorld().GetTime() + 10s;
  absl::Status status = WriteFile("/probe");
  while (GetReason(status) == ErrorReason::kNoSpace && GetWorld().GetTime() < deadline) {
    GetWorld().RunFor(100ms);
    status = WriteFile("/probe");
  }

  EXPECT_OK(status);
}

}  // namespace
}  // namespace rackfs
