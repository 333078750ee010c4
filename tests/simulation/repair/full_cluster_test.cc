#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

// A rack of one chunkserver is repaired, and then returns.
class ReturningRackTest : public ControlTest {
 protected:
  void RepairRack(uint64_t used_percent) {
    options_.rack_count = 8;
    options_.chunkservers_per_rack = 1;
    options_.master.control.deletion_delay = 15min;
    StartCluster(160);
    for (const ServerNode* node : SelectNodes()) {
      SimulatedDisk& disk = *node->disks.front();
      disk.GetConditions().capacity_bytes = disk.GetUsedBytes() * 100 / used_percent;
    }
    CutPower(SelectNodes("chunkserver7-"));
    GetWorld().RunFor(1min);
  }
};

TEST_F(ReturningRackTest, ClusterThatRepairHasFilledAcceptsWritesSoonAfterTheReturn) {
  RepairRack(/*used_percent=*/88);
  ASSERT_LT(FetchStatus().writable_racks(), 3);

  StartNodes(SelectNodes("chunkserver7-"));

  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.writable_racks() == 8; }, 20s));
  EXPECT_OK(
      client_.RunTask(client_.core->WriteFile({.path = "/data/new"}, Buffer::CopyFrom("content")))
          .status());
}

TEST_F(ReturningRackTest, SurplusReplicasKeepTheirDelayOnDisksWithSpace) {
  // Encoding would add and remove replicas in the time that the test observes.
  options_.master.enable_parity = false;
  RepairRack(/*used_percent=*/50);
  StartNodes(SelectNodes("chunkserver7-"));
  const std::set<std::string> expected_replicas = ListReplicas(SelectNodes());

  GetWorld().RunFor(2min);

  EXPECT_EQ(FetchStatus().chunks().surplus(), 0);
  EXPECT_EQ(ListReplicas(SelectNodes()), expected_replicas);
}

}  // namespace
}  // namespace rackfs
