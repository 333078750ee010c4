// A server quorum confirms the state of masters that have started or have been restored.

#include <gmock/gmock.h>

#include "master/control/cluster_controller.h"
#include "protocol/master_methods.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

using testing::HasSubstr;

constexpr Duration kFailoverBound = 15s;

class HistoryConfirmationTest : public RestoreTest {
 protected:
  absl::Status CreateDirectory(const std::string& path) {
    return GetStatus(client_.RunTask(client_.core->CreateDirectory(path)));
  }

  void ExpectChangeWithinFailoverBound(const std::string& path) {
    const TimePoint start_time = GetWorld().GetTime();
    EXPECT_OK(CreateDirectory(path));
    EXPECT_LT(GetWorld().GetTime() - start_time, kFailoverBound);
    RecordProperty("seconds", absl::StrCat(ToSeconds(GetWorld().GetTime() - start_time)));
  }

  // Uses a new client, because the old one may know a later state.
  void ExpectMastersAreUnconfirmed() {
    client_ = cluster_->StartClient("new-client");
    EXPECT_THAT(CreateDirectory("/lost").ToString(), HasSubstr("too few chunkservers"));
    EXPECT_TRUE(FetchStatus().is_awaiting_server_quorum());
  }

  Nodes SelectRack(size_t rack) { return SelectNodes(absl::StrFormat("chunkserver%d-", rack)); }

  Nodes SelectServersOutsideRack(size_t rack) {
    Nodes servers = SelectNodes();
    for (ServerNode* server : SelectRack(rack)) std::erase(servers, server);
    return servers;
  }

  void SaveMasterDisks() {
    for (const ServerNode* master : SelectNodes("master")) {
      images_.push_back(master->disks.front()->SaveImage());
    }
  }

  // Stops all nodes, and starts `servers` and the masters with their saved disks.
  void RollBackMasters(const Nodes& servers) {
    CutPower(SelectNodes(""));
    const Nodes masters = SelectNodes("master");
    for (size_t index = 0; index < masters.size(); ++index) {
      masters[index]->disks.front()->RestoreImage(images_[index]);
    }
    StartNodes(servers);
    StartNodes(masters);
    GetWorld().RunFor(5s);
  }

  std::vector<SimulatedDisk::Image> images_;
};

TEST_F(HistoryConfirmationTest, MasterThatWasCutOffDoesNotConfirmOldDisks) {
  StartCluster(1);
  GetWorld().RunFor(5s);
  SaveMasterDisks();
  const Nodes masters = SelectNodes("master");
  CutPower(SelectRack(0));
  masters[0]->process->Pause();
  GetWorld().GetNetwork().IsolateHost(masters[0]->GetName());
  ASSERT_OK(CreateDirectory("/acknowledged"));
  GetWorld().RunFor(3s);
  CutPower(SelectServersOutsideRack(0));
  for (size_t index = 1; index < masters.size(); ++index) {
    CutPower({masters[index]});
    masters[index]->disks.front()->RestoreImage(images_[index]);
  }

  GetWorld().GetNetwork().HealPartitions();
  masters[0]->process->Resume();
  StartNodes(SelectRack(0));
  StartNodes(Nodes(masters.begin() + 1, masters.end()));
  GetWorld().RunFor(10s);

  ExpectMastersAreUnconfirmed();
}

TEST_F(HistoryConfirmationTest, AnyOneRackRevealsTheRollbackOfARename) {
  StartCluster(1);
  GetWorld().RunFor(1min);
  SaveMasterDisks();
  ASSERT_OK(client_.RunTask(client_.core->Rename("/data/file", "/data/renamed")));
  GetWorld().RunFor(2s);

  for (size_t rack = 0; rack < options_.rack_count; ++rack) {
    RollBackMasters(SelectRack(rack));
    EXPECT_NE(FetchStatus().freeze_reason(), "") << "rack=" << rack;
  }
}

