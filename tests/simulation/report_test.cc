// What the leader reports about faults, drains and repair.

#include <gmock/gmock.h>

#include "master/control/cluster_controller.h"
#include "protocol/cluster_status.h"
#include "simulation/harness/report_checker.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

using testing::HasSubstr;

class ReportTest : public RestoreTest {
 protected:
  absl::Status SetRepairRate(double rate) {
    return Administer(
        [&](auto& request) { request.mutable_update_background_policy()->set_repair_rate(rate); });
  }

  // Returns the servers of the first chunk of the file.
  Nodes FindReplicaServers() {
    const FileLayout layout = client_.RunTask(client_.core->LocateFile("/data/file")).value();
    Nodes nodes;
    for (const ReplicaInfo& replica : layout.extents.front().replicas) {
      nodes.push_back(&cluster_->GetNode(replica.server_name));
    }
    return nodes;
  }
};

TEST_F(ReportTest, ChunkBehindBlockedPortsIsUnavailableAlsoAfterARestart) {
  options_.master.control.dead_timeout = 10min;
  StartCluster(1);
  const Nodes holders = FindReplicaServers();
  const auto set_blocked = [&](bool is_blocked) {
    for (const ServerNode* node : holders)
      node->host->GetInterface().has_blocked_ports = is_blocked;
  };
  const auto expect_unavailable_count = [&](uint64_t count) {
    EXPECT_TRUE(WaitForStatus(
        [&](const auto& status) {
          return status.chunks().unavailable() == count &&
                 status.chunkservers().suspect() == count * holders.size();
        },
        4min));
    // A follower can answer the lookup.
    GetWorld().RunFor(1s);
    const FileCheck check = client_.RunTask(client_.core->CheckFile("/data/file", {})).value();
    EXPECT_EQ(check.unavailable_ranges.size(), count);
  };

  set_blocked(true);
  expect_unavailable_count(1);

  CutPower(holders);
  StartNodes(holders);
  GetWorld().RunFor(5s);
  expect_unavailable_count(1);

  set_blocked(false);
  expect_unavailable_count(0);
}

TEST_F(ReportTest, ChunkIsUnavailableAfterARestartAtAnotherBlockedAddress) {
  options_.master.control.dead_timeout = 10min;
  StartCluster(1);
  const Nodes holders = FindReplicaServers();
  const auto wait_for_unavailable_count = [&](uint64_t count) {
    return WaitForStatus([&](const auto& status) {
      return status.chunks().unavailable() == count &&
             status.chunkservers().suspect() == count * holders.size();
    });
  };
  CutPower(holders);
  for (ServerNode* node : holders) {
    node->port = "7001";
    node->host->GetInterface().has_blocked_ports = true;
  }
  StartNodes(holders);
  GetWorld().RunFor(5s);

  EXPECT_TRUE(wait_for_unavailable_count(1));

  for (ServerNode* node : holders) node->host->GetInterface().has_blocked_ports = false;
  EXPECT_TRUE(wait_for_unavailable_count(0));
}

TEST_F(ReportTest, ChunkOfDeadServersIsLostOnlyOnceTheyReturnWithoutTheirDisks) {
  StartCluster(1);
  const Nodes holders = FindReplicaServers();
  const auto check_file = [&] {
    return client_.RunTask(client_.core->CheckFile("/data/file", {})).value();
  };
  CutPower(holders);
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunkservers().dead() == 3; }));
  GetWorld().RunFor(1s);

  EXPECT_EQ(FetchStatus().chunks().unavailable(), 1);
  EXPECT_EQ(FetchStatus().chunks().lost(), 0);
  EXPECT_EQ(check_file().unavailable_ranges.size(), 1);
  EXPECT_TRUE(check_file().lost_ranges.empty());

  for (const ServerNode* holder : holders) holder->disks.front()->Wipe();
  StartNodes(holders);
  GetWorld().RunFor(5s);

  EXPECT_EQ(FetchStatus().chunks().lost(), 1);
  EXPECT_TRUE(check_file().unavailable_ranges.empty());
  EXPECT_EQ(check_file().lost_ranges.size(), 1);
}

TEST_F(ReportTest, ChunksOfSuspectServersAreUnavailableAndTheCheckerRejectsABetterStatus) {
  options_.master.control.dead_timeout = 5min;
  StartCluster(8);
  ReportChecker checker(*cluster_);
  EXPECT_OK(checker.CheckLeader());
  CutPower(SelectNodes());
  GetWorld().RunFor(7s);

  proto::ClusterStatus status = FetchStatus();
  EXPECT_EQ(status.chunks().unavailable(), 8);
  EXPECT_EQ(status.chunks().lost(), 0);
  EXPECT_EQ(status.faults_size(), 10);
  EXPECT_EQ(status.available_file_bytes(), 0);
  EXPECT_OK(checker.CheckLeader());

  status.mutable_chunks()->clear_unavailable();
  status.mutable_chunks()->set_max_missing_racks(2);
  const ClusterState& state = cluster_->FindLeader()->master->GetState()->GetClusterState();
  EXPECT_THAT(checker.CheckStatus(status, state).ToString(), HasSubstr("better than the disks"));
}

