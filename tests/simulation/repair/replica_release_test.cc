// Unlisted replicas, which a deletion, a drain or the removal of a server would give up.
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

class ReplicaReleaseTest : public ControlTest {
 protected:
  // Leaves `absent_` stopped, with a replica that has been replaced and is no longer listed.
  void ReplaceOneReplica() {
    options_.rack_count = 7;
    options_.chunkservers_per_rack = 1;
    options_.master.control.dead_replica_retention = 5s;
    options_.master.control.scrub_period = 10'000h;
    StartCluster(1);
    absent_ = SelectRunningHolders().front();
    CutPower({absent_});
    GetWorld().RunFor(1min);
    ASSERT_EQ(SelectRunningHolders().size(), 3);
  }

  Nodes SelectRunningHolders() {
    Nodes nodes = SelectNodes();
    std::erase_if(
        nodes, [](ServerNode* node) { return !node->IsRunning() || ListReplicas({node}).empty(); });
    return nodes;
  }

  void DamageReplica(ServerNode& node) {
    const std::string replica = *ListReplicas({&node}).begin();
    ASSERT_OK(node.disks.front()->FlipBit(replica.substr(replica.find(':') + 1), kMiB / 2));
  }

  void SetRepairRate(double rate) {
    ASSERT_OK(Administer(
        [&](auto& request) { request.mutable_update_background_policy()->set_repair_rate(rate); }));
  }

  absl::Status RemoveServer(const ServerNode& node) {
    return Administer(
        [&](auto& request) { request.mutable_remove_server()->set_name(node.GetName()); });
  }

  ServerNode* absent_ = nullptr;
};

TEST_F(ReplicaReleaseTest, ReturningReplicaRepairsUndetectedDamageOfAllListedOnes) {
  ReplaceOneReplica();
  for (ServerNode* node : SelectRunningHolders()) DamageReplica(*node);

  StartNodes({absent_});
  GetWorld().RunFor(2min);

  ExpectFullRedundancy();
  EXPECT_EQ(SelectRunningHolders().size(), 3);
}

TEST_F(ReplicaReleaseTest, ReturningReplicaIsDeletedIfTheListedOnesAreIntact) {
  ReplaceOneReplica();

  StartNodes({absent_});
  GetWorld().RunFor(1min);

  EXPECT_TRUE(ListReplicas({absent_}).empty());
}

TEST_F(ReplicaReleaseTest, DrainedServerIsRemovedJustAfterAFailover) {
  options_.master.control.deletion_delay = 15min;
  StartCluster(1);
  const ServerNode& node = *SelectRunningHolders().front();
  ASSERT_OK(Drain(node.GetName()));
  GetWorld().RunFor(10s);
  ASSERT_EQ(Drain(node.GetName()).value().remaining_replicas(), 0);

  // The restart makes the new leader verify the other replicas again.
  CutPower(SelectNodes(node.GetName()));
  StartNodes(SelectNodes(node.GetName()));
  GetWorld().RunFor(5s);
  cluster_->FindLeader()->process->Kill();
  EXPECT_OK(RemoveServer(node));
}

TEST_F(ReplicaReleaseTest, DrainAndRemovalWaitForAnUnlistedLastReplica) {
  ReplaceOneReplica();
  SetRepairRate(0);
  CutPower(SelectRunningHolders());
  GetWorld().RunFor(1min);
  StartNodes({absent_});
  GetWorld().RunFor(10s);

  EXPECT_EQ(Drain(absent_->GetName()).value().remaining_replicas(), 1);
  EXPECT_TRUE(absl::IsFailedPrecondition(RemoveServer(*absent_)));

  SetRepairRate(1);
  GetWorld().RunFor(1min);
  EXPECT_EQ(Drain(absent_->GetName()).value().remaining_replicas(), 0);
  CutPower({absent_});
  EXPECT_OK(RemoveServer(*absent_));
  ExpectFullRedundancy();
}

TEST_F(ReplicaReleaseTest, FailedCopiesOfALostChunkDoNotBlockTheDrainOfTheirDestinations) {
  options_.master.control.deletion_delay = 1h;
  ReplaceOneReplica();
  const Nodes holders = SelectRunningHolders();
  for (ServerNode* node : holders) {
    const std::string replica = *ListReplicas({node}).begin();
    ASSERT_OK(node->disks.front()->TruncateFile(replica.substr(replica.find(':') + 1), 0));
  }
  client_.RunTask(client_.core->ReadFile("/data/file")).IgnoreError();
  GetWorld().RunFor(2min);

  for (const ServerNode* node : SelectNodes()) {
    if (node == absent_ || std::ranges::count(holders, node) > 0) continue;
    EXPECT_EQ(Drain(node->GetName()).value().remaining_replicas(), 0);
    EXPECT_OK(RemoveServer(*node));
  }
}

TEST_F(ReplicaReleaseTest, DrainWaitsForTheVerificationOfTheListedReplicas) {
  options_.master.control.deletion_delay = 1h;
  ReplaceOneReplica();
  for (ServerNode* node : SelectRunningHolders()) DamageReplica(*node);
  StartNodes({absent_});
  GetWorld().RunFor(10s);

  for (int poll_count = 0; Drain(absent_->GetName()).value().remaining_replicas() > 0;) {
    ASSERT_LT(++poll_count, 120);
    GetWorld().RunFor(1s);
  }
  CutPower({absent_});

  ExpectFullRedundancy();
}

}  // namespace
}  // namespace rackfs
