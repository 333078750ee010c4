// Repair and scrubbing under faults that repeat, each of which is too short to matter alone.
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

class RepeatedFaultTest : public ControlTest {
 protected:
  void RunOutages(const Nodes& nodes, int outage_count, Duration downtime, Duration uptime) {
    for (int index = 0; index < outage_count; ++index) {
      CutPower(nodes);
      GetWorld().RunFor(downtime);
      StartNodes(nodes);
      GetWorld().RunFor(uptime);
    }
  }

  void ExpectFullRedundancyWithout(const Nodes& nodes) {
    CutPower(nodes);
    ExpectFullRedundancy();
  }
};

TEST_F(RepeatedFaultTest, ServersInACrashLoopAreDrained) {
  StartCluster(8);
  const Nodes nodes = SelectNodes("chunkserver0-");
  ASSERT_FALSE(ListReplicas(nodes).empty());
  RunOutages(nodes, 30, 2s, 500ms);
  ExpectFullRedundancyWithout(nodes);
}

TEST_F(RepeatedFaultTest, CrashLoopIsRepairedBesideRestartsOfMasters) {
  StartCluster(8);
  const Nodes servers = SelectNodes("chunkserver0-");
  const Nodes masters = SelectNodes("master");
  ASSERT_FALSE(ListReplicas(servers).empty());
  for (size_t index = 0; index < 60; ++index) {
    CutPower(servers);
    CutPower({masters[index % masters.size()]});
    StartNodes({masters[index % masters.size()]});
    GetWorld().RunFor(2s);
    StartNodes(servers);
    GetWorld().RunFor(500ms);
  }
  ExpectFullRedundancyWithout(servers);
}

TEST_F(RepeatedFaultTest, ServerThatIsDrainedAsUnreliableIsAFault) {
  StartCluster(8);
  RunOutages(SelectNodes("chunkserver0-0"), 8, 8s, 10s);
  const proto::ClusterStatus status = FetchStatus();
  ASSERT_EQ(status.faults_size(), 1);
  EXPECT_EQ(status.faults(0).server(), "chunkserver0-0");
  EXPECT_EQ(status.faults(0).state(), "unhealthy");
  EXPECT_TRUE(WaitForStatus([](const auto& later) { return later.faults().empty(); }, 10min));
}

TEST_F(RepeatedFaultTest, ServerInACrashLoopIsAFaultBetweenItsCrashes) {
  options_.master.control.dead_timeout = 5min;
  StartCluster(8);
  RunOutages(SelectNodes("chunkserver0-0"), 2, 1s, 5s);
  EXPECT_EQ(FetchStatus().faults_size(), 0);

  RunOutages(SelectNodes("chunkserver0-0"), 1, 1s, 5s);

  const proto::ClusterStatus status = FetchStatus();
  ASSERT_EQ(status.faults_size(), 1);
  EXPECT_EQ(status.faults(0).server(), "chunkserver0-0");
  EXPECT_EQ(status.faults(0).state(), "restarting");
  EXPECT_TRUE(WaitForStatus([](const auto& later) { return later.faults().empty(); }, 5min));
}

TEST_F(RepeatedFaultTest, RackThatIsUpMostOfTheTimeIsDrained) {
  StartCluster(8);
  const Nodes nodes = SelectNodes("chunkserver0-");
  RunOutages(nodes, 8, 8s, 10s);
  ExpectFullRedundancyWithout(nodes);
}