TEST_F(ReportTest, FrozenClusterReportsRunningServersAsLiveAndAssuresNoChunk) {
  StartCluster(8);
  CreateBackup();
  ASSERT_OK(WriteFile("/data/newer"));
  GetWorld().RunFor(15s);
  RestoreBackup();
  GetWorld().RunFor(10s);

  const proto::ClusterStatus status = FetchStatus();
  EXPECT_EQ(status.chunkservers().live(), 10);
  EXPECT_EQ(status.faults_size(), 0);
  EXPECT_EQ(status.chunks().unavailable(), 0);
  EXPECT_EQ(CountAssuredRacks(status.chunks()), 0);

  CutPower(SelectNodes());
  GetWorld().RunFor(7s);
  EXPECT_EQ(FetchStatus().chunks().unavailable(), 8);
}

TEST_F(ReportTest, ChunksOfReconcilingDisksAreNeitherUnavailableNorAssured) {
  StartCluster(8);
  CreateBackup();
  RestoreBackup();
  // Prolongs the reconciliation, which stores the new stamp.
  for (ServerNode* node : SelectNodes()) node->disks.front()->GetConditions().sync_latency = 1s;
  ASSERT_OK(AcceptWithoutQuorum());
  GetWorld().RunFor(300ms);

  const proto::ClusterStatus status = FetchStatus();
  EXPECT_EQ(status.chunks().unavailable(), 0);
  EXPECT_EQ(status.chunks().under_replicated(), 8);
  EXPECT_EQ(CountAssuredRacks(status.chunks()), 0);
  EXPECT_TRUE(WaitForRepair(0));
}

TEST_F(ReportTest, ChunksOfServersThatAwaitTheirRegistrationAreNotUnavailable) {
  options_.master.control.dead_timeout = 5min;
  StartCluster(8);
  CutPower(SelectNodes());
  // A registration takes several round trips.
  for (ServerNode* node : SelectNodes()) node->host->GetInterface().extra_latency = 300ms;
  StartNodes(SelectNodes());

  for (const uint32_t rack_count : {0, 3}) {
    EXPECT_TRUE(WaitForStatus([&](const auto& status) {
      EXPECT_EQ(status.chunks().unavailable(), 0);
      return CountAssuredRacks(status.chunks()) == rack_count;
    }));
  }
}

TEST_F(ReportTest, ChunkOnFailedDisksThatCanBeReadIsNotLost) {
  options_.chunkserver.stall_timeout = 1s;
  StartCluster(1);
  ASSERT_OK(SetRepairRate(0));
  for (ServerNode* node : FindReplicaServers()) {
    node->disks.front()->GetConditions().is_read_only = true;
  }
  GetWorld().RunFor(1min);
  EXPECT_EQ(FetchStatus().chunks().unavailable(), 1);
  EXPECT_EQ(FetchStatus().chunks().lost(), 0);

  ASSERT_OK(SetRepairRate(1));
  EXPECT_TRUE(WaitForRepair(0));
}

TEST_F(ReportTest, ObservationAgeRevealsAStoppedServerThatStillCountsAsLive) {
  StartCluster(1);
  EXPECT_LT(FetchStatus().observation_age_ms(), 1000);
  CutPower(SelectNodes("chunkserver0-0"));
  GetWorld().RunFor(2s);

  const proto::ClusterStatus status = FetchStatus();
  EXPECT_EQ(status.chunkservers().suspect(), 0);
  EXPECT_GE(status.observation_age_ms(), 2000);
}

TEST_F(ReportTest, FailedReplacementOfADiskIsOneFault) {
  options_.disks_per_chunkserver = 2;
  StartCluster(1);
  ServerNode* const node = SelectNodes().front();
  CutPower({node});
  node->disks.back()->Wipe();
  StartNodes({node});
  GetWorld().RunFor(30s);
  CutPower({node});
  node->disks.pop_back();
  node->disk_directories.pop_back();
  StartNodes({node});
  GetWorld().RunFor(30s);

  EXPECT_EQ(FetchStatus().faulty_disks(), 1);
}

