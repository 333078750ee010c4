// What backups and survivors still restore after other restores, and after compaction.
#include <gmock/gmock.h>

#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;

class RestoreDataTest : public RestoreTest {
 protected:
  void CreateDirectories(const std::string& prefix, int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_OK(
          client_.RunTask(client_.core->CreateDirectory(absl::StrFormat("%s%d", prefix, index))));
    }
  }

  void SetCompactionRate(double fraction) {
    ASSERT_OK(Administer([&](proto::AdministrationRequest& request) {
      request.mutable_update_background_policy()->set_rebalance_rate(fraction);
    }));
  }

  // Starts a cluster with a file "/log" that CompactLog() rewrites.
  void StartWithFragmentedLog(Duration compaction_interval = 1s) {
    options_.master.compaction_interval = compaction_interval;
    StartCluster(1);
    SetCompactionRate(0);
    ASSERT_OK(WriteText("/log", ""));
    ASSERT_OK(WriteText("/other_log", ""));
    for (int index = 0; index < 100; ++index) {
      const std::string record = absl::StrFormat("%d,", index);
      ASSERT_OK(AppendText("/log", record));
      ASSERT_OK(AppendText("/other_log", record));
      log_text_ += record;
    }
    GetWorld().RunFor(30s);
  }

  void CompactLog() {
    SetCompactionRate(1);
    GetWorld().RunFor(30s);
    ASSERT_EQ(client_.RunTask(client_.core->GetFileInfo("/log")).value().extent_count, 1);
  }

  // Returns a stopped master that has missed a compaction at level 2 and the migration. The
  // others have restarted from a snapshot since.
  ServerNode& MigrateAfterMissedCompaction() {
    options_.master_count = 5;
    options_.master.paxos.snapshot_log_bytes = 4 * kKiB;
    options_.master.control.initial_feature_level = kFeatureLevel2;
    StartWithFragmentedLog();
    ServerNode& follower = StopFollower();
    CompactLog();
    EXPECT_OK(Administer([](auto& request) {
      request.mutable_raise_feature_level()->set_feature_level(kFeatureLevel4);
    }));
    CreateDirectories("/directory", 300);
    Nodes masters = SelectNodes("master");
    std::erase(masters, &follower);
    CutPower(masters);
    StartNodes(masters);
    GetWorld().RunFor(2min);
    return follower;
  }

  // Accepts a backup that lacks a chunk, and returns a server with that chunk after its drain.
  std::string DrainServerOfLaterBackup() {
    StartCluster(1);
    GetWorld().RunFor(1min);
    CreateBackup("older");
    EXPECT_OK(WriteText("/later", "later"));
    const FileLayout layout = client_.RunTask(client_.core->LocateFile("/later")).value();
    std::string server_name = layout.extents.front().replicas.front().server_name;
    RestoreBackup("older");
    EXPECT_OK(AcceptRestore());
    EXPECT_OK(Drain(server_name));
    GetWorld().RunFor(30s);
    EXPECT_THAT(Drain(server_name).value().wait_cause(),
                HasSubstr("a backup from before the restore"));
    return server_name;
  }

  // Leaves the holds of the last good backup to an acceptance that follows a failed backup.
  void StartWithFailedBackup() {
    StartWithFragmentedLog();
    CreateBackup();
    CompactLog();
    ASSERT_OK(Administer([](auto& request) { request.mutable_start_backup(); }));
    GetWorld().RunFor(1s);
  }

  void RecoverAfterFailedBackup() {
    StartWithFailedBackup();
    RecoverFrom(*cluster_->FindLeader());
    ASSERT_OK(AcceptRestore());
    GetWorld().RunFor(30s);
  }

  // The chunk of "/first" is longer in the backup "latest", where it also holds "/second".
  void AcceptOlderOfTwoBackups() {
    StartCluster(1);
    ASSERT_OK(WriteText("/first", "first"));
    CreateBackup("older");
    ASSERT_OK(WriteText("/second", "second"));
    CreateBackup("latest");
    RestoreBackup("older");
    ASSERT_OK(AcceptOlderRestore());
  }

  void PurgeAcceptedFiles() {
    GetWorld().RunFor(30s);
    for (const char* path : {"/first", "/data/file"}) {
      ASSERT_OK(client_.RunTask(client_.core->Remove(path, {.purge = true})));
    }
    GetWorld().RunFor(1min);
  }

  // Stops the cluster, rolls all masters back to `images`, and accepts the resulting freeze.
  void RollBackMasters(const std::vector<SimulatedDisk::Image>& images) {
    // The seal tells the chunkservers a log index that the images lack.
    ASSERT_OK(WriteText("/lost", "lost"));
    GetWorld().RunFor(1min);
    CutPower(SelectNodes(""));
    RestoreMasterImages(images);
    StartNodes(SelectNodes(""));
    WaitUntilFrozen();
    ASSERT_OK(AcceptOlderRestore());
  }

  void RestoreMasterImages(const std::vector<SimulatedDisk::Image>& images) {
    const Nodes masters = SelectNodes("master");
    for (size_t index = 0; index < masters.size(); ++index) {
      masters[index]->disks.front()->RestoreImage(images[index]);
    }
  }

  std::vector<SimulatedDisk::Image> SaveMasterImages() {
    GetWorld().RunFor(1s);
    std::vector<SimulatedDisk::Image> images;
    for (ServerNode* master : SelectNodes("master")) {
      images.push_back(master->disks.front()->SaveImage());
    }
    return images;
  }

  // Leaves all nodes stopped. The masters have a pending restore that another one has superseded.
  void ReturnToAbandonedRestore() {
    StartCluster(1);
    CreateBackup();
    RestoreBackup();
    const std::vector<SimulatedDisk::Image> images = SaveMasterImages();
    RestoreBackup();
    ASSERT_OK(AcceptRestore());
    GetWorld().RunFor(5s);
    CutPower(SelectNodes(""));
    RestoreMasterImages(images);
  }

  ServerNode& FindFollower() {
    const Nodes masters = SelectNodes("master");
    return *masters[masters[0] == cluster_->FindLeader() ? 1 : 0];
  }

  ServerNode& StopFollower() {
    ServerNode& follower = FindFollower();
    CutPower({&follower});
    return follower;
  }

  std::string log_text_;
};

