// Restores whose order differs from that of their hosts' clocks, and the masters that they give up.

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "master/control/cluster_controller.h"
#include "protocol/master_methods.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

using testing::HasSubstr;

constexpr uint64_t kDaySeconds = 24 * 60 * 60;

class RestoreOrderTest : public RestoreTest {
 protected:
  uint64_t GetRestoreEpoch() { return cluster_->FindLeader()->master->GetLog()->GetRestoreEpoch(); }

  uint64_t GetFutureEpoch() const {
    return client_.process->GetRuntime().GetUnixTimeMs() / 1000 + kDaySeconds;
  }

  // Returns the epoch, which is at least a day ahead of the clocks.
  uint64_t AcceptRestoreInTheFuture() {
    RestoreBackup("backup", GetFutureEpoch());
    EXPECT_OK(AcceptRestore());
    GetWorld().RunFor(5s);
    return GetRestoreEpoch();
  }

  // Returns the `min_restore_epoch` for which an immediate restore gets `epoch`.
  uint64_t GetMinEpochForResult(uint64_t epoch) {
    GetWorld().RunFor(1ms * (1100 - client_.process->GetRuntime().GetUnixTimeMs() % 1000));
    return epoch - client_.process->GetRuntime().GetUnixTimeMs() / 1000 % (7 * kDaySeconds);
  }

  void RestartMasters() {
    CutPower(SelectNodes("master"));
    StartNodes(SelectNodes("master"));
  }

  absl::Status RemoveServer(const std::string& name) {
    return Administer([&](auto& request) { request.mutable_remove_server()->set_name(name); });
  }

  size_t CountTrashEntries() {
    return client_.RunTask(client_.core->ListTrash("/")).value().entries.size();
  }

  std::vector<SimulatedDisk::Image> SaveImages() {
    std::vector<SimulatedDisk::Image> images;
    for (const ServerNode* master : SelectNodes("master")) {
      images.push_back(master->disks.front()->SaveImage());
    }
    return images;
  }

  // Restarts the last `count` masters with their `images`.
  void RestartFromImages(const std::vector<SimulatedDisk::Image>& images, size_t count) {
    const Nodes masters = SelectNodes("master");
    for (size_t index = masters.size() - count; index < masters.size(); ++index) {
      CutPower({masters[index]});
      masters[index]->disks.front()->RestoreImage(images[index]);
    }
    StartNodes(masters);
    GetWorld().RunFor(5s);
  }

  void WipeServers(const Nodes& servers) {
    CutPower(servers);
    for (const ServerNode* server : servers) {
      for (const auto& disk : server->disks) disk->Wipe();
    }
  }

  // Returns a stopped chunkserver whose name is not registered.
  ServerNode* RemoveLastServer() {
    ServerNode* server = SelectNodes().back();
    EXPECT_OK(Drain(server->GetName()));
    GetWorld().RunFor(30s);
    EXPECT_OK(RemoveServer(server->GetName()));
    CutPower({server});
    return server;
  }

  // Stops all nodes, and starts `server` with the disk of the first chunkserver.
  void RestartFirstServerAs(ServerNode* server) {
    CutPower(SelectNodes(""));
    server->disks.front()->RestoreImage(SelectNodes().front()->disks.front()->SaveImage());
    StartNodes({server});
  }

  // Starts a cluster, and returns as soon as the leader has registered a chunkserver.
  void RunUntilFirstRegistration() {
    cluster_.emplace(1, options_);
    log_.emplace(GetWorld().GetEvents(), spdlog::level::critical);
    client_ = cluster_->StartClient("client");
    CutPower(SelectNodes());
    StartNodes({SelectNodes().front()});
    ASSERT_TRUE(GetWorld().RunUntil(
        [&] {
          const ServerNode* leader = cluster_->FindLeader();
          return leader != nullptr &&
                 leader->master->GetState()->GetClusterState().GetServers().GetServerCount() > 0;
        },
        1min));
  }