TEST_F(ReportTest, ServerListCanExceedTheMessageLimit) {
  constexpr int kServerCount = 30;
  constexpr int kDisksPerServer = 100;
  StartCluster(1);
  const ServerNode& leader = *cluster_->FindLeader();
  auto& log = const_cast<ReplicatedLog&>(*leader.master->GetLog());
  for (int server_index = 0; server_index < kServerCount; ++server_index) {
    proto::Command command;
    proto::RegisterServer& server = *command.mutable_cluster()->mutable_register_server();
    server.set_name(absl::StrFormat("server%d", server_index));
    server.set_rack("rack0");
    for (int disk_index = 0; disk_index < kDisksPerServer; ++disk_index) {
      proto::RegisterServer::Disk& disk = *server.add_disks();
      disk.set_disk_id(1 + (server_index * kDisksPerServer) + disk_index);
      disk.set_path(absl::StrFormat("/%03000d", disk_index));
    }
    ASSERT_OK(GetWorld().RunTask(
        *leader.process, log.Propose(command.SerializeAsString(), GetWorld().GetTime() + 10s),
        1min));
  }

  proto::GetClusterStatusRequest request;
  request.set_include_servers(true);
  ASSERT_OK_AND_ASSIGN(const proto::ClusterStatus status,
                       client_.RunTask(client_.core->GetClusterStatus(request)));

  ASSERT_EQ(status.servers_size(), kServerCount + SelectNodes().size());
  for (int index = 1; index < status.servers_size(); ++index) {
    EXPECT_LT(status.servers(index - 1).name(), status.servers(index).name());
  }
}

TEST_F(ReportTest, RepairOfOneRackNeverLooksLikeTheLossOfTwo) {
  StartCluster(32);
  CutPower(SelectNodes("chunkserver0-"));
  const ClusterController& controller = *cluster_->FindLeader()->master->GetController();
  EXPECT_FALSE(GetWorld().RunUntil(
      [&] {
        const std::optional<proto::ClusterStatus> status = controller.PeekStatus();
        return !status || CountAssuredRacks(status->chunks()) < 2 || status->repair().is_held();
      },
      15s));
  ExpectFullRedundancy();
}

TEST_F(ReportTest, RepairEstimateAllowsForTheThrottle) {
  options_.bandwidth.host_bandwidth = 20'000'000;
  StartCluster(128);
  ASSERT_OK(SetRepairRate(0.05));
  CutPower(SelectNodes("chunkserver0-"));
  GetWorld().RunFor(options_.master.control.dead_timeout + 2s);
  const auto estimated_seconds = static_cast<double>(FetchStatus().repair().estimated_seconds());
  const TimePoint start_time = GetWorld().GetTime();

  ASSERT_TRUE(WaitForRepair(2));

  EXPECT_NEAR(estimated_seconds / ToSeconds(GetWorld().GetTime() - start_time), 1, 0.35);
}

TEST_F(ReportTest, BlockedDrainNamesItsCause) {
  StartCluster(1);
  const Nodes servers = FindReplicaServers();
  const auto get_cause = [&] { return Drain(servers[0]->GetName()).value().wait_cause(); };
  ASSERT_OK(SetRepairRate(0));
  CutPower(servers);
  GetWorld().RunFor(1min);
  EXPECT_THAT(get_cause(), HasSubstr("no good replica"));

  StartNodes({servers[0], servers[1]});
  GetWorld().RunFor(1min);
  EXPECT_THAT(get_cause(), HasSubstr("repair is paused"));
}

TEST_F(ReportTest, DrainNamesTheServerInMaintenanceThatItWaitsFor) {
  StartCluster(1);
  const Nodes servers = FindReplicaServers();
  ASSERT_OK(Administer([&](auto& request) {
    request.mutable_maintenance()->set_target(servers[1]->GetName());
    request.mutable_maintenance()->set_duration_ms(60'000);
  }));
  CutPower({servers[1]});
  GetWorld().RunFor(5s);
  ASSERT_OK(Drain(servers[0]->GetName()).status());
  GetWorld().RunFor(5s);

  EXPECT_THAT(Drain(servers[0]->GetName()).value().wait_cause(), HasSubstr(servers[1]->GetName()));
  EXPECT_THAT(FetchStatus().racks(), testing::Contains(testing::Property(
                                         &proto::ClusterStatus::Rack::servers_in_maintenance, 1)));
}

// Each new boot could be a clone, until the leader has asked the registered address.
TEST_F(ReportTest, RestartLoopOfAnUncallableServerDoesNotKeepItLive) {
  StartCluster(1);
  const Nodes nodes = SelectNodes("chunkserver0-0");
  GetWorld().GetNetwork().PartitionOneWay(cluster_->FindLeader()->GetName(), "chunkserver0-0");
  for (int count = 0; count < 12; ++count) {
    CutPower(nodes);
    StartNodes(nodes);
    GetWorld().RunFor(700ms);
    if (count >= 4) EXPECT_EQ(FetchStatus().chunkservers().live(), 9) << count;
  }
}

}  // namespace
}  // namespace rackfs