TEST_F(RestoreDataTest, BackupIsNotReplacedByAStateThatBeganBeforeIt) {
  StartCluster(1);
  ServerNode& survivor = StopFollower();
  CreateDirectories("/before", 20);
  CreateBackup();
  RecoverFrom(survivor);
  ASSERT_OK(AcceptOlderRestore());
  CreateDirectories("/after", 200);
  EXPECT_THAT(CreateMasterBackup(*cluster_, "backup").message(),
              HasSubstr("holds state that the masters lack"));
}

TEST_F(RestoreDataTest, BackupIsReplacedByTheStatesThatDescendFromIt) {
  StartCluster(1);
  CreateBackup("older");
  CreateBackup();
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  RecoverFrom(*cluster_->FindLeader());
  CreateBackup();
  ASSERT_OK(AcceptRestore());
  CreateBackup();
  CreateBackup("older");
}

TEST_F(RestoreDataTest, BackupFromBeforeARestoreAtAnOlderLevelIsKept) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartCluster(1);
  CreateBackup();
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  EXPECT_THAT(CreateMasterBackup(*cluster_, "backup").message(), HasSubstr("feature level 3"));
}

TEST_F(RestoreDataTest, RecoveryFromASurvivorDoesNotFinishAFailedBackup) {
  RecoverAfterFailedBackup();
  RestoreBackup();
  EXPECT_EQ(ReadText("/log"), log_text_);
}

TEST_F(RestoreDataTest, RecoveryAtLevel2KeepsTheReplicasOfTheLastGoodBackup) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  RecoverAfterFailedBackup();
  RestoreBackup();
  EXPECT_EQ(ReadText("/log"), log_text_);
}

TEST_F(RestoreDataTest, RaisingTheLevelKeepsTheReplicasOfTheLastGoodBackup) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  RecoverAfterFailedBackup();
  ASSERT_OK(Administer([](auto& request) {
    request.mutable_raise_feature_level()->set_feature_level(kFeatureLevel4);
  }));
  GetWorld().RunFor(30s);
  RestoreBackup();
  EXPECT_EQ(ReadText("/log"), log_text_);
}

