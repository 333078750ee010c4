#include "paxos/backup/backup.h"

#include "paxos/testing/group_test_fixture.h"

namespace rackfs::paxos {
namespace {

// Restores the backup with an epoch that is 50 s ahead. The process must be killed before that.
Task<> RestoreWithNearEpoch(Runtime& runtime, PaxosOptions options) {
  const auto backup_disk = *runtime.OpenDisk("/backup");
  const auto disk = *runtime.OpenDisk(SimulatedGroup::kDataDirectory);
  const auto epoch = co_await RestoreFromBackup(runtime, *backup_disk, "backup", *disk, options,
                                                nullptr, runtime.GetUnixTimeMs() / 1000 + 50);
  ADD_FAILURE() << "the restore has ended: " << epoch.status();
}

class BackupTest : public GroupTest {
 protected:
  absl::StatusOr<BackupInfo> Export() {
    SimulatedProcess& process = world_.StartProcess("operator");
    process.GetHost().AddDisk("/backup");
    const std::shared_ptr<Disk> output = *process.GetRuntime().OpenDisk("/backup");
    return world_.RunTask(
        process,
        ExportBackup(
            process.GetRuntime(), group_.CreateRpcClient(process), group_.GetOptions(), *output,
            "backup", [](std::string_view) { return StateLineage{.history_id = 1}; }, 10s),
        10min);
  }

  SimulatedDisk& GetBackupDisk() { return world_.GetHost("operator").AddDisk("/backup"); }

  // Runs `procedure` on the directory of the stopped `master`.
  template <typename Procedure>
  auto RunOffline(SimulatedMaster& master, Procedure procedure) {
    SimulatedProcess& process = master.host.StartProcess();
    const auto disk = *process.GetRuntime().OpenDisk(SimulatedGroup::kDataDirectory);
    PaxosOptions options = group_.GetOptions();
    options.name = master.member.name;
    auto result = world_.RunTask(process, procedure(process.GetRuntime(), *disk, options));
    master.host.CutPower();
    return result;
  }

  absl::StatusOr<uint64_t> RestoreBackup(SimulatedMaster& master) {
    master.host.AddDisk("/backup").RestoreImage(GetBackupDisk().SaveImage());
    std::shared_ptr<Disk> backup_disk;
    return RunOffline(master, [&](Runtime& runtime, Disk& disk, const PaxosOptions& options) {
      backup_disk = *runtime.OpenDisk("/backup");
      return RestoreFromBackup(runtime, *backup_disk, "backup", disk, options);
    });
  }

  absl::StatusOr<uint64_t> RestoreSurvivor(SimulatedMaster& master, bool allow_damage,
                                           SuffixPolicy policy = SuffixPolicy::kKeep) {
    return RunOffline(master, [&](Runtime& runtime, Disk& disk, const PaxosOptions& options) {
      return RestoreFromSurvivor(runtime, disk, options, allow_damage, policy);
    });
  }

  void WipeAllDisks() {
    CutAllPower();
    for (SimulatedMaster& master : masters_) master.disk.Wipe();
    group_.ClearHistory();
  }