  // Rolls the masters back, and starts the stopped `server` before the other chunkservers.
  void ExpectRollbackIsNotConfirmedBy(ServerNode& server) {
    GetWorld().RunFor(5s);
    const auto old_images = SaveImages();
    Nodes other_servers = SelectNodes();
    std::erase(other_servers, &server);
    StartNodes(other_servers);
    ASSERT_OK(WriteText("/new", "text"));
    GetWorld().RunFor(5s);
    CutPower(SelectNodes(""));
    StartNodes({&server});

    RestartFromImages(old_images, old_images.size());
    EXPECT_THAT(ReadText("/new"), HasSubstr("too few chunkservers have confirmed"));
    RestartMasters();
    EXPECT_FALSE(client_.RunTask(client_.core->CreateDirectory("/lost")).ok());

    StartNodes(SelectNodes());
    WaitUntilFrozen();
  }
};

TEST_F(RestoreOrderTest, AcceptanceNeedsAnEpochAboveThatOfTheGivenUpMasters) {
  StartCluster(1);
  CreateBackup();
  const uint64_t epoch = AcceptRestoreInTheFuture();
  const auto given_up_images = SaveImages();
  for (const bool is_same_epoch : {false, true}) {
    RestoreBackup("backup", is_same_epoch ? GetMinEpochForResult(epoch) : 0);
    ASSERT_EQ(GetRestoreEpoch() == epoch, is_same_epoch);
    EXPECT_THAT(AcceptRestore().message(),
                HasSubstr(absl::StrFormat("--min-restore-epoch %d", epoch + 1)));
  }
  RestoreBackup("backup", epoch + 1);
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(5s);

  RestartFromImages(given_up_images, 1);
  EXPECT_OK(WriteText("/new", "text"));
  EXPECT_EQ(ReadText("/new"), "text");

  RestartFromImages(given_up_images, given_up_images.size());
  EXPECT_THAT(ReadText("/data/file").substr(0, 200), HasSubstr("superseded by a restore"));
  EXPECT_THAT(AcceptRestore().message(), HasSubstr("superseded by a restore"));
}

TEST_F(RestoreOrderTest, RestoresOfABackupWithAFutureEpochGetDifferentEpochs) {
  StartCluster(1);
  CreateBackup();
  const uint64_t epoch = AcceptRestoreInTheFuture();
  CreateBackup("later");
  RestoreBackup("later");
  const uint64_t first_epoch = GetRestoreEpoch();
  RestoreBackup("later");

  EXPECT_GT(std::min(first_epoch, GetRestoreEpoch()), epoch);
  EXPECT_NE(GetRestoreEpoch(), first_epoch);
}

TEST_F(RestoreOrderTest, TrashOutlastsARestartAfterARestoreWithAFutureEpoch) {
  options_.master.trash_lifetime = 1min;
  StartCluster(1);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file")));
  CreateBackup();
  GetWorld().RunFor(2min);
  AcceptRestoreInTheFuture();
  CreateBackup("later");
  RestartMasters();
  GetWorld().RunFor(30s);
  EXPECT_EQ(CountTrashEntries(), 1);
}

TEST_F(RestoreOrderTest, RestoresWithTheSameMinEpochGetDifferentEpochs) {
  StartCluster(1);
  CreateBackup();
  const uint64_t min_epoch = GetFutureEpoch();
  RestoreBackup("backup", min_epoch);
  const uint64_t first_epoch = GetRestoreEpoch();
  RestoreBackup("backup", min_epoch);

  EXPECT_GE(std::min(first_epoch, GetRestoreEpoch()), min_epoch);
  EXPECT_NE(GetRestoreEpoch(), first_epoch);
}

TEST_F(RestoreOrderTest, RestoresWithTheSameNearMinEpochGetIncreasingEpochs) {
  StartCluster(1);
  CreateBackup();
  const uint64_t min_epoch = GetFutureEpoch() - kDaySeconds + 50;
  RestoreBackup("backup", min_epoch);
  const uint64_t first_epoch = GetRestoreEpoch();
  RestoreBackup("backup", min_epoch);

  EXPECT_GE(first_epoch, min_epoch);
  EXPECT_GT(GetRestoreEpoch(), first_epoch);
}