TEST_F(RestoreDataTest, RollbackKeepsTheReplicasOfTheLastGoodBackup) {
  StartWithFailedBackup();
  RollBackMasters(SaveMasterImages());
  GetWorld().RunFor(30s);
  RestoreBackup();
  EXPECT_EQ(ReadText("/log"), log_text_);
}

TEST_F(RestoreDataTest, DeadServerWithReplicasOfTheLastGoodBackupIsDrainedOnlyAfterANewBackup) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  RecoverAfterFailedBackup();
  Nodes holders = SelectNodes();
  std::erase_if(holders, [&](ServerNode* node) { return ListReplicas({node}).size() < 2; });
  CutPower({holders.front()});
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(Drain(holders.front()->GetName()));
    GetWorld().RunFor(1min);
  }
  EXPECT_THAT(Drain(holders.front()->GetName()).value().wait_cause(),
              HasSubstr("take a new backup"));

  CreateBackup("new");
  EXPECT_EQ(Drain(holders.front()->GetName()).value().wait_cause(), "");
}

TEST_F(RestoreDataTest, FreedChunksOfAReplacedDiskDoNotBlockADrainAtLevel2) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  RecoverAfterFailedBackup();
  Nodes holders = SelectNodes();
  std::erase_if(holders, [&](ServerNode* node) { return ListReplicas({node}).size() < 2; });
  ServerNode* holder = holders.front();
  CutPower({holder});
  holder->disks.front()->Wipe();
  StartNodes({holder});
  GetWorld().RunFor(30s);

  ASSERT_OK(Drain(holder->GetName()));
  GetWorld().RunFor(1min);

  EXPECT_EQ(Drain(holder->GetName()).value().wait_cause(), "");
}

TEST_F(RestoreDataTest, NewBackupAtLevel2FreesTheReplicasThatARecoveryKept) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  RecoverAfterFailedBackup();
  const size_t replica_count = ListReplicas(SelectNodes()).size();
  CreateBackup("new");
  GetWorld().RunFor(30s);
  EXPECT_LT(ListReplicas(SelectNodes()).size(), replica_count);
}

TEST_F(RestoreDataTest, MigrationKeepsTheSourcesOfACompactionThatAMasterHasMissed) {
  ServerNode& survivor = MigrateAfterMissedCompaction();
  RecoverFrom(survivor);
  EXPECT_EQ(ReadText("/log"), log_text_);
}

TEST_F(RestoreDataTest, MigrationFreesTheSourcesOfACompactionOnceEveryMasterHasIt) {
  ServerNode& follower = MigrateAfterMissedCompaction();
  const size_t replica_count = ListReplicas(SelectNodes()).size();
  StartNodes({&follower});
  GetWorld().RunFor(1min);
  EXPECT_LT(ListReplicas(SelectNodes()).size(), replica_count);
}

TEST_F(RestoreDataTest, DrainAfterAMigrationWaitsForAMasterThatMissedACompaction) {
  ServerNode& follower = MigrateAfterMissedCompaction();
  const ClusterState& state = cluster_->FindLeader()->master->GetState()->GetClusterState();
  std::string server_name;
  for (DiskIndex disk = 0; disk < state.GetServers().GetDiskCount(); ++disk) {
    if (!state.GetPendingDeletions(disk).empty()) {
      server_name = state.GetServers().GetServerOfDisk(disk).name;
    }
  }
  ASSERT_OK(Drain(server_name));
  GetWorld().RunFor(30s);
  EXPECT_THAT(Drain(server_name).value().wait_cause(), HasSubstr("a master that is behind"));

  StartNodes({&follower});
  GetWorld().RunFor(30s);
  EXPECT_EQ(Drain(server_name).value().remaining_replicas(), 0);
}

TEST_F(RestoreDataTest, RestoreOnAHostWithASlowClockCanBeAccepted) {
  StartCluster(1);
  CreateBackup();
  const auto shift_clocks = [&](Duration offset) {
    for (ServerNode* master : SelectNodes("master")) master->host->ShiftWallClock(offset);
  };
  shift_clocks(1h);
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(5s);
  const uint64_t restore_epoch = cluster_->FindLeader()->master->GetLog()->GetRestoreEpoch();
  shift_clocks(-1h);
  RestoreBackup();
  EXPECT_THAT(AcceptRestore().message(), HasSubstr("--min-restore-epoch"));
  RestoreBackup("backup", restore_epoch + 1);
  ASSERT_OK(AcceptRestore());
  EXPECT_OK(WriteText("/new", "text"));
  GetWorld().RunFor(5s);
  EXPECT_TRUE(ReadText("/data/file") == content_.GetView());
}