TEST_F(HistoryConfirmationTest, RollbackToLevel3IsDetectedAfterTheTimeOfACheckpoint) {
  options_.master.paxos.snapshot_log_bytes = 4 * kKiB;
  options_.master.control.initial_feature_level = kFeatureLevel3;
  StartCluster(1);
  SaveMasterDisks();
  ASSERT_OK(CreateDirectory("/acknowledged"));
  GetWorld().RunFor(2s);
  const Nodes masters = SelectNodes("master");
  options_.master.control.initial_feature_level = kMaxFeatureLevel;
  cluster_->SetMasterSettings(options_.master);

  RollBackMasters({});
  // Each term adds an entry, so the log grows beyond the index of the stamps.
  for (int count = 0; count < 40; ++count) {
    CutPower(masters);
    StartNodes(masters);
    GetWorld().RunFor(5s);
  }
  StartNodes(SelectNodes());
  GetWorld().RunFor(5s);

  EXPECT_NE(FetchStatus().freeze_reason(), "");
}

TEST_F(HistoryConfirmationTest, ServerThatMissedItsRemovalConfirmsNothingAfterTheDeadTimeout) {
  StartCluster(1);
  ServerNode* server = SelectNodes().back();
  ASSERT_OK(Drain(server->GetName()));
  GetWorld().RunFor(30s);
  CutPower({server});
  SaveMasterDisks();
  ASSERT_OK(Administer(
      [&](auto& request) { request.mutable_remove_server()->set_name(server->GetName()); }));
  ASSERT_OK(WriteFile("/acknowledged"));
  GetWorld().RunFor(5s);

  RollBackMasters({server});
  GetWorld().RunFor(2 * options_.master.control.dead_timeout);

  ExpectMastersAreUnconfirmed();
  StartNodes(SelectNodes());
  WaitUntilFrozen();
}

TEST_F(HistoryConfirmationTest, RollbackToBeforeTheFirstRegistrationIsDetected) {
  cluster_.emplace(1, options_);
  log_.emplace(GetWorld().GetEvents(), spdlog::level::critical);
  client_ = cluster_->StartClient("client");
  CutPower(SelectNodes());
  GetWorld().RunFor(5s);
  SaveMasterDisks();
  StartNodes(SelectNodes());
  ASSERT_OK(WriteText("/acknowledged", "text"));

  RollBackMasters({});

  ExpectMastersAreUnconfirmed();
  StartNodes(SelectNodes());
  WaitUntilFrozen();
}

TEST_F(HistoryConfirmationTest, EmptyGroupDoesNotServeAsANewCluster) {
  StartCluster(1);
  CutPower(SelectNodes(""));
  for (const ServerNode* master : SelectNodes("master")) master->disks.front()->Wipe();

  StartNodes(SelectNodes("master"));

  ExpectMastersAreUnconfirmed();
  StartNodes(SelectNodes());
  EXPECT_FALSE(CreateDirectory("/lost").ok());
  EXPECT_THAT(FetchStatus().freeze_reason(), HasSubstr("server_history_id"));
}

TEST_F(HistoryConfirmationTest, SupersededMastersServeNothingBesideARackThatMissedTheRecovery) {
  StartCluster(1);
  CutPower(SelectRack(0));
  SaveMasterDisks();
  RecoverFrom(*SelectNodes("master").front());
  ASSERT_OK(AcceptRestore());

  RollBackMasters(SelectRack(0));

  ExpectMastersAreUnconfirmed();
  StartNodes(SelectNodes());
  EXPECT_THAT(CreateDirectory("/lost").ToString(), HasSubstr("superseded"));
}

TEST_F(HistoryConfirmationTest, ClusterReturnsAfterAPowerCutWithoutARackAndAnotherServer) {
  StartCluster(1);
  Nodes servers = SelectServersOutsideRack(0);
  servers.pop_back();
  Nodes masters = SelectNodes("master");
  masters.erase(masters.begin());
  CutPower(SelectNodes(""));

  StartNodes(servers);
  StartNodes(masters);

  ExpectChangeWithinFailoverBound("/directory");
  EXPECT_OK(WriteText("/new", "text"));
}