TEST_F(RestoreOrderTest, RestoresWithTheSameMinEpochKeepTheirOrderAcrossAFullHour) {
  StartCluster(1);
  CreateBackup();
  const uint64_t min_epoch = GetFutureEpoch();
  RestoreBackup("backup", min_epoch);
  const uint64_t first_epoch = GetRestoreEpoch();
  for (ServerNode* master : SelectNodes("master")) master->host->ShiftWallClock(1h - 15s);
  RestoreBackup("backup", min_epoch);

  EXPECT_GT(GetRestoreEpoch(), first_epoch);
}

TEST_F(RestoreOrderTest, BackupAtLevel2EndsTheProtectionAfterARestoreWithAFutureEpoch) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartCluster(1);
  GetWorld().RunFor(1min);
  CreateBackup();
  ASSERT_OK(WriteText("/later", "later"));
  const FileLayout layout = client_.RunTask(client_.core->LocateFile("/later")).value();
  const std::string server_name = layout.extents.front().replicas.front().server_name;
  AcceptRestoreInTheFuture();
  ASSERT_OK(Drain(server_name));
  RestartMasters();
  GetWorld().RunFor(30s);
  EXPECT_THAT(Drain(server_name).value().wait_cause(),
              HasSubstr("a backup from before the restore"));

  CreateBackup("new");

  EXPECT_EQ(Drain(server_name).value().remaining_replicas(), 0);
  EXPECT_OK(RemoveServer(server_name));
}

TEST_F(RestoreOrderTest, RemovedServerDoesNotConfirmMastersWithOldDisks) {
  StartCluster(1);
  Nodes chunkservers = SelectNodes();
  const std::string removed_name = chunkservers.back()->GetName();
  chunkservers.pop_back();
  ASSERT_OK(Drain(removed_name));
  GetWorld().RunFor(30s);
  ASSERT_OK(RemoveServer(removed_name));
  GetWorld().RunFor(5s);
  const auto old_images = SaveImages();
  // A running server would receive the stamp of the write, and freeze the cluster.
  CutPower({SelectNodes().back()});
  ASSERT_OK(WriteText("/new", "text"));
  GetWorld().RunFor(5s);

  CutPower(chunkservers);
  StartNodes({SelectNodes().back()});
  RestartFromImages(old_images, old_images.size());

  EXPECT_THAT(ReadText("/new"), HasSubstr("too few chunkservers have confirmed"));
}

TEST_F(RestoreOrderTest, RemovedServerDoesNotConfirmAMasterThatAppliesTheRemovalLate) {
  StartCluster(1);
  Nodes chunkservers = SelectNodes();
  const std::string removed_name = chunkservers.back()->GetName();
  chunkservers.pop_back();
  ASSERT_OK(Drain(removed_name));
  GetWorld().RunFor(30s);
  Nodes masters = SelectNodes("master");
  ServerNode* follower = masters[masters.front() == cluster_->FindLeader() ? 1 : 0];
  std::erase(masters, follower);
  CutPower({follower});
  ASSERT_OK(RemoveServer(removed_name));
  CutPower(chunkservers);
  CutPower(masters);

  StartNodes({follower});
  GetWorld().RunFor(10s);
  StartNodes(masters);
  GetWorld().RunFor(10s);

  EXPECT_FALSE(CheckAdmitsQueries(follower->master->GetController()->GetRestoreState()).ok());
}

TEST_F(RestoreOrderTest, RemovedServerFreezesMastersWhoseDisksPrecedeItsRemoval) {
  StartCluster(1);
  Nodes chunkservers = SelectNodes();
  const std::string removed_name = chunkservers.back()->GetName();
  chunkservers.pop_back();
  ASSERT_OK(Drain(removed_name));
  GetWorld().RunFor(30s);
  const auto old_images = SaveImages();
  ASSERT_OK(RemoveServer(removed_name));
  ASSERT_OK(WriteText("/new", "text"));
  GetWorld().RunFor(5s);

  CutPower(chunkservers);
  RestartFromImages(old_images, old_images.size());

  EXPECT_THAT(FetchStatus().freeze_reason(), HasSubstr("server=" + removed_name));
}