TEST_F(RestoreDataTest, AbandonedRestoreIsNotAccepted) {
  ReturnToAbandonedRestore();
  StartNodes(SelectNodes(""));
  WaitUntilFrozen();
  EXPECT_THAT(AcceptRestore().message(), HasSubstr("--min-restore-epoch"));
}

TEST_F(RestoreDataTest, AbandonedRestoreIsNotAcceptedWhileTheChunkserversStart) {
  ReturnToAbandonedRestore();
  StartNodes(SelectNodes("master"));
  WaitUntilFrozen();
  StartNodes(SelectNodes());
  EXPECT_THAT(AcceptRestore().message(), HasSubstr("--min-restore-epoch"));
}

TEST_F(RestoreDataTest, BackupFailsIfALaterOneHasFinishedMeanwhile) {
  StartCluster(1);
  ASSERT_OK(Administer([](auto& request) { request.mutable_start_backup(); }));
  const LogIndex log_index = cluster_->FindLeader()->master->GetLog()->GetAppliedIndex();
  CreateBackup();

  EXPECT_TRUE(absl::IsFailedPrecondition(Administer(
      [&](auto& request) { request.mutable_finish_backup()->set_log_index(log_index); })));
}

TEST_F(RestoreDataTest, BackupIsReplacedAfterARollbackToALaterState) {
  StartCluster(1);
  CreateBackup();
  RollBackMasters(SaveMasterImages());
  CreateBackup();
}

TEST_F(RestoreDataTest, BackupIsNotReplacedAfterARollbackToAnEarlierState) {
  StartCluster(1);
  CreateBackup();
  const std::vector<SimulatedDisk::Image> images = SaveMasterImages();
  CreateDirectories("/before", 1);
  CreateBackup();
  RollBackMasters(images);
  CreateDirectories("/after", 200);
  CreateBackup("other");
  EXPECT_THAT(CreateMasterBackup(*cluster_, "backup").message(), HasSubstr("precedes a rollback"));
}

TEST_F(RestoreDataTest, RestoredBackupForgetsTheChunksThatItsCompletionFreed) {
  StartWithFragmentedLog();
  CreateBackup();
  CompactLog();
  CreateBackup();
  GetWorld().RunFor(30s);
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(30s);
  EXPECT_EQ(FetchStatus().chunks().lost(), 0);
  ExpectFullRedundancy();
}

TEST_F(RestoreDataTest, CompactionKeepsTheChunksOfAMasterThatIsDown) {
  StartWithFragmentedLog();
  ServerNode& survivor = StopFollower();
  CompactLog();
  CreateBackup();
  GetWorld().RunFor(30s);
  RecoverFrom(survivor);
  EXPECT_EQ(ReadText("/log"), log_text_);
}

TEST_F(RestoreDataTest, CompactionKeepsTheFirstBackupThatARecoveredStateLacks) {
  StartWithFragmentedLog();
  ServerNode& survivor = StopFollower();
  CreateBackup();
  RecoverFrom(survivor);
  ASSERT_OK(AcceptOlderRestore());
  CompactLog();
  GetWorld().RunFor(30s);
  RestoreBackup();
  EXPECT_EQ(ReadText("/log"), log_text_);
}

TEST_F(RestoreDataTest, ChunksOfAMasterThatWasDownAreFreedOnceItHasCaughtUp) {
  StartWithFragmentedLog();
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  ServerNode& follower = StopFollower();
  CompactLog();
  // The holds must be part of a snapshot.
  CreateBackup();
  CutPower({cluster_->FindLeader()});
  GetWorld().RunFor(30s);
  EXPECT_TRUE(std::ranges::includes(ListReplicas(SelectNodes()), replicas));
  StartNodes({&follower});
  StartNodes(SelectNodes("master"));
  GetWorld().RunFor(30s);
  EXPECT_FALSE(std::ranges::includes(ListReplicas(SelectNodes()), replicas));
}

