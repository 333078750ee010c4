#include "simulation/harness/simulated_cluster.h"

#include "common/testing.h"
#include "simulation/harness/invariant_checker.h"
#include "simulation/harness/simulation_log.h"

namespace rackfs {
namespace {

class SimulatedClusterTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(client_.RunTask(
        client_.core->WriteFile({.path = "/data/file", .create_parents = true}, content_)));
  }

  void ExpectFileIsIntact() {
    ASSERT_OK_AND_ASSIGN(const Buffer bytes, client_.RunTask(client_.core->ReadFile("/data/file")));
    EXPECT_TRUE(bytes.GetView() == content_.GetView());
  }

  // Returns the replicas of the file's first chunk.
  std::vector<ReplicaInfo> LocateFirstChunk() {
    return client_.RunTask(client_.core->LocateFile("/data/file"))->extents.front().replicas;
  }

  void LoseRack(const std::string& rack) {
    for (ServerNode* node : cluster_.GetNodesInRack(rack)) {
      node->host->CutPower();
      faults_.lost_servers.insert(node->GetName());
    }
  }

  // Flips a bit at `offset` of every replica file on the disk of `replica`.
  void DamageReplicas(const ReplicaInfo& replica, uint64_t offset) {
    SimulatedDisk& disk = *world_.GetHost(replica.server_name).FindDisk(replica.disk_path);
    for (const std::string& path : disk.ListFiles()) {
      if (path.starts_with("replicas/")) ASSERT_OK(disk.FlipBit(path, offset));
    }
  }

  SimulatedCluster cluster_{1, {}};
  SimulatedWorld& world_ = cluster_.GetWorld();
  ScopedSimulationLog log_{world_.GetEvents(), spdlog::level::critical};
  FaultRecord faults_;
  InvariantChecker checker_{cluster_, faults_};
  ClientNode client_ = cluster_.StartClient("client");
  Buffer content_ = Buffer::CopyFrom(world_.GetRandom().GetBytes(5 * kMiB + 1));
};

TEST_F(SimulatedClusterTest, AcknowledgedFileIsSyncedInThreeRacksAndReadable) {
  EXPECT_OK(checker_.CheckFullRedundancy());
  ExpectFileIsIntact();
}

TEST_F(SimulatedClusterTest, ServiceReturnsWithinThreeSecondsOfLeaderPowerCut) {
  cluster_.FindLeader()->host->CutPower();
  const TimePoint start_time = world_.GetTime();
  EXPECT_OK(client_.RunTask(client_.core->CreateDirectory("/data/directory")));
  EXPECT_LT(ToSeconds(world_.GetTime() - start_time), 3);
}

TEST_F(SimulatedClusterTest, RepairsLostRack) {
  LoseRack(LocateFirstChunk().front().rack);
  EXPECT_FALSE(checker_.CheckFullRedundancy().ok());
  ExpectFileIsIntact();
  world_.RunFor(20s);
  EXPECT_OK(checker_.CheckFullRedundancy());
}

TEST_F(SimulatedClusterTest, SurvivesClusterPowerCutWithLostRackAndWipedRack) {
  const std::vector<ReplicaInfo> replicas = LocateFirstChunk();
  for (ServerNode& node : cluster_.GetNodes()) node.host->CutPower();
  LoseRack(replicas[0].rack);
  for (ServerNode& node : cluster_.GetNodes()) {
    if (node.host->GetRack() == replicas[1].rack) node.disks.front()->Wipe();
    if (node.host->GetRack() != replicas[0].rack) cluster_.StartNode(node);
  }
  ExpectFileIsIntact();
  world_.RunFor(1min);
  EXPECT_OK(checker_.CheckFullRedundancy());
}

TEST_F(SimulatedClusterTest, ScrubMergesThreeReplicasDamagedInDifferentBlocks) {
  uint64_t offset = 0;
  for (const ReplicaInfo& replica : LocateFirstChunk()) DamageReplicas(replica, offset += 200'000);
  EXPECT_FALSE(checker_.CheckFullRedundancy().ok());
  world_.RunFor(1min);
  EXPECT_OK(checker_.CheckFullRedundancy());
  ExpectFileIsIntact();
}

TEST_F(SimulatedClusterTest, ReadOfBlockDamagedInAllReplicasIsDataLoss) {
  for (const ReplicaInfo& replica : LocateFirstChunk()) DamageReplicas(replica, 100'000);
  EXPECT_EQ(client_.RunTask(client_.core->ReadFile("/data/file")).status().code(),
            absl::StatusCode::kDataLoss);
}

}  // namespace
}  // namespace rackfs
