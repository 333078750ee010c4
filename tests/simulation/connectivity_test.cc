// Leaders with a partial connectivity, and servers that keep failing and returning.

#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

class ConnectivityTest : public ControlTest {
 protected:
  void BlockRoutes(const Nodes& sources, const Nodes& destinations) {
    for (const ServerNode* source : sources) {
      for (const ServerNode* destination : destinations) {
        GetWorld().GetNetwork().PartitionOneWay(source->GetName(), destination->GetName());
      }
    }
  }

  // Returns whether `leader` keeps leading for `duration`.
  bool KeepsLeading(const ServerNode* leader, Duration duration) {
    return !GetWorld().RunUntil([&] { return cluster_->FindLeader() != leader; }, duration);
  }

  // Returns the status at the end of an outage of `nodes`, after which they run for `uptime`.
  proto::ClusterStatus RunOutage(const Nodes& nodes, Duration downtime, Duration uptime) {
    CutPower(nodes);
    GetWorld().RunFor(downtime);
    proto::ClusterStatus status = FetchStatus();
    StartNodes(nodes);
    GetWorld().RunFor(uptime);
    return status;
  }
};

TEST_F(ConnectivityTest, LeaderHandsOverToTheOnlyMasterThatHearsTheChunkservers) {
  options_.master.control.dead_timeout = 5min;
  StartCluster(4);
  Nodes masters = SelectNodes("master");
  const ServerNode* successor = masters[masters[0] == cluster_->FindLeader() ? 1 : 0];
  std::erase(masters, successor);

  BlockRoutes(SelectNodes(), masters);
  GetWorld().RunFor(15s);

  EXPECT_TRUE(KeepsLeading(successor, 30s));
  EXPECT_OK(WriteFile("/data/second"));
}

TEST_F(ConnectivityTest, FirstLeaderHandsOverAlthoughNoChunkserverIsRegistered) {
  cluster_.emplace(1, options_);
  log_.emplace(GetWorld().GetEvents(), spdlog::level::critical);
  CutPower(SelectNodes());
  GetWorld().RunFor(10s);
  BlockRoutes(SelectNodes(), {cluster_->FindLeader()});
  StartNodes(SelectNodes());

  client_ = cluster_->StartClient("client");
  content_ = Buffer::CopyFrom("content");
  EXPECT_OK(WriteFile("/file"));
}

TEST_F(ConnectivityTest, RepairResumesWhenTheLeaderCannotCallTheChunkservers) {
  StartCluster(16);
  BlockRoutes({cluster_->FindLeader()}, SelectNodes());
  CutPower(SelectNodes("chunkserver0-"));

  EXPECT_TRUE(WaitForRepair(2));
  ExpectFullRedundancy();
}

TEST_F(ConnectivityTest, WritesResumeWhenNoClientReachesTheLeader) {
  StartCluster(1);
  GetWorld().GetNetwork().Partition({"client"}, {cluster_->FindLeader()->GetName()});
  EXPECT_OK(WriteFile("/data/second"));
}

TEST_F(ConnectivityTest, LeaderStaysUnlessAnotherMasterIsBetterConnected) {
  StartCluster(16);
  ServerNode* leader = cluster_->FindLeader();
  Nodes followers = SelectNodes("master");
  std::erase(followers, leader);

  BlockRoutes(SelectNodes("chunkserver0-"), {leader});
  BlockRoutes(followers, SelectNodes("chunkserver1-"));

  EXPECT_TRUE(KeepsLeading(leader, 2min));
}

TEST_F(ConnectivityTest, LeaderStaysWhileItsOnlyRequestWaitsForANewMaster) {
  // Ends before the client asks for relaying, which would also reach the leader.
  options_.master.control.handover.initial_cost = 500ms;
  StartCluster(1);
  const ServerNode* leader = cluster_->FindLeader();
  const Nodes masters = SelectNodes("master");
  const ServerNode& old_master = *masters[masters[0] == leader ? 1 : 0];
  ServerNode& new_master = cluster_->AddSuccessor(old_master);
  cluster_->StartNode(new_master);
  GetWorld().RunFor(1s);
  new_master.disks.front()->GetConditions().error_probability = 1;
  // A client without a session sends no keep-alives.
  client_.process->Kill();
  client_ = cluster_->StartClient("operator", 30s);

  bool has_kept_leading = true;
  const auto watch_leader = [&]() -> Task<> {
    while (true) {
      has_kept_leading &= cluster_->FindLeader() == leader;
      co_await client_.process->GetRuntime().Sleep(100ms);
    }
  };
  client_.process->GetRuntime().Spawn(watch_leader());

  const TimePoint start_time = GetWorld().GetTime();
  const absl::Status status = Administer([&](auto& request) {
    request.mutable_replace_master()->set_old_name(old_master.GetName());
    request.mutable_replace_master()->set_new_name(new_master.GetName());
    request.mutable_replace_master()->set_new_address(SimulatedCluster::GetAddress(new_master));
    request.mutable_replace_master()->set_new_rack(old_master.host->GetRack());
  });

  ASSERT_GE(GetWorld().GetTime() - start_time, 30s) << status;
  EXPECT_TRUE(has_kept_leading);
}

TEST_F(ConnectivityTest, FlappingRackIsRepairedAndStaysRepaired) {
  options_.master.control.dead_timeout = 30s;
  StartCluster(16);
  const Nodes nodes = cluster_->GetNodesInRack(cluster_->FindLeader()->host->GetRack());
  for (int cycle = 0; cycle < 2; ++cycle) {
    EXPECT_GT(RunOutage(nodes, 24s, 2s).chunks().under_replicated(), 0);
  }
  EXPECT_EQ(RunOutage(nodes, 24s, 2s).chunks().under_replicated(), 0);

  CutPower(nodes);
  ExpectFullRedundancy();
}

TEST_F(ConnectivityTest, RackThatIsUpMostOfTheTimeIsNotDeclaredDead) {
  StartCluster(1);
  for (int cycle = 0; cycle < 8; ++cycle) {
    EXPECT_EQ(RunOutage(SelectNodes("chunkserver0-"), 8s, 10s).chunkservers().dead(), 0);
  }
}

TEST_F(ConnectivityTest, OneLongOutageDoesNotShortenTheNextDeadTimeout) {
  StartCluster(1);
  EXPECT_EQ(RunOutage(SelectNodes("chunkserver0-"), 1min, 2s).chunkservers().dead(), 2);
  EXPECT_EQ(RunOutage(SelectNodes("chunkserver0-"), 8s, 2s).chunkservers().dead(), 0);
}

}  // namespace
}  // namespace rackfs