TEST_F(RestoreDataTest, TwoRestoresWithOneEpochIssueDifferentKeys) {
  StartCluster(1);
  CreateBackup();
  CutPower(SelectNodes());
  std::set<std::string> secrets;
  for (const char* prefix : {"chunkserver0-", "chunkserver1-"}) {
    RestoreBackup();
    StartNodes(SelectNodes(prefix));
    ASSERT_OK(AcceptWithoutQuorum());
    secrets.insert(client_.RunTask(client_.core->CreateTeam("team")).value().secret_key);
    CutPower(SelectNodes(prefix));
  }
  EXPECT_EQ(secrets.size(), 2);
}

TEST_F(RestoreDataTest, MasterWithLostCommitsFreezesTheClusterAndCanRecoverThem) {
  options_.master_count = 4;
  StartCluster(1);
  ServerNode& leader = *cluster_->FindLeader();
  ServerNode& absent = StopFollower();
  Nodes followers = cluster_->GetRunningMasters();
  std::erase(followers, &leader);
  const std::array images = {followers[0]->disks.front()->SaveImage(),
                             followers[1]->disks.front()->SaveImage()};
  CutPower(SelectNodes());
  CreateDirectories("/acknowledged", 1);
  GetWorld().RunFor(500ms);
  CutPower(SelectNodes("master"));
  followers[0]->disks.front()->RestoreImage(images[0]);
  followers[1]->disks.front()->RestoreImage(images[1]);
  StartNodes({&absent, followers[0], followers[1]});
  GetWorld().RunFor(5s);
  StartNodes({&leader});
  GetWorld().RunFor(5s);

  EXPECT_THAT(FetchStatus().freeze_reason(), HasSubstr("master=" + leader.GetName()));
  EXPECT_THAT(AcceptRestore().message(), HasSubstr("master-state recover"));
  RecoverFrom(leader);
  EXPECT_OK(client_.RunTask(client_.core->GetFileInfo("/acknowledged0")));
}

TEST_F(RestoreDataTest, MastersThatWereGivenUpServeNothingAndStayFrozen) {
  options_.master_count = 4;
  StartCluster(1);
  const Nodes masters = SelectNodes("master");
  const std::array images = {masters[1]->disks.front()->SaveImage(),
                             masters[2]->disks.front()->SaveImage(),
                             masters[3]->disks.front()->SaveImage()};
  RecoverFrom(*masters[0]);
  // No chunkserver tells the old group of the new one.
  CutPower(SelectNodes());
  CutPower({masters[1], masters[2], masters[3]});
  masters[1]->disks.front()->RestoreImage(images[0]);
  masters[2]->disks.front()->RestoreImage(images[1]);
  masters[3]->disks.front()->RestoreImage(images[2]);
  StartNodes(masters);
  client_ = cluster_->StartClient("second-client", 10s);

  EXPECT_FALSE(client_.RunTask(client_.core->CreateDirectory("/lost")).ok());
  EXPECT_FALSE(client_.RunTask(client_.core->GetFileInfo("/data")).ok());
  CutPower({masters[0]});
  GetWorld().RunFor(10s);
  EXPECT_THAT(FetchStatus().freeze_reason(), HasSubstr("newer group: master=master0"));
}

TEST_F(RestoreDataTest, MastersThatWereGivenUpServeNothingWithoutAChunkserver) {
  options_.master_count = 4;
  StartCluster(1);
  const Nodes masters = SelectNodes("master");
  const std::array images = {masters[1]->disks.front()->SaveImage(),
                             masters[2]->disks.front()->SaveImage(),
                             masters[3]->disks.front()->SaveImage()};
  RecoverFrom(*masters[0]);
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(5s);
  CutPower(SelectNodes(""));
  masters[1]->disks.front()->RestoreImage(images[0]);
  masters[2]->disks.front()->RestoreImage(images[1]);
  masters[3]->disks.front()->RestoreImage(images[2]);
  StartNodes({masters[1], masters[2], masters[3]});
  client_ = cluster_->StartClient("second-client", 10s);

  EXPECT_THAT(client_.RunTask(client_.core->CreateDirectory("/lost")).status().message(),
              HasSubstr("start the chunkservers"));
  EXPECT_FALSE(client_.RunTask(client_.core->GetFileInfo("/data")).ok());
  StartNodes(SelectNodes());
  EXPECT_FALSE(client_.RunTask(client_.core->CreateDirectory("/lost")).ok());
  EXPECT_THAT(FetchStatus().freeze_reason(), HasSubstr("a chunkserver has seen"));
  EXPECT_THAT(ReadText("/data/file").substr(0, 200), HasSubstr("superseded by a restore"));
  CutPower(SelectNodes(""));
  StartNodes({masters[1], masters[2], masters[3]});
  EXPECT_FALSE(client_.RunTask(client_.core->GetFileInfo("/data")).ok());
  StartNodes(SelectNodes());
  GetWorld().RunFor(5s);
  EXPECT_THAT(AcceptRestore().message(), HasSubstr("master-state recover"));
  RecoverFrom(*masters[1]);
  ASSERT_OK(AcceptRestore());
  EXPECT_TRUE(ReadText("/data/file") == content_.GetView());
}