TEST_F(RepeatedFaultTest, RareOutagesCauseNoCopy) {
  StartCluster(8);
  ASSERT_TRUE(WaitForStatus(
      [](const auto& status) { return status.parity().bytes_with_parity() == 8 * kMiB; }, 10min));
  // The encoder then deletes its temporary replica.
  GetWorld().RunFor(10s);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  RunOutages(SelectNodes("chunkserver0-"), 6, 8s, 80s);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

TEST_F(RepeatedFaultTest, OutagesDuringMaintenanceCauseNoCopy) {
  StartCluster(8);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  ASSERT_OK(Administer([](auto& request) {
    request.mutable_maintenance()->set_target("rack0");
    request.mutable_maintenance()->set_duration_ms(90'000);
  }));
  RunOutages(SelectNodes("chunkserver0-"), 8, 8s, 2s);
  GetWorld().RunFor(1min);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

TEST_F(RepeatedFaultTest, OutagesDuringMaintenanceDoNotShortenTheNextDeadTimeout) {
  StartCluster(8);
  const auto set_maintenance = [&](uint64_t duration_ms) {
    return Administer([&](auto& request) {
      request.mutable_maintenance()->set_target("rack0");
      request.mutable_maintenance()->set_duration_ms(duration_ms);
    });
  };
  ASSERT_OK(set_maintenance(600'000));
  RunOutages(SelectNodes("chunkserver0-"), 3, 20s, 1s);
  ASSERT_OK(set_maintenance(0));

  CutPower(SelectNodes("chunkserver0-"));
  GetWorld().RunFor(6s);

  EXPECT_EQ(FetchStatus().chunkservers().dead(), 0);
}

TEST_F(RepeatedFaultTest, OutagesOfAllServersCauseNoCopyAndStopNoWrite) {
  StartCluster(8);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  RunOutages(SelectNodes(), 30, 2s, 500ms);
  GetWorld().RunFor(10s);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
  EXPECT_EQ(FetchStatus().writable_racks(), options_.rack_count);
}

TEST_F(RepeatedFaultTest, UnevenRecoveryFromOutagesOfAllServersCausesNoCopy) {
  StartCluster(8);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  RunOutages(SelectNodes(), 30, 2s, 500ms);
  GetWorld().RunFor(20s);
  RunOutages(SelectNodes("chunkserver0-"), 1, 2s, 3min);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

TEST_F(RepeatedFaultTest, UnreliableThirdRackStaysWritable) {
  options_.rack_count = 3;
  options_.master_count = 3;
  StartCluster(1);
  RunOutages(SelectNodes("chunkserver0-"), 30, 2s, 500ms);
  GetWorld().RunFor(5s);
  EXPECT_EQ(FetchStatus().writable_racks(), 3);
}

TEST_F(RepeatedFaultTest, RestartOfEachMasterDoesNotRestartTheDeadTimeout) {
  options_.master.control.dead_timeout = 2min;
  StartCluster(1);
  CutPower(SelectNodes("chunkserver0-"));
  GetWorld().RunFor(30s);
  for (ServerNode* master : SelectNodes("master")) RunOutages({master}, 1, 100ms, 15s);

  EXPECT_EQ(FetchStatus().chunkservers().dead(), 0);
  EXPECT_TRUE(
      WaitForStatus([](const auto& status) { return status.chunkservers().dead() == 2; }, 20s));
}

TEST_F(RepeatedFaultTest, ScrubbingAdvancesDuringShortTermsOfLeadership) {
  options_.master_count = 1;
  options_.master.control.scrub_period = ControlSettings().scrub_period;
  options_.master.control.scrub_min_rate = kMiB / 8;
  options_.bandwidth.disk_bandwidth = 5'000'000;
  StartCluster(64);
  const auto get_pass_start = [&] {
    const ClusterState& state = cluster_->FindLeader()->master->GetState()->GetClusterState();
    return state.GetServers().GetDisk(0).scrub.pass_start_unix_ms;
  };
  const int64_t initial_pass_start = get_pass_start();

  RunOutages(SelectNodes("master"), 30, 100ms, 15s);

  EXPECT_GT(get_pass_start(), initial_pass_start);
}

TEST_F(RepeatedFaultTest, ServerWithTheMaximumOfDisksIsLive) {
  options_.rack_count = 3;
  options_.master_count = 1;
  options_.chunkservers_per_rack = 1;
  options_.disks_per_chunkserver = 1000;
  cluster_.emplace(1, options_);
  log_.emplace(GetWorld().GetEvents(), spdlog::level::critical);
  client_ = cluster_->StartClient("client");
  GetWorld().RunFor(5s);
  EXPECT_EQ(FetchStatus().chunkservers().live(), 3);
}

}  // namespace
}  // namespace rackfs
