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

class InterruptedMoveTest : public DrainTest {
 protected:
  // Returns during the copy of a move of the only chunk, whose source is not `other_disk_`.
  void StartMove() {
    options_.rack_count = 4;
    options_.chunkservers_per_rack = 1;
    options_.disks_per_chunkserver = 1;
    options_.bandwidth.host_bandwidth = 1'250'000;
    StartCluster(1);
    chunk_id_ =
        client_.RunTask(client_.core->LocateFile("/data/file")).value().extents.front().chunk_id;
    const LeaderContext& context = GetTerm()->GetContext();
    const ReplicaList replicas = context.GetChunks().GetReplicas(chunk_id_);
    other_disk_ = replicas[1].disk_index;
    DiskIndex destination = 0;
    while (context.GetChunks().FindReplica(chunk_id_, destination)) ++destination;
    GetTerm()->GetTracker().RequestMove(chunk_id_, {replicas[0].disk_index, destination});
    GetWorld().RunFor(1s);
    ASSERT_TRUE(context.GetState().IsRepairRunning(chunk_id_, destination));
  }

  std::shared_ptr<LeaderTerm> GetTerm() {
    return cluster_->FindLeader()->master->GetController()->GetTerm().value();
  }

  std::string GetOtherServerName() {
    return GetTerm()->GetContext().GetServers().GetServerOfDisk(other_disk_).name;
  }

  ChunkId chunk_id_ = 0;
  DiskIndex other_disk_ = 0;
};

TEST_F(InterruptedMoveTest, MoveEndsAfterItsTrimHasRemovedADrainedReplicaInsteadOfItsSource) {
  ASSERT_NO_FATAL_FAILURE(StartMove());

  ASSERT_OK(Drain(GetOtherServerName()));
  GetWorld().RunFor(1min);

  EXPECT_FALSE(GetTerm()->GetContext().GetChunks().FindReplica(chunk_id_, other_disk_));
  EXPECT_TRUE(GetTerm()->GetTracker().GetMoves().empty());
  ExpectFullRedundancy();
}

TEST_F(InterruptedMoveTest, MoveEndsIfItsCopyHasReplacedADeadReplica) {
  options_.master.control.dead_timeout = 3s;
  ASSERT_NO_FATAL_FAILURE(StartMove());

  CutPower({&cluster_->GetNode(GetOtherServerName())});
  GetWorld().RunFor(1min);

  EXPECT_TRUE(GetTerm()->GetTracker().GetMoves().empty());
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