TEST_F(RestoreDataTest, FailoverNeedsNoChunkserverOnceTheMastersHaveHeardOne) {
  StartCluster(1);
  CutPower(SelectNodes());
  GetWorld().RunFor(5s);
  CutPower({cluster_->FindLeader()});
  EXPECT_OK(client_.RunTask(client_.core->CreateDirectory("/directory")));
}

TEST_F(RestoreDataTest, FrozenClusterDoesNotReportDeletedReplicasAsGood) {
  StartCluster(1);
  ASSERT_OK(WriteText("/kept", "kept"));
  CreateBackup();
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {.purge = true})));
  GetWorld().RunFor(1min);
  CutPower(SelectNodes("chunkserver"));
  RestoreBackup();
  StartNodes(SelectNodes("chunkserver"));
  GetWorld().RunFor(5s);

  ASSERT_OK_AND_ASSIGN(const FileCheck purged,
                       client_.RunTask(client_.core->CheckFile("/data/file", {})));
  EXPECT_FALSE(purged.lost_ranges.empty());
  ASSERT_OK_AND_ASSIGN(const FileCheck kept, client_.RunTask(client_.core->CheckFile("/kept", {})));
  EXPECT_TRUE(kept.lost_ranges.empty() && kept.under_replicated_ranges.empty());
}

TEST_F(RestoreDataTest, AcceptingAnOlderBackupKeepsTheBytesOfALaterOne) {
  StartCluster(1);
  for (const bool is_chunk_sealed : {false, true}) {
    const std::string suffix = is_chunk_sealed ? "_sealed" : "_open";
    SCOPED_TRACE(suffix);
    ASSERT_OK(WriteText("/first" + suffix, "first"));
    CreateBackup("older" + suffix);
    ASSERT_OK(WriteText("/second" + suffix, "second"));
    if (is_chunk_sealed) GetWorld().RunFor(30s);
    CreateBackup("latest" + suffix);
    RestoreBackup("older" + suffix);
    ASSERT_OK(AcceptOlderRestore());
    GetWorld().RunFor(1min);
    EXPECT_EQ(ReadText("/first" + suffix), "first");
    EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);

    RestoreBackup("latest" + suffix);
    ASSERT_OK(AcceptRestore());
    GetWorld().RunFor(1min);
    EXPECT_EQ(ReadText("/second" + suffix), "second");
  }
}

TEST_F(RestoreDataTest, MoveAfterAnAcceptanceLeavesTheReplicasWithLaterBytes) {
  AcceptOlderOfTwoBackups();
  const FileLayout layout = client_.RunTask(client_.core->LocateFile("/first")).value();
  for (const ReplicaInfo& replica : layout.extents.front().replicas) {
    ASSERT_OK(Drain(replica.server_name));
    GetWorld().RunFor(30s);
    const proto::DrainResponse response = Drain(replica.server_name).value();
    EXPECT_EQ(response.remaining_bytes(), 0);
    EXPECT_THAT(response.wait_cause(), HasSubstr("a backup from before the restore"));
  }

  RestoreBackup("latest");
  EXPECT_EQ(ReadText("/second"), "second");
}

TEST_F(RestoreDataTest, ServerWithChunksOfALaterBackupIsRemovableOnlyAfterANewBackup) {
  const std::string server_name = DrainServerOfLaterBackup();
  const auto remove_server = [&] {
    return Administer(
        [&](auto& request) { request.mutable_remove_server()->set_name(server_name); });
  };
  EXPECT_THAT(remove_server().message(), HasSubstr("a backup from before the restore"));

  CreateBackup("new");
  EXPECT_EQ(Drain(server_name).value().remaining_replicas(), 0);
  EXPECT_OK(remove_server());
}