TEST_F(RestoreOrderTest, RestartedRemovedServerDoesNotConfirmMastersWithOldDisks) {
  StartCluster(1);

  ExpectRollbackIsNotConfirmedBy(*RemoveLastServer());
}

TEST_F(RestoreOrderTest, FormattedServerDoesNotConfirmMastersWithOldDisks) {
  StartCluster(1);
  ServerNode* formatted_server = SelectNodes().back();
  WipeServers({formatted_server});

  ExpectRollbackIsNotConfirmedBy(*formatted_server);
}

TEST_F(RestoreOrderTest, FormattedServerDoesNotConfirmMastersWithOldDisksAtLevel2) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartCluster(1);
  WipeServers({SelectNodes().back()});

  ExpectRollbackIsNotConfirmedBy(*SelectNodes().back());
}

TEST_F(RestoreOrderTest, FormattedServerDoesNotConfirmMastersWhoseDisksPrecedeAnyReconciliation) {
  RunUntilFirstRegistration();
  WipeServers({SelectNodes().front()});

  ExpectRollbackIsNotConfirmedBy(*SelectNodes().front());
}

TEST_F(RestoreOrderTest, FormattedServerDoesNotConfirmAFollowerThatAppliesTheReconciliationLate) {
  RunUntilFirstRegistration();
  CutPower(SelectNodes());
  GetWorld().RunFor(1s);
  // A record stores the commit index of the entries before it.
  RestartMasters();
  GetWorld().RunFor(5s);
  const auto old_images = SaveImages();
  StartNodes(SelectNodes());
  ASSERT_OK(WriteText("/new", "text"));
  CutPower(SelectNodes(""));
  WipeServers({SelectNodes().front()});
  ServerNode* follower = SelectNodes("master").back();
  follower->disks.front()->RestoreImage(old_images.back());
  StartNodes({SelectNodes().front(), follower});
  GetWorld().RunFor(10s);

  StartNodes(SelectNodes("master"));
  GetWorld().RunFor(10s);

  EXPECT_FALSE(CheckAdmitsQueries(follower->master->GetController()->GetRestoreState()).ok());
}

TEST_F(RestoreOrderTest, ServerWithoutAStampConfirmsMastersAfterAPowerCutOfANewCluster) {
  RunUntilFirstRegistration();
  CutPower(SelectNodes(""));

  StartNodes(SelectNodes(""));

  EXPECT_OK(WriteText("/new", "text"));
}

TEST_F(RestoreOrderTest, EveryUnconfirmedMasterNamesTheChunkserversInItsRefusalOfAMutation) {
  StartCluster(1);
  CutPower(SelectNodes());
  RestartMasters();
  GetWorld().RunFor(10s);
  auto& rpc_client = client_.process->CreateComponent<RpcClient>(
      client_.process->GetRuntime(), cluster_->GetServerClientOptions());

  for (const ServerNode* master : SelectNodes("master")) {
    const auto response = client_.RunTask(
        rpc_client.Call(kMutateMethod, SimulatedCluster::GetAddress(*master),
                        proto::MutationRequest(), {.deadline = GetWorld().GetTime() + 5s}));
    EXPECT_EQ(GetReason(response.status()), ErrorReason::kNotLeader);
    EXPECT_THAT(response.status().ToString(), HasSubstr("start the chunkservers"));
  }
}

TEST_F(RestoreOrderTest, AcceptanceConfirmsMastersAfterTheLossOfAllChunkserverDisks) {
  StartCluster(1);
  WipeServers(SelectNodes());
  RestartMasters();
  StartNodes(SelectNodes());
  GetWorld().RunFor(5s);
  EXPECT_THAT(ReadText("/new"), HasSubstr("accept-restore"));

  ASSERT_OK(AcceptRestore());

  EXPECT_OK(WriteText("/new", "text"));
}

