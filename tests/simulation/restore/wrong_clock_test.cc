// Wrong clocks on a minority of the masters, while the others are not all running.
#include <gmock/gmock.h>

#include "client/client_context.h"
#include "protocol/chunkserver_methods.h"
#include "simulation/harness/control_fixture.h"
#include "simulation/restore/backup_clock_fixture.h"

namespace rackfs {
namespace {

class WrongClockTest : public ControlTest {
 protected:
  // Restarts all masters but the last, whose clock the others then do not know.
  void RestartWithWrongClocks(size_t wrong_clock_count, Duration offset) {
    Nodes masters = SelectNodes("master");
    CutPower(masters);
    for (size_t index = 0; index < wrong_clock_count; ++index) {
      masters[index]->host->ShiftWallClock(offset);
    }
    masters.pop_back();
    StartNodes(masters);
    GetWorld().RunFor(5s);
  }

  absl::Status RemoveFile() { return client_.RunTask(client_.core->Remove("/data/file", {})); }

  void ExpectTrashSurvivesReturnOfLastMaster() {
    StartNodes(SelectNodes("master"));
    GetWorld().RunFor(10s);
    EXPECT_EQ(FetchStatus().chunks().total(), 1);
  }

  const Duration offset_ = 2 * options_.master.trash_lifetime;
};

TEST_F(WrongClockTest, OneSlowClockOfThreeDoesNotShortenTrashLifetime) {
  options_.master_count = 4;
  StartCluster(1);
  RestartWithWrongClocks(1, -offset_);
  ASSERT_OK(RemoveFile());
  ExpectTrashSurvivesReturnOfLastMaster();
}

TEST_F(WrongClockTest, TwoSlowClocksOfFourDoNotShortenTrashLifetime) {
  StartCluster(1);
  RestartWithWrongClocks(2, -offset_);
  ASSERT_OK(RemoveFile());
  ExpectTrashSurvivesReturnOfLastMaster();
}

TEST_F(WrongClockTest, TwoFastClocksOfThreeDoNotEndRetentionLock) {
  StartCluster(1);
  const Nodes masters = SelectNodes("master");
  const int64_t end_unix_ms = masters[0]->host->GetUnixTimeMs() + ToMilliseconds(1h);
  ASSERT_OK(client_.RunTask(
      client_.core->UpdateFile("/data/file", {.retain_until_unix_ms = end_unix_ms})));
  ServerNode* first_leader = cluster_->FindLeader();
  Nodes followers = masters;
  std::erase(followers, first_leader);
  // followers[0] recovers without reading the clocks of the two masters that then fail.
  CutPower({followers[0]});
  for (const ServerNode* other : {followers[2], followers[3]}) {
    GetWorld().GetNetwork().PartitionOneWay(followers[0]->GetName(), other->GetName());
  }
  StartNodes({followers[0]});
  GetWorld().RunFor(5s);
  CutPower({followers[2], followers[3]});
  for (int attempt_count = 0; cluster_->FindLeader() != followers[0]; ++attempt_count) {
    ASSERT_LT(attempt_count, 100);
    GetWorld().GetNetwork().IsolateHost(first_leader->GetName());
    GetWorld().RunFor(3s);
    first_leader->host->GetInterface().is_isolated = false;
    GetWorld().RunFor(3s);
  }
  for (ServerNode* master : {followers[0], followers[1]}) master->host->ShiftWallClock(offset_);
  GetWorld().RunFor(2s);

  EXPECT_EQ(GetReason(RemoveFile()), ErrorReason::kRetentionLocked);
}

TEST_F(WrongClockTest, LastSampleOfAStoppedMasterDoesNotEndRetentionLock) {
  options_.master_count = 3;
  StartCluster(1);
  Nodes followers = SelectNodes("master");
  std::erase(followers, cluster_->FindLeader());
  const int64_t end_unix_ms = followers[0]->host->GetUnixTimeMs() + ToMilliseconds(1h);
  ASSERT_OK(client_.RunTask(
      client_.core->UpdateFile("/data/file", {.retain_until_unix_ms = end_unix_ms})));
  followers[0]->host->ShiftWallClock(offset_);
  GetWorld().RunFor(2s);
  CutPower({followers[0]});
  followers[0]->host->ShiftWallClock(-offset_);
  GetWorld().RunFor(5s);
  followers[1]->host->ShiftWallClock(offset_);
  GetWorld().RunFor(2s);

  EXPECT_EQ(GetReason(RemoveFile()), ErrorReason::kRetentionLocked);
}

TEST_F(WrongClockTest, ClocksThatAreWrongInTurnDoNotEndRetentionLock) {
  options_.master_count = 3;
  StartCluster(1);
  ServerNode* leader = cluster_->FindLeader();
  Nodes followers = SelectNodes("master");
  std::erase(followers, leader);
  const int64_t end_unix_ms = leader->host->GetUnixTimeMs() + ToMilliseconds(1h);
  ASSERT_OK(client_.RunTask(
      client_.core->UpdateFile("/data/file", {.retain_until_unix_ms = end_unix_ms})));
  followers[0]->host->ShiftWallClock(offset_);
  GetWorld().RunFor(5s);

  CutPower({followers[0]});
  leader->host->ShiftWallClock(offset_);

  for (int attempt_count = 0; attempt_count < 30; ++attempt_count) {
    GetWorld().RunFor(200ms);
    ASSERT_EQ(GetReason(RemoveFile()), ErrorReason::kRetentionLocked);
  }
}

TEST_F(WrongClockTest, ClockThatJumpsBackWhileAMasterIsDownDoesNotShiftTheTime) {
  options_.master_count = 4;
  StartCluster(1);
  RestartWithWrongClocks(0, {});
  const Nodes masters = SelectNodes("master");
  masters[0]->host->ShiftWallClock(-offset_);
  GetWorld().RunFor(2s);

  ASSERT_OK(WriteFile("/data/other"));

  const FileInfo file = client_.RunTask(client_.core->GetFileInfo("/data/other")).value();
  const int64_t time_unix_ms = file.modification_time_unix_ns / 1'000'000;
  EXPECT_NEAR(time_unix_ms, masters[1]->host->GetUnixTimeMs(), 60'000);
}

TEST_F(WrongClockTest, SlowClockAtTheStartDoesNotReviveExpiredTokens) {
  options_.master_count = 4;
  options_.master.token_lifetime = 5s;
  StartCluster(1);
  const AccessKey key = client_.RunTask(client_.core->CreateAccessKey("admin")).value();
  auto& context = client_.process->CreateComponent<ClientContext>(
      client_.process->GetRuntime(),
      ClientConfig{.masters = {"master0:7000", "master1:7000", "master2:7000"},
                   .access_key = key.access_key,
                   .secret_key = key.secret_key,
                   .encryption = options_.use_encryption},
      nullptr, WriteTuning());
  proto::QueryRequest lookup;
  lookup.mutable_lookup_extents()->mutable_file()->set_path("/data/file");
  lookup.mutable_lookup_extents()->set_length(1);
  const proto::LocatedExtent extent =
      client_.RunTask(context.masters.SendQuery(lookup, {})).value().extents(0);
  proto::ReadChunkRequest request;
  request.set_read_token(extent.read_token());
  request.set_disk_id(extent.replicas(0).disk_id());
  request.set_length(1);
  const auto read_chunk = [&] {
    return client_
        .RunTask(context.rpc.Call(kReadChunkMethod, extent.replicas(0).address(), request,
                                  {.deadline = context.runtime.GetTime() + 5s}))
        .status();
  };
  ASSERT_OK(read_chunk());
  GetWorld().RunFor(10s);

  RestartWithWrongClocks(1, -1h);
  GetWorld().RunFor(30s);

  EXPECT_EQ(GetReason(read_chunk()), ErrorReason::kTokenExpired);
  EXPECT_OK(client_.RunTask(client_.core->ReadFile("/data/file")));
}

TEST_F(WrongClockTest, MasterThatKnowsOnlyItsOwnClockSignsNoToken) {
  StartCluster(1);
  const ServerNode* leader = cluster_->FindLeader();
  Nodes followers = SelectNodes("master");
  std::erase(followers, leader);
  ServerNode* master = followers.back();
  CutPower({master});
  master->host->ShiftWallClock(offset_);
  for (const ServerNode* other : followers) {
    GetWorld().GetNetwork().PartitionOneWay(master->GetName(), other->GetName());
  }
  StartNodes({master});
  GetWorld().RunFor(10s);
  const ClientNode reader = cluster_->StartClient("reader", 5s);
  for (const ServerNode* other : SelectNodes("master")) {
    if (other != master) GetWorld().GetNetwork().PartitionOneWay("reader", other->GetName());
  }

  EXPECT_OK(reader.RunTask(reader.core->GetFileInfo("/data/file")));
  EXPECT_TRUE(IsRetryable(reader.RunTask(reader.core->ReadFile("/data/file")).status()));
}

TEST_F(BackupClockTest, OlderBackupWithALaterTimeNeedsTheOption) {
  RestoreBackupWithFutureTime();
  EXPECT_THAT(AcceptRestore().message(), ::testing::HasSubstr("--discard-later-backup"));

  CreateBackup("frozen");
  EXPECT_THAT(AcceptRestore().message(), ::testing::HasSubstr("--discard-later-backup"));
}

TEST_F(BackupClockTest, LatestBackupWithAnEarlierTimeNeedsNoOption) {
  StartCluster(1);
  RunWithFastClock([&] { CreateBackup("older"); });
  const Nodes stale_servers = {SelectNodes().back()};
  CutPower(stale_servers);
  CreateBackup("latest");
  RestoreBackup("latest");
  StartNodes(stale_servers);
  GetWorld().RunFor(5s);

  EXPECT_OK(AcceptRestore());
}

TEST_F(BackupClockTest, BackupAfterAnAcceptanceIsLaterThanOneOfTheLostHistory) {
  StartCluster(1);
  CreateBackup("first");
  for (int index = 0; index < 300; ++index) {
    ASSERT_OK(client_.RunTask(client_.core->CreateDirectory(absl::StrFormat("/%d", index))));
  }
  RunWithFastClock([&] { CreateBackup("second"); });
  RestoreBackup("first");
  ASSERT_OK(AcceptOlderRestore());
  CreateBackup("third");

  RestoreBackup("second");

  EXPECT_THAT(AcceptRestore().message(), ::testing::HasSubstr("--discard-later-backup"));
}

TEST_F(BackupClockTest, LatestBackupNeedsNoOptionAfterAnOlderOneWithAGreaterLogIndex) {
  StartCluster(1);
  CreateBackup("first");
  for (int index = 0; index < 300; ++index) {
    ASSERT_OK(client_.RunTask(client_.core->CreateDirectory(absl::StrFormat("/%d", index))));
  }
  CreateBackup("second");
  RestoreBackup("first");
  ASSERT_OK(AcceptOlderRestore());
  CreateBackup("third");
  RestoreBackup("second");
  ASSERT_OK(AcceptOlderRestore());

  RestoreBackup("third");

  EXPECT_OK(AcceptRestore());
}

TEST_F(BackupClockTest, RestoredBackupWithAFutureTimeDoesNotEndTheProtection) {
  AcceptBackupWithFutureTime();
  RestartMastersFromSnapshot();
  EXPECT_TRUE(IsLatestBackupIntactAfterPurge());
}

TEST_F(BackupClockTest, RestoredBackupWithAFutureTimeDoesNotEndTheProtectionAtLevel2) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  AcceptBackupWithFutureTime();
  EXPECT_TRUE(IsLatestBackupIntactAfterPurge());
}

TEST_F(BackupClockTest, RestartAtLevel2DoesNotTakeARestoredBackupWithAFutureTimeForANewOne) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  AcceptBackupWithFutureTime();
  RestartMastersFromSnapshot();
  EXPECT_TRUE(IsLatestBackupIntactAfterPurge());
}

TEST_F(BackupClockTest, BackupAfterARestartAtLevel2EndsTheProtection) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  AcceptBackupWithFutureTime();
  RestartMastersFromSnapshot();
  PurgeFile();
  ASSERT_EQ(ListReplicas(SelectNodes()).size(), 3);
  CreateBackup("new");
  GetWorld().RunFor(1min);
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 0);
}

TEST_F(BackupClockTest, NewBackupAtLevel2StillCountsWhenTheClockPassesTheRestoreEpoch) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartCluster(1);
  CreateBackup();
  const auto shift_clocks = [&](Duration offset) {
    for (ServerNode* master : SelectNodes("master")) master->host->ShiftWallClock(offset);
    GetWorld().RunFor(10s);
  };
  shift_clocks(2h);
  RestoreBackup();
  shift_clocks(-2h);
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(5s);
  CreateBackup("new");
  shift_clocks(2h);
  PurgeFile();
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 0);
}

TEST_F(BackupClockTest, NewBackupEndsTheProtectionOfAnAcceptanceWithAFutureTime) {
  StartCluster(1);
  CreateBackup();
  RestoreBackup();
  RunWithFastClock([&] { ASSERT_OK(AcceptRestore()); });
  PurgeFile();
  ASSERT_EQ(ListReplicas(SelectNodes()).size(), 3);
  CreateBackup("new");
  GetWorld().RunFor(1min);
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 0);
}

}  // namespace
}  // namespace rackfs