TEST_F(RestoreDataTest, DrainWaitsForALaterBackupOnlyForTheLifetimeOfTheTrash) {
  options_.master.trash_lifetime = 2min;
  const std::string server_name = DrainServerOfLaterBackup();
  GetWorld().RunFor(2min);
  EXPECT_EQ(Drain(server_name).value().remaining_replicas(), 0);
}

TEST_F(RestoreDataTest, PurgeAfterAnAcceptanceLeavesTheReplicasWithLaterBytes) {
  AcceptOlderOfTwoBackups();
  PurgeAcceptedFiles();

  RestoreBackup("latest");
  EXPECT_EQ(ReadText("/second"), "second");
}

TEST_F(RestoreDataTest, PurgeAfterAnAcceptanceLeavesAChunkWithAnotherFileOfALaterBackup) {
  StartCluster(1);
  ASSERT_OK(WriteText("/first", "first"));
  CreateBackup("older");
  ASSERT_OK(client_.RunTask(client_.core->Concatenate({{"/first", {0, 5}}}, {.path = "/copy"})));
  CreateBackup("latest");
  RestoreBackup("older");
  ASSERT_OK(AcceptOlderRestore());
  PurgeAcceptedFiles();

  RestoreBackup("latest");
  EXPECT_EQ(ReadText("/copy"), "first");
}

TEST_F(RestoreDataTest, ServerThatMissedTheAcceptanceKeepsItsOpenReplicaWithLaterBytes) {
  StartCluster(1);
  ASSERT_OK(WriteText("/first", "first"));
  CreateBackup("older");
  ASSERT_OK(WriteText("/second", "second"));
  CreateBackup("latest");
  const FileLayout layout = client_.RunTask(client_.core->LocateFile("/second")).value();
  const std::string server_name = layout.extents.front().replicas.front().server_name;
  const Nodes absent_nodes = SelectNodes(server_name);
  CutPower(absent_nodes);
  RestoreBackup("older");
  ASSERT_OK(AcceptOlderRestore());
  ASSERT_OK(Drain(server_name));
  GetWorld().RunFor(options_.master.control.dead_timeout + 1min);
  StartNodes(absent_nodes);
  GetWorld().RunFor(1min);

  EXPECT_THAT(absent_nodes.front()->disks.front()->ListFiles(),
              testing::Contains(testing::EndsWith(".open")));
  EXPECT_THAT(Drain(server_name).value().wait_cause(),
              HasSubstr("a backup from before the restore"));
  CreateBackup("new");
  EXPECT_EQ(Drain(server_name).value().remaining_replicas(), 0);
}

TEST_F(RestoreDataTest, PurgeBetweenTwoRecoveriesFreesItsReplicasAfterANewBackup) {
  StartCluster(1);
  RecoverFrom(*cluster_->FindLeader());
  ASSERT_OK(AcceptRestore());
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {.purge = true})));
  GetWorld().RunFor(1min);
  RecoverFrom(*cluster_->FindLeader());
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(2min);
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 3);

  CreateBackup();
  GetWorld().RunFor(2min);
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 0);
}

class LostHistoryTest : public RestoreTest {
 protected:
  void SetUp() override {
    options_.master.trash_lifetime = 5min;
    options_.master.control.scrub_period = 1min;
    StartCluster(1);
    CreateBackup();
    ASSERT_OK(WriteFile("/lost"));
    const FileLayout layout = client_.RunTask(client_.core->LocateFile("/lost")).value();
    lost_chunk_name_ = absl::StrFormat("%016x", layout.extents[0].chunk_id);
    GetWorld().RunFor(15s);
    RestoreBackup();
    ASSERT_OK(AcceptRestore());
  }

  void TearDown() override { ExpectFullRedundancy(); }

  size_t CountLostReplicas() {
    return std::ranges::count_if(ListReplicas(SelectNodes()), [&](const std::string& path) {
      return path.find(lost_chunk_name_) != std::string::npos;
    });
  }

  std::string lost_chunk_name_;
};