TEST_F(HistoryConfirmationTest, MastersRestartWithoutTheDrainedHalfOfTheRacks) {
  options_.rack_count = 6;
  options_.master.control.dead_timeout = 1h;
  StartCluster(1);
  for (size_t rack = 3; rack < options_.rack_count; ++rack) {
    const std::string target = absl::StrCat("rack", rack);
    for (int count = 0; Drain(target).value().remaining_replicas() > 0; ++count) {
      ASSERT_LT(count, 100) << target;
      GetWorld().RunFor(1s);
    }
    CutPower(SelectRack(rack));
  }
  CutPower(SelectNodes("master"));

  StartNodes(SelectNodes("master"));

  ExpectChangeWithinFailoverBound("/directory");
}

TEST_F(HistoryConfirmationTest, RestartsOfEveryLeaderNeedNoServerQuorum) {
  options_.master.control.dead_timeout = 1h;
  StartCluster(1);
  CutPower(SelectServersOutsideRack(0));
  for (ServerNode* master : SelectNodes("master")) {
    CutPower({master});
    StartNodes({master});
    GetWorld().RunFor(10s);
  }

  CutPower({cluster_->FindLeader()});

  ExpectChangeWithinFailoverBound("/directory");
}

TEST_F(HistoryConfirmationTest, UnconfirmedMastersRenewNoReadDelegation) {
  StartCluster(1);
  CutPower(SelectNodes(""));
  StartNodes(SelectNodes("master"));
  GetWorld().RunFor(10s);
  auto& rpc_client = client_.process->CreateComponent<RpcClient>(
      client_.process->GetRuntime(), cluster_->GetServerClientOptions());

  const auto response = client_.RunTask(
      rpc_client.Call(kDelegateMethod, SimulatedCluster::GetAddress(*cluster_->FindLeader()),
                      proto::DelegationRequest(), {.deadline = GetWorld().GetTime() + 5s}));

  EXPECT_THAT(response.status().ToString(), HasSubstr("too few chunkservers"));
}

TEST_F(HistoryConfirmationTest, OperatorConfirmsRestartedMastersWithoutAQuorum) {
  StartCluster(1);
  CutPower(SelectNodes(""));
  StartNodes(SelectRack(0));
  StartNodes(SelectNodes("master"));
  EXPECT_THAT(AcceptRestore().message(), HasSubstr("--without-quorum"));

  ASSERT_OK(AcceptWithoutQuorum());

  EXPECT_OK(CreateDirectory("/directory"));
  GetWorld().RunFor(1s);
  CutPower({cluster_->FindLeader()});
  ExpectChangeWithinFailoverBound("/after-failover");
}

TEST_F(HistoryConfirmationTest, AcceptanceOfARestoreNeedsAQuorumOrTheOption) {
  StartCluster(1);
  CreateBackup();
  CutPower(SelectServersOutsideRack(0));
  RestoreBackup();
  GetWorld().RunFor(2 * options_.master.control.dead_timeout);

  EXPECT_THAT(AcceptRestore().message(), HasSubstr("--without-quorum"));
  EXPECT_NE(FetchStatus().freeze_reason(), "");

  ASSERT_OK(AcceptWithoutQuorum());
  EXPECT_OK(CreateDirectory("/directory"));
}

TEST_F(HistoryConfirmationTest, SilenceDuringAFreezeDoesNotShrinkTheQuorumOfTheAcceptance) {
  options_.rack_count = 7;
  StartCluster(1);
  CreateBackup();
  RestoreBackup();
  for (size_t rack = 3; rack < options_.rack_count; ++rack) CutPower(SelectRack(rack));
  GetWorld().RunFor(3 * options_.master.control.dead_timeout);

  EXPECT_THAT(AcceptRestore().message(), HasSubstr("--without-quorum"));
  GetWorld().RunFor(3 * options_.master.control.dead_timeout);
  ExpectMastersAreUnconfirmed();

  ASSERT_OK(AcceptWithoutQuorum());
  EXPECT_OK(CreateDirectory("/directory"));
}