  Leadership GetLeadership() {
    return group_.WaitForLeader().node->GetLeadership().value_or(Leadership());
  }
};

TEST_F(BackupTest, RestoresExportedStateInNewEpoch) {
  StartGroup(5);
  ASSERT_OK(Export());
  group_.CommitCommands(5);
  const Leadership old_leadership = GetLeadership();
  WipeAllDisks();

  ASSERT_OK_AND_ASSIGN(const uint64_t restore_epoch, RestoreBackup(masters_[2]));
  StartGroup(1);
  EXPECT_EQ(GetLeaderCommandCount(), 6U);
  EXPECT_EQ(GetLeadership().restore_epoch, restore_epoch);
  EXPECT_GT(restore_epoch, old_leadership.restore_epoch);
  EXPECT_GT(GetLeadership().ballot, old_leadership.ballot);
}

TEST_F(BackupTest, RestoreThatIsKilledWhileWaitingForItsEpochCanBeRepeated) {
  StartGroup(5);
  ASSERT_OK(Export());
  WipeAllDisks();
  SimulatedMaster& master = masters_[0];
  master.host.AddDisk("/backup").RestoreImage(GetBackupDisk().SaveImage());
  SimulatedProcess& process = master.host.StartProcess();
  PaxosOptions options = group_.GetOptions();
  options.name = master.member.name;
  process.GetRuntime().Spawn(RestoreWithNearEpoch(process.GetRuntime(), options));
  world_.RunFor(10s);
  process.Kill();

  ASSERT_OK(RestoreBackup(master));
  StartGroup(1);
  EXPECT_EQ(GetLeaderCommandCount(), 6U);
}

TEST_F(BackupTest, ExportOutlastsItsTimeoutWhileTheSnapshotAdvances) {
  group_.SetSnapshotPaddingBytes(16 * kMiB);
  StartGroup(1);
  for (SimulatedMaster& master : masters_) master.disk.GetConditions().bytes_per_second = kMiB;
  EXPECT_OK(Export());
}

TEST_F(BackupTest, ExportOutlastsAFailoverAfterALongDownload) {
  group_.SetSnapshotPaddingBytes(32 * kMiB);
  group_.GetOptions().settings.snapshot_transfer_rate = kMiB;
  StartGroup(1);
  SimulatedMaster& leader = group_.WaitForLeader();
  world_.GetEvents().ScheduleAfter(20s, [&] { leader.host.CutPower(); });

  EXPECT_OK(Export());

  EXPECT_FALSE(leader.IsRunning());
}

class FullLeaderBackupTest : public BackupTest {
 protected:
  SimulatedMaster& StartGroupWithFullLeader() {
    group_.SetSnapshotPaddingBytes(8 * kMiB);
    StartGroup(1);
    EXPECT_OK(Export());
    SimulatedMaster& leader = group_.WaitForLeader();
    leader.disk.GetConditions().capacity_bytes = leader.disk.GetUsedBytes() + kMiB;
    group_.CommitCommands(4);
    return leader;
  }
};

TEST_F(FullLeaderBackupTest, ExportReportsAFullOutputDisk) {
  StartGroupWithFullLeader();
  GetBackupDisk().GetConditions().capacity_bytes = GetBackupDisk().GetUsedBytes() + kMiB;
  EXPECT_EQ(GetReason(Export().status()), ErrorReason::kNoSpace);
}

TEST_F(FullLeaderBackupTest, ExportOutlastsTheRestartOfAFollower) {
  const SimulatedMaster& leader = StartGroupWithFullLeader();
  Runtime& runtime = world_.StartProcess("supervisor").GetRuntime();
  const auto restart_follower = [](Runtime& runtime, SimulatedGroup& group) -> Task<> {
    co_await runtime.Sleep(500ms);
    group.Start(*group.GetFollowers()[0]);
  };
  runtime.Spawn(restart_follower(runtime, group_));
  EXPECT_OK(Export());
  EXPECT_EQ(group_.FindLeader(), &leader);
}

TEST_F(FullLeaderBackupTest, ExportUsesAFollowerIfTheLeaderLacksSpace) {
  const SimulatedMaster& leader = StartGroupWithFullLeader();
  ASSERT_OK(Export());
  EXPECT_EQ(group_.FindLeader(), &leader);

  WipeAllDisks();
  ASSERT_OK(RestoreBackup(masters_[&leader == &masters_[0] ? 1 : 0]));
  group_.StartAll();
  EXPECT_EQ(GetLeaderCommandCount(), 5U);
}

TEST_F(BackupTest, ReplacesAnEarlierBackupButNotALaterOne) {
  StartGroup(5);
  ASSERT_OK(Export());
  group_.CommitCommands(20);
  ASSERT_OK(Export());
  WipeAllDisks();
  StartGroup(1);

  EXPECT_EQ(Export().status().code(), absl::StatusCode::kFailedPrecondition);

  WipeAllDisks();
  ASSERT_OK(RestoreBackup(masters_[0]));
  StartGroup(1);
  EXPECT_EQ(GetLeaderCommandCount(), 26U);
}

TEST_F(BackupTest, EmptyMastersDoNotLeadWithoutTheRestoredState) {
  group_.SetSnapshotPaddingBytes(8 * kMiB);
  settings_.snapshot_transfer_rate = 4 * kMiB;
  StartGroup(5);
  ASSERT_OK(Export());
  WipeAllDisks();
  ASSERT_OK(RestoreBackup(masters_[0]));
  group_.StartAll();
  ASSERT_TRUE(world_.RunUntil([&] { return masters_[1].node->GetLeader().has_value(); }, 5s));
  masters_[0].host.CutPower();
  EXPECT_FALSE(ElectsLeader());
  StartMasters({0});
  EXPECT_EQ(GetLeaderCommandCount(), 5U);
}

TEST_F(BackupTest, RefusesOccupiedDirectoryForeignBackupAndCorruptBackup) {
  StartGroup(1);
  ASSERT_OK(Export());
  CutAllPower();
  EXPECT_TRUE(absl::IsFailedPrecondition(RestoreBackup(masters_[0]).status()));
  WipeAllDisks();
  group_.GetOptions().cluster_id = "other";
  EXPECT_TRUE(absl::IsFailedPrecondition(RestoreBackup(masters_[0]).status()));
  ASSERT_OK(GetBackupDisk().FlipBit("backup", 30));
  EXPECT_TRUE(absl::IsDataLoss(RestoreBackup(masters_[0]).status()));
}

TEST_F(BackupTest, ExportFailsWithoutQuorumAndLeavesNoFile) {
  StartGroup(1);
  for (const size_t index : {0, 1, 2}) masters_[index].host.CutPower();
  EXPECT_FALSE(Export().ok());
  EXPECT_TRUE(GetBackupDisk().ListFiles().empty());
}

TEST_F(BackupTest, SurvivorSeedsNewGroupThatOldMastersCannotJoin) {
  StartGroup(5);
  CutAllPower();
  ASSERT_OK_AND_ASSIGN(const MasterDirectoryInfo info,
                       RunOffline(masters_[0], InspectMasterDirectory));
  EXPECT_GT(info.last_log_index, 5U);
  EXPECT_FALSE(info.is_damaged);

  // m1 belongs to both groups, and m2 to m4 only to the old one.
  group_.GetOptions().initial_members = {masters_[0].member, masters_[1].member,
                                         group_.AddMaster().member};
  ASSERT_OK(RestoreSurvivor(masters_[0], /*allow_damage=*/false));
  StartMasters({0, 1, 2, 3, 5});
  EXPECT_FALSE(ElectsLeader());

  masters_[1].host.CutPower();
  masters_[1].disk.Wipe();
  StartMasters({1});
  group_.CommitCommands(1);
  ASSERT_TRUE(group_.WaitUntilConverged());
  EXPECT_EQ(GetLeaderCommandCount(), 6U);
  EXPECT_FALSE(masters_[2].node->GetLeader().has_value());
}

TEST_F(BackupTest, DiscardedSuffixLeavesTheCommandsThatAnIdleSurvivorHadApplied) {
  settings_.snapshot_log_bytes = 16 * kKiB;
  StartGroup(300);
  world_.RunFor(1s);
  SimulatedMaster& survivor = group_.WaitForLeader();
  for (SimulatedMaster* follower : group_.GetFollowers()) follower->host.CutPower();
  ASSERT_FALSE(group_.Propose(survivor, "unchosen").ok());
  CutAllPower();
  group_.GetOptions().initial_members = {survivor.member};
  const SimulatedDisk::Image image = survivor.disk.SaveImage();
  for (const auto& [policy, expected_count] :
       {std::pair(SuffixPolicy::kDiscard, 300U), std::pair(SuffixPolicy::kKeep, 301U)}) {
    survivor.disk.RestoreImage(image);
    ASSERT_OK(RestoreSurvivor(survivor, /*allow_damage=*/false, policy));
    group_.Start(survivor);
    EXPECT_EQ(GetLeaderCommandCount(), expected_count);
    CutAllPower();
  }
}

TEST_F(BackupTest, DamagedSurvivorNeedsExplicitPermission) {
  StartGroup(5);
  CutAllPower();
  SimulatedMaster& survivor = masters_[0];
  ASSERT_OK(survivor.disk.FlipBit(FindFiles(survivor.disk, ".log").at(0), 6 * 4096));
  group_.GetOptions().initial_members = {survivor.member};
  EXPECT_TRUE(absl::IsDataLoss(RestoreSurvivor(survivor, /*allow_damage=*/false).status()));
  ASSERT_OK(RestoreSurvivor(survivor, /*allow_damage=*/true));
  StartMasters({0});
  EXPECT_GT(GetLeaderCommandCount(), 0U);
  EXPECT_LT(GetLeaderCommandCount(), 5U);
}

}  // namespace
}  // namespace rackfs::paxos