TEST_F(LostHistoryTest, ChunksOutlastANewBackupOnlyForTheLifetimeOfTheTrash) {
  CreateBackup("new");
  GetWorld().RunFor(4min);
  EXPECT_EQ(CountLostReplicas(), 3);
  GetWorld().RunFor(4min);
  EXPECT_EQ(CountLostReplicas(), 0);
}

TEST_F(LostHistoryTest, ChunksOutlastTheLifetimeOfTheTrashOnlyUntilANewBackup) {
  GetWorld().RunFor(8min);
  EXPECT_EQ(CountLostReplicas(), 3);
  CreateBackup("new");
  GetWorld().RunFor(3min);
  EXPECT_EQ(CountLostReplicas(), 0);
}

TEST_F(RestoreDataTest, PurgeAfterANewBackupDeletesTheReplicasWithLaterBytes) {
  AcceptOlderOfTwoBackups();
  CreateBackup("new");
  PurgeAcceptedFiles();
  EXPECT_THAT(ListReplicas(SelectNodes()), testing::IsEmpty());
}

TEST_F(RestoreDataTest, DeadServerIsNotRemovableWhileARestoredChunkIsLost) {
  StartCluster(1);
  GetWorld().RunFor(30s);
  CreateBackup();
  const FileLayout layout = client_.RunTask(client_.core->LocateFile("/data/file")).value();
  for (const ReplicaInfo& replica : layout.extents.front().replicas) {
    ASSERT_OK(Drain(replica.server_name));
    GetWorld().RunFor(30s);
  }
  Nodes holders = SelectNodes();
  std::erase_if(holders, [&](ServerNode* node) { return ListReplicas({node}).empty(); });
  CutPower(holders);
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(options_.master.control.mass_silence_hold + 2min);
  CreateBackup("new");
  const std::string name = holders.front()->GetName();
  EXPECT_THAT(Drain(name).value().wait_cause(), HasSubstr("may hold"));

  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {.purge = true})));
  GetWorld().RunFor(30s);
  EXPECT_EQ(Drain(name).value().remaining_replicas(), 0);
}

TEST_F(RestoreDataTest, ReplacedDiskDoesNotBlockADrainWhileAChunkIsLost) {
  StartCluster(1);
  GetWorld().RunFor(30s);
  CreateBackup();
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  CutPower(SelectNodes());
  for (const ServerNode* node : SelectNodes()) node->disks.front()->Wipe();
  StartNodes(SelectNodes());
  GetWorld().RunFor(1min);
  ASSERT_EQ(FetchStatus().chunks().unavailable(), 1);

  const FileLayout layout = client_.RunTask(client_.core->LocateFile("/data/file")).value();
  const ClusterState& state = cluster_->FindLeader()->master->GetState()->GetClusterState();
  Nodes nodes = SelectNodes();
  for (const Replica& replica : state.GetChunks().GetReplicas(layout.extents.front().chunk_id)) {
    std::erase(nodes,
               &cluster_->GetNode(state.GetServers().GetServerOfDisk(replica.disk_index).name));
  }
  EXPECT_EQ(Drain(nodes.front()->GetName()).value().wait_cause(), "");
}

TEST_F(RestoreDataTest, ReplicasThatGrewAndMovedAreFoundAgain) {
  StartCluster(1);
  ASSERT_OK(WriteText("/before", "before"));
  // A repair could find the replicas by choosing their disks as its destination.
  const auto set_repair_rate = [&](double fraction) {
    ASSERT_OK(Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_repair_rate(fraction);
    }));
  };
  set_repair_rate(0);
  CreateBackup("older");
  set_repair_rate(1);
  ASSERT_OK(WriteText("/after", "after"));
  const FileLayout layout = client_.RunTask(client_.core->LocateFile("/before")).value();
  for (const ReplicaInfo& replica : layout.extents.front().replicas) {
    ASSERT_OK(Drain(replica.server_name));
    GetWorld().RunFor(30s);
    ASSERT_TRUE(ListReplicas(SelectNodes(replica.server_name)).empty());
  }
  CreateBackup("latest");
  RestoreBackup("older");
  ASSERT_OK(AcceptOlderRestore());
  GetWorld().RunFor(30s);
  EXPECT_EQ(ReadText("/before"), "before");
  set_repair_rate(1);
  GetWorld().RunFor(30s);
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);

  RestoreBackup("latest");
  EXPECT_EQ(ReadText("/after"), "after");
}

}  // namespace
}  // namespace rackfs