TEST_F(HistoryConfirmationTest, RestoredClusterRestartsWithoutARackAndWithAnUnwritableEmptyDisk) {
  options_.rack_count = 4;
  options_.chunkservers_per_rack = 1;
  StartCluster(1);
  CreateBackup();
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(10s);
  CutPower(SelectNodes(""));
  SimulatedDisk& disk = *SelectRack(0).front()->disks.front();
  disk.Wipe();
  StartNodes(SelectServersOutsideRack(3));
  GetWorld().RunFor(1s);
  disk.GetConditions().is_read_only = true;

  StartNodes(SelectNodes("master"));

  EXPECT_OK(CreateDirectory("/directory"));
}

TEST_F(HistoryConfirmationTest, AcceptedMastersChangeNothingUntilAQuorumHasStoredTheEpoch) {
  options_.master.control.dead_timeout = 1h;
  StartCluster(1);
  CreateBackup();
  RestoreBackup();
  CutPower(SelectServersOutsideRack(0));

  EXPECT_THAT(AcceptRestore().message(), HasSubstr("stored the new epoch"));
  ExpectMastersAreUnconfirmed();

  StartNodes(SelectNodes());
  EXPECT_OK(CreateDirectory("/directory"));
  EXPECT_EQ(cluster_->FindLeader()->master->GetController()->GetRestoreState(),
            RestoreState::kRestored);
}

TEST_F(HistoryConfirmationTest, MasterThatReceivesNoHeartbeatsIsNotAvailable) {
  StartCluster(1);
  Nodes followers = SelectNodes("master");
  std::erase(followers, cluster_->FindLeader());
  const auto count_available_masters = [&] {
    const proto::ClusterStatus status = FetchStatus();
    return std::ranges::count_if(status.masters(), &proto::ClusterStatus::Master::is_recovered);
  };
  GetWorld().RunFor(5s);
  ASSERT_EQ(count_available_masters(), std::ssize(followers) + 1);
  CutPower({followers[0]});
  for (const ServerNode* server : SelectNodes()) {
    GetWorld().GetNetwork().PartitionOneWay(server->GetName(), followers[0]->GetName());
  }

  StartNodes({followers[0]});
  GetWorld().RunFor(30s);

  EXPECT_EQ(count_available_masters(), std::ssize(followers));
}

TEST_F(HistoryConfirmationTest, StateBeforeTheLastBackupIsAcceptedOnlyWithTheOption) {
  StartCluster(1);
  CreateBackup("older");
  ASSERT_OK(WriteText("/later", "text"));
  CreateBackup("later");
  CutPower(SelectNodes());
  StartNodes(SelectNodes());

  RestoreBackup("older");
  EXPECT_THAT(AcceptRestore().message(), HasSubstr("--discard-later-backup"));

  RestoreBackup("later");
  ASSERT_OK(AcceptRestore());
  EXPECT_EQ(ReadText("/later"), "text");
}

TEST_F(HistoryConfirmationTest, LastBackupNeedsNoOptionIfItWasTakenDuringAnAcceptedFreeze) {
  StartCluster(1);
  CreateBackup("first");
  RestoreBackup("first");
  CreateBackup("last");
  ASSERT_OK(AcceptRestore());

  RestoreBackup("last");

  EXPECT_OK(AcceptRestore());
}

TEST_F(HistoryConfirmationTest, RestartsOfSingleMastersNeitherPostponeNorShortenADeletion) {
  options_.master.control.deletion_delay = 2min;
  StartCluster(1);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {.purge = true})));
  const auto restart_masters = [&] {
    for (ServerNode* master : SelectNodes("master")) {
      CutPower({master});
      StartNodes({master});
      GetWorld().RunFor(10s);
    }
  };

  restart_masters();
  restart_masters();
  EXPECT_FALSE(ListReplicas(SelectNodes()).empty());
  restart_masters();
  restart_masters();
  EXPECT_TRUE(ListReplicas(SelectNodes()).empty());
}

}  // namespace
}  // namespace rackfs