TEST_F(RestoreOrderTest, UnconfirmedMastersRefuseAnAcceptanceUntilAServerReports) {
  StartCluster(1);
  WipeServers(SelectNodes());
  RestartMasters();

  EXPECT_THAT(AcceptRestore().ToString(), HasSubstr("start the chunkservers"));

  StartNodes(SelectNodes());
  ASSERT_OK(AcceptRestore());
  EXPECT_OK(WriteText("/new", "text"));
}

TEST_F(RestoreOrderTest, UnconfirmedLeaderLogsADeferredRegistrationOnce) {
  StartCluster(1);
  WipeServers(SelectNodes());
  RestartMasters();
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1000);
  spdlog::default_logger()->sinks() = {sink};
  spdlog::default_logger()->set_level(spdlog::level::warn);

  StartNodes({SelectNodes().front()});
  GetWorld().RunFor(10s);

  EXPECT_THAT(sink->last_formatted(),
              testing::Contains(HasSubstr("registration deferred")).Times(1));
}

TEST_F(RestoreOrderTest, FormattedServerDoesNotConfirmAMasterThatAppliesTheMigrationLate) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartCluster(1);
  const Nodes masters = SelectNodes("master");
  ServerNode* follower = masters[masters.front() == cluster_->FindLeader() ? 1 : 0];
  const SimulatedDisk::Image level_2_image = follower->disks.front()->SaveImage();
  ASSERT_OK(Administer([](auto& request) {
    request.mutable_raise_feature_level()->set_feature_level(kFeatureLevel4);
  }));
  ServerNode* formatted_server = SelectNodes().back();
  CutPower(SelectNodes(""));
  WipeServers({formatted_server});
  follower->disks.front()->RestoreImage(level_2_image);
  StartNodes({formatted_server, follower});
  GetWorld().RunFor(10s);

  StartNodes(masters);
  GetWorld().RunFor(10s);

  ASSERT_EQ(follower->master->GetState()->GetClusterState().GetFeatureLevel(), kFeatureLevel4);
  EXPECT_FALSE(CheckAdmitsQueries(follower->master->GetController()->GetRestoreState()).ok());
}

TEST_F(RestoreOrderTest, RenamedServerConfirmsStartingMasters) {
  options_.master.control.dead_timeout = 5min;
  StartCluster(1);
  ServerNode* renamed_server = RemoveLastServer();
  RestartFirstServerAs(renamed_server);
  // These complete the quorum, but have no stamp.
  Nodes other_servers = SelectNodes();
  other_servers.erase(other_servers.begin());
  std::erase(other_servers, renamed_server);
  WipeServers(other_servers);
  StartNodes(other_servers);

  StartNodes(SelectNodes("master"));
  GetWorld().RunFor(10s);

  for (const ServerNode* master : SelectNodes("master")) {
    EXPECT_OK(CheckAdmitsQueries(master->master->GetController()->GetRestoreState()));
  }
  EXPECT_OK(client_.RunTask(client_.core->CreateDirectory("/new")));
}

TEST_F(RestoreOrderTest, RenamedServerOfALaterRestoreDoesNotConfirmSupersededMasters) {
  options_.master.control.dead_timeout = 5min;
  StartCluster(1);
  ServerNode* renamed_server = RemoveLastServer();
  CreateBackup();
  const auto old_images = SaveImages();
  AcceptRestoreInTheFuture();
  RestartFirstServerAs(renamed_server);

  RestartFromImages(old_images, old_images.size());
  const ClusterController& controller = *SelectNodes("master").front()->master->GetController();
  EXPECT_THAT(CheckAdmitsQueries(controller.GetRestoreState()).ToString(), HasSubstr("superseded"));

  CutPower({renamed_server});
  GetWorld().RunFor(30s);
  EXPECT_FALSE(CheckAdmitsQueries(controller.GetRestoreState()).ok());
}

TEST_F(RestoreOrderTest, SupersededMastersStartNoBackup) {
  StartCluster(1);
  CreateBackup();
  const auto given_up_images = SaveImages();
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(5s);
  RestartFromImages(given_up_images, given_up_images.size());

  EXPECT_THAT(CreateMasterBackup(*cluster_, "given-up").message(),
              HasSubstr("superseded by a restore"));
}

}  // namespace
}  // namespace rackfs
