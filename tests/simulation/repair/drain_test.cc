#include "master/control/cluster_controller.h"
#include "master/control/leader_term.h"
#include "runtime/synchronization.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

class DrainTest : public ControlTest {
 protected:
  void CancelDrain(const std::string& target) {
    proto::DrainRequest request;
    request.set_target(target);
    request.set_is_cancellation(true);
    ASSERT_OK(client_.RunTask(client_.core->DrainTarget(request)));
  }
};

TEST_F(DrainTest, ConcurrentDrainsLeaveThreeRacks) {
  options_.rack_count = 4;
  StartCluster(1);
  std::vector<Task<absl::StatusOr<proto::DrainResponse>>> drains;
  for (const char* rack : {"rack0", "rack1"}) {
    proto::DrainRequest request;
    request.set_target(rack);
    drains.push_back(client_.core->DrainTarget(request));
  }

  const auto results =
      client_.RunTask(WaitForAll(client_.process->GetRuntime(), std::move(drains)));

  EXPECT_NE(results[0].ok(), results[1].ok());
  EXPECT_OK(WriteFile("/data/second"));
}

TEST_F(DrainTest, MoveEndsAfterItsTrimHasRemovedADrainedReplicaInsteadOfItsSource) {
  options_.rack_count = 4;
  options_.chunkservers_per_rack = 1;
  options_.disks_per_chunkserver = 1;
  options_.bandwidth.host_bandwidth = 1'250'000;
  StartCluster(1);
  const ChunkId chunk_id =
      client_.RunTask(client_.core->LocateFile("/data/file")).value().extents.front().chunk_id;
  const auto term = cluster_->FindLeader()->master->GetController()->GetTerm().value();
  const LeaderContext& context = term->GetContext();
  const ReplicaList replicas = context.GetChunks().GetReplicas(chunk_id);
  DiskIndex destination = 0;
  while (context.GetChunks().FindReplica(chunk_id, destination)) ++destination;
  term->GetTracker().RequestMove(chunk_id, {replicas[0].disk_index, destination});
  GetWorld().RunFor(1s);
  ASSERT_TRUE(context.GetState().IsRepairRunning(chunk_id, destination));

  ASSERT_OK(Drain(context.GetServers().GetServerOfDisk(replicas[1].disk_index).name));
  GetWorld().RunFor(1min);

  EXPECT_FALSE(context.GetChunks().FindReplica(chunk_id, replicas[1].disk_index));
  EXPECT_TRUE(term->GetTracker().GetMoves().empty());
  ExpectFullRedundancy();
}

TEST_F(DrainTest, CancellationRestoresTheFaultOfAFailedDiskButNotOfARemovedOne) {
  options_.disks_per_chunkserver = 3;
  StartCluster(1);
  ServerNode& node = cluster_->GetNode("chunkserver0-0");
  const std::string removed_disk = node.GetName() + ":" + node.disk_directories.back();
  ASSERT_OK(Drain("rack0"));
  GetWorld().RunFor(30s);
  CutPower({&node});
  node.disks.pop_back();
  node.disk_directories.pop_back();
  node.disks.front()->GetConditions().error_probability = 1;
  StartNodes({&node});
  GetWorld().RunFor(30s);
  ASSERT_EQ(FetchStatus().faulty_disks(), 0);

  CancelDrain("rack0");
  const proto::ClusterStatus status = FetchStatus();
  ASSERT_EQ(status.faults_size(), 1);
  EXPECT_EQ(status.faults(0).disk_path(), node.disk_directories.front());

  CancelDrain(removed_disk);
  EXPECT_EQ(FetchStatus().faulty_disks(), 2);
}

TEST_F(DrainTest, CancellationCoversAReplacedDiskThatReturns) {
  options_.disks_per_chunkserver = 1;
  StartCluster(1);
  ServerNode& node = cluster_->GetNode("chunkserver0-0");
  SimulatedDisk& disk = *node.disks.front();
  CutPower({&node});
  const SimulatedDisk::Image original_image = disk.SaveImage();
  disk.Wipe();
  StartNodes({&node});
  GetWorld().RunFor(30s);
  ASSERT_OK(Drain(node.GetName()));
  CancelDrain(node.GetName());

  CutPower({&node});
  disk.RestoreImage(original_image);
  StartNodes({&node});
  GetWorld().RunFor(30s);

  proto::GetClusterStatusRequest request;
  request.set_include_servers(true);
  ASSERT_OK_AND_ASSIGN(const auto status, client_.RunTask(client_.core->GetClusterStatus(request)));
  ASSERT_GT(status.servers_size(), 0);
  for (const auto& server : status.servers()) {
    for (const auto& entry : server.disks()) EXPECT_FALSE(entry.is_draining()) << server.name();
  }
}

}  // namespace
}  // namespace rackfs
