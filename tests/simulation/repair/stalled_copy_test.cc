// Repairs during which the disk of a source or of a destination stalls.
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

// Of one chunk at the full rate. The timeout of its task is 38 s.
constexpr Duration kCopyTime = 10500ms;
// Covers the detection of a stall, and the start of the next task.
constexpr Duration kDetectionTime = 9s;

class StalledCopyTest : public ControlTest {
 protected:
  StalledCopyTest() {
    options_.rack_count = 7;
    options_.chunkservers_per_rack = 1;
    options_.bandwidth.host_bandwidth = 500'000;
    options_.master.control.scrub_period = 24h;
  }

  const ClusterState& GetClusterState() {
    return cluster_->FindLeader()->master->GetState()->GetClusterState();
  }

  // Loses `lost_count` replicas of the only chunk, and returns the first repair task.
  auto StartRepair(size_t lost_count) {
    StartCluster(1);
    Nodes holders = SelectNodes();
    std::erase_if(holders, [](ServerNode* node) { return ListReplicas({node}).empty(); });
    holders.resize(lost_count);
    CutPower(holders);
    RACKFS_CHECK(
        GetWorld().RunUntil([&] { return !GetClusterState().GetRepairTasks().empty(); }, 1min));
    return GetClusterState().GetRepairTasks().begin()->second;
  }

  SimulatedDisk& GetDisk(DiskId disk_id) {
    const ServerTable& servers = GetClusterState().GetServers();
    return *cluster_->GetNode(servers.GetServerOfDisk(*servers.FindDisk(disk_id)).name).disks[0];
  }

  bool WaitForCopy(Duration timeout) {
    const size_t initial_count = ListReplicas(SelectNodes()).size();
    return GetWorld().RunUntil([&] { return ListReplicas(SelectNodes()).size() > initial_count; },
                               timeout);
  }
};

TEST_F(StalledCopyTest, StalledSourceIsReplaced) {
  GetDisk(StartRepair(1).source_disk_ids(0)).GetConditions().is_stalled = true;
  // A fetch that times out is repeated once.
  EXPECT_TRUE(WaitForCopy(kDetectionTime + options_.chunkserver.stall_timeout + kCopyTime));
}

TEST_F(StalledCopyTest, DestinationThatStallsAfterTheLastFetchIsReplaced) {
  SimulatedDisk& disk = GetDisk(StartRepair(1).disk_id());
  GetWorld().RunFor(9s);
  disk.GetConditions().is_stalled = true;
  EXPECT_TRUE(WaitForCopy(kDetectionTime + kCopyTime));

  disk.GetConditions().is_stalled = false;
  GetWorld().RunFor(1min);
  ExpectFullRedundancy();
}

TEST_F(StalledCopyTest, ResumedTaskLeavesItsStalledDestination) {
  SimulatedDisk& disk = GetDisk(StartRepair(1).disk_id());
  GetWorld().RunFor(1s);
  cluster_->FindLeader()->process->Kill();
  GetWorld().RunFor(8s);
  disk.GetConditions().is_stalled = true;
  EXPECT_TRUE(WaitForCopy(kDetectionTime + kCopyTime));
}

// The next copy needs the rate that the first has reserved on the only source.
TEST_F(StalledCopyTest, StalledDestinationReleasesTheRateOfALastReplica) {
  GetDisk(StartRepair(2).disk_id()).GetConditions().is_stalled = true;
  ObserveLinks();
  EXPECT_TRUE(WaitForCopy(kDetectionTime + kCopyTime));
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
}

TEST_F(StalledCopyTest, CopyEndsIfEveryDestinationKeepsStalling) {
  StartRepair(1);
  const size_t initial_count = ListReplicas(SelectNodes()).size();
  // Stalls the destination for 8 s in the middle of each copy.
  for (int count = 0; count < 8 && ListReplicas(SelectNodes()).size() == initial_count; ++count) {
    ASSERT_TRUE(
        GetWorld().RunUntil([&] { return !GetClusterState().GetRepairTasks().empty(); }, 1min));
    const auto [task_id, task] = *GetClusterState().GetRepairTasks().begin();
    GetWorld().RunFor(kCopyTime / 2);
    GetDisk(task.disk_id()).GetConditions().is_stalled = true;
    GetWorld().RunFor(8s);
    GetDisk(task.disk_id()).GetConditions().is_stalled = false;
    ASSERT_TRUE(GetWorld().RunUntil(
        [&] { return !GetClusterState().GetRepairTasks().contains(task_id); }, 2min));
  }
  EXPECT_GT(ListReplicas(SelectNodes()).size(), initial_count);
}

}  // namespace
}  // namespace rackfs
