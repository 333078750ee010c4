// What a master makes of files that a crash or its disk has left behind.
#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "paxos/backup/backup.h"
#include "paxos/storage/storage_layout.h"
#include "paxos/testing/group_test_fixture.h"
#include "runtime/file_utilities.h"

namespace rackfs::paxos {
namespace {

constexpr uint64_t kBlockBytes = Buffer::kAlignment;

class StoredStateTest : public GroupTest {
 protected:
  // Runs `procedure` on the directory of the stopped `master`.
  template <typename Procedure>
  auto RunOffline(SimulatedMaster& master, Procedure procedure) {
    SimulatedProcess& process = master.host.StartProcess();
    const auto disk = *process.GetRuntime().OpenDisk(SimulatedGroup::kDataDirectory);
    PaxosOptions options = group_.GetOptions();
    options.name = master.member.name;
    auto result = world_.RunTask(process, procedure(process.GetRuntime(), *disk, options), 10min);
    master.host.CutPower();
    return result;
  }

  void CreateFile(SimulatedMaster& master, const std::string& path, size_t size) {
    ASSERT_OK(RunOffline(master, [&](Runtime&, Disk& disk, const PaxosOptions&) {
      return WriteChecksummedFile(disk, path, std::string(size, 'x'));
    }));
  }

  // Makes the stopped `master` a group of its own, and returns the commands that it has.
  uint64_t CountSalvagedCommands(SimulatedMaster& master) {
    group_.GetOptions().initial_members = {master.member};
    const auto epoch =
        RunOffline(master, [](Runtime& runtime, Disk& disk, const PaxosOptions& options) {
          return RestoreFromSurvivor(runtime, disk, options, /*allow_damage=*/true,
                                     SuffixPolicy::kKeep);
        });
    EXPECT_OK(epoch);
    if (!epoch.ok()) return 0;
    group_.Start(master);
    return ElectsLeader() ? GetLeaderCommandCount() : 0;
  }

  // Returns the end of the last record in the master's only segment.
  static uint64_t FindLogEnd(const SimulatedMaster& master) {
    const std::string bytes = master.disk.ReadFile(FindFiles(master.disk, ".log").at(0)).value();
    return (bytes.find_last_not_of('\0') / kBlockBytes + 1) * kBlockBytes;
  }

  static void MakeLogUnreadable(SimulatedMaster& master, uint64_t offset) {
    ASSERT_OK(master.disk.SetFileFaults(FindFiles(master.disk, ".log").at(0),
                                        {.unreadable_offset = offset}));
  }
};

TEST_F(StoredStateTest, FilesOfAnInterruptedSnapshotDoNotFillTheDisks) {
  constexpr size_t kSnapshotBytes = 4 * kMiB;
  group_.SetSnapshotPaddingBytes(kSnapshotBytes);
  settings_.snapshot_log_bytes = 64 * kKiB;
  StartGroup(50);
  world_.RunFor(5s);
  for (const char* path : {"paxos/incoming-snapshot", "paxos/0000000000000001.snapshot"}) {
    SCOPED_TRACE(path);
    CutAllPower();
    for (SimulatedMaster& master : masters_) {
      master.disk.GetConditions().capacity_bytes = 3 * kSnapshotBytes - 512 * kKiB;
      CreateFile(master, path, kSnapshotBytes - kMiB);
    }
    group_.StartAll();
    for (int count = 0; count < 60; ++count) {
      ASSERT_OK(group_.Propose(group_.WaitForLeader(), std::string(128 * kKiB, 'c')));
      world_.RunFor(1s);
    }
  }
}

TEST_F(StoredStateTest, SnapshotWithoutSpaceStartsNoSegmentForEachAttempt) {
  group_.SetSnapshotPaddingBytes(4 * kMiB);
  settings_.snapshot_log_bytes = 64 * kKiB;
  StartGroup(50);
  world_.RunFor(5s);
  SimulatedDisk& disk = masters_[0].disk;
  disk.GetConditions().capacity_bytes = disk.GetUsedBytes() + 3 * kMiB;
  ASSERT_OK(group_.Propose(group_.WaitForLeader(), std::string(kMiB, 'c')));
  world_.RunFor(5s);
  const size_t segment_count = FindFiles(disk, ".log").size();
  for (int count = 0; count < 7; ++count) {
    group_.CommitCommands(1);
    world_.RunFor(2s);
  }
  EXPECT_LE(FindFiles(disk, ".log").size(), segment_count + 1);
}

TEST_F(StoredStateTest, RecordsBeforeAnUnreadableBlockAreSalvaged) {
  StartGroup(20);
  CutAllPower();
  MakeLogUnreadable(masters_[0], FindLogEnd(masters_[0]));
  EXPECT_EQ(CountSalvagedCommands(masters_[0]), 20U);
}

TEST_F(StoredStateTest, UnreadableBlockThatWasNeverUsedIsNoDamage) {
  StartGroup(20);
  CutAllPower();
  for (SimulatedMaster& master : masters_) {
    MakeLogUnreadable(master, FindLogEnd(master) + 2 * kBlockBytes);
  }
  group_.StartAll();
  world_.RunFor(1min);
  ASSERT_TRUE(ElectsLeader());
  EXPECT_EQ(GetLeaderCommandCount(), 20U);
}

TEST_F(StoredStateTest, SurvivorWithDamagedManifestIsSalvagedFromItsFiles) {
  settings_.snapshot_log_bytes = 128 * kKiB;
  StartGroup(100);
  for (int count = 0; count < 3; ++count) {
    group_.Start(masters_[0]);
    ASSERT_TRUE(group_.WaitUntilConverged());
    group_.CommitCommands(1);
  }
  ASSERT_TRUE(group_.WaitUntilConverged());
  CutAllPower();
  ASSERT_OK(masters_[0].disk.FlipBit("paxos/manifest", 20));
  // A start without a quorum replaces the manifest with one that names none of the files.
  StartMasters({0});
  world_.RunFor(5s);
  CutAllPower();
  EXPECT_EQ(CountSalvagedCommands(masters_[0]), 103U);
}

TEST_F(StoredStateTest, DamageThatTheSnapshotCoversLosesNoLaterRecord) {
  settings_.snapshot_log_bytes = kMiB;
  StartGroup(1);
  // A follower stores the next entry before it applies the one that starts the snapshot.
  SimulatedMaster& follower = *group_.GetFollowers().front();
  SimulatedDisk& disk = follower.disk;
  uint64_t command_count = 1;
  for (; FindFiles(disk, ".snapshot").empty(); ++command_count) group_.CommitCommands(1);
  group_.CommitCommands(5);
  ASSERT_TRUE(group_.WaitUntilConverged());
  // A power cut can undo the removal of obsolete segments.
  const std::vector<std::string> paths = FindFiles(disk, ".log");
  CutAllPower();
  // The longer segment was open when the snapshot began.
  const auto get_size = [&](const std::string& path) {
    return disk.ReadFile(path).value().find_last_not_of('\0');
  };
  ASSERT_EQ(paths.size(), 2U);
  ASSERT_OK(disk.FlipBit(std::ranges::max(paths, {}, get_size), kBlockBytes + 20));
  EXPECT_EQ(CountSalvagedCommands(follower), command_count + 5);
}

TEST_F(StoredStateTest, IdleMastersReplaceADamagedSegment) {
  settings_.verification_interval = 5s;
  StartGroup(5);
  for (SimulatedMaster& master : masters_) {
    ASSERT_OK(master.disk.FlipBit(FindFiles(master.disk, ".log").at(0), 20));
  }
  // One verification must suffice.
  world_.RunFor(settings_.verification_interval);
  CutAllPower();
  group_.StartAll();
  ASSERT_TRUE(ElectsLeader());
  EXPECT_EQ(GetLeaderCommandCount(), 5U);
}

// The last record of each stopped master is acknowledged and exists only as a copy.
class LoaderWriteFailureTest : public StoredStateTest {
 protected:
  static constexpr uint64_t kCommandCount = 5;

  void SetUp() override {
    StartGroup(kCommandCount);
    world_.RunFor(1s);
    CutAllPower();
    for (SimulatedMaster& master : masters_) {
      ASSERT_OK(master.disk.TruncateFile(FindFiles(master.disk, ".log").at(0),
                                         FindLogEnd(master) - kBlockBytes));
    }
  }

  void SetDiskConditions(const DiskConditions& conditions) {
    for (SimulatedMaster& master : masters_) master.disk.GetConditions() = conditions;
  }

  // Starts the masters, and fails the syncs that follow the first write of each.
  void StartWithFailingWrites(uint64_t failing_sync_count) {
    for (SimulatedMaster& master : masters_) {
      const uint64_t written_bytes = master.disk.GetCounters().written_bytes;
      group_.Start(master);
      ASSERT_TRUE(world_.RunUntil(
          [&] { return master.disk.GetCounters().written_bytes > written_bytes; }, 2min));
      master.disk.GetConditions().failing_sync_count = failing_sync_count;
    }
  }

  void ExpectAllCommands() {
    ASSERT_TRUE(ElectsLeader());
    EXPECT_EQ(GetLeaderCommandCount(), kCommandCount);
  }

  void ExpectFailedStartAndIntactRestart() {
    world_.RunFor(70s);
    for (const SimulatedMaster& master : masters_) {
      EXPECT_TRUE(absl::IsUnavailable(master.start_status.value_or(absl::OkStatus())));
    }
    SetDiskConditions({});
    world_.RunFor(5s);
    group_.StartAll();
    ExpectAllCommands();
  }
};

TEST_F(LoaderWriteFailureTest, FullDiskDelaysTheStart) {
  SetDiskConditions({.is_full = true});
  group_.StartAll();
  world_.RunFor(5s);
  SetDiskConditions({});
  ExpectAllCommands();
}

TEST_F(LoaderWriteFailureTest, FullDiskReleasesTheReserveOrTheIncomingSnapshot) {
  for (size_t index = 0; index < masters_.size(); ++index) {
    SimulatedDisk& disk = masters_[index].disk;
    CreateFile(masters_[index], index % 2 == 0 ? kReservePath : kIncomingSnapshotPath, kMiB);
    disk.GetConditions().capacity_bytes = disk.GetUsedBytes();
  }
  group_.StartAll();
  ExpectAllCommands();
  EXPECT_TRUE(group_.WaitUntilConverged());
}

TEST_F(LoaderWriteFailureTest, TransientErrorIsRetried) {
  StartWithFailingWrites(/*failing_sync_count=*/1);
  ExpectAllCommands();
}

TEST_F(LoaderWriteFailureTest, TransientErrorAfterTheReadTimeoutIsRetried) {
  for (SimulatedMaster& master : masters_) {
    const uint64_t end_offset = FindLogEnd(master);
    ASSERT_OK(
        master.disk.TruncateFile(FindFiles(master.disk, ".log").at(0), end_offset + kBlockBytes));
    MakeLogUnreadable(master, end_offset);
  }
  StartWithFailingWrites(/*failing_sync_count=*/10);
  ExpectAllCommands();
}

TEST_F(LoaderWriteFailureTest, PersistentWriteErrorFailsTheStart) {
  StartWithFailingWrites(/*failing_sync_count=*/UINT64_MAX);
  ExpectFailedStartAndIntactRestart();
}

TEST_F(LoaderWriteFailureTest, PersistentSyncErrorFailsTheStart) {
  SetDiskConditions({.failing_sync_count = UINT64_MAX});
  group_.StartAll();
  ExpectFailedStartAndIntactRestart();
}

TEST_F(LoaderWriteFailureTest, ReadOnlyDiskFailsTheStart) {
  SetDiskConditions({.is_read_only = true});
  group_.StartAll();
  ExpectFailedStartAndIntactRestart();
}

TEST_F(LoaderWriteFailureTest, RetriesAreLoggedOnce) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1000);
  const std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
  SetDiskConditions({.is_full = true});
  StartMasters({0});
  world_.RunFor(5s);
  spdlog::set_default_logger(previous_logger);
  EXPECT_THAT(sink->last_formatted(), testing::Contains(testing::HasSubstr("retrying")).Times(1));
}

// The sector of each master's last record can be neither read nor written.
class UnwritableSectorTest : public LoaderWriteFailureTest {
 protected:
  void SetUp() override {
    LoaderWriteFailureTest::SetUp();
    for (SimulatedMaster& master : masters_) {
      const std::string path = FindFiles(master.disk, ".log").at(0);
      const uint64_t offset = FindLogEnd(master);
      ASSERT_OK(master.disk.TruncateFile(path, offset + 4 * kBlockBytes));
      ASSERT_OK(master.disk.SetFileFaults(
          path, {.unreadable_offset = offset, .unwritable_offset = offset}));
      master.disk.GetConditions().survival_probability = 0;
    }
  }

  absl::StatusOr<MasterDirectoryInfo> InspectFirstMaster() {
    return RunOffline(masters_[0], InspectMasterDirectory);
  }
};

TEST_F(UnwritableSectorTest, MastersStartAndKeepTheRecord) {
  group_.StartAll();
  world_.RunFor(1min);
  ASSERT_NO_FATAL_FAILURE(ExpectAllCommands());
  // The records of the election have replaced the copies.
  CutAllPower();
  group_.StartAll();
  ExpectAllCommands();
}

TEST_F(UnwritableSectorTest, RecoveryKeepsTheRecord) {
  EXPECT_EQ(CountSalvagedCommands(masters_[0]), kCommandCount);
}

TEST_F(UnwritableSectorTest, ReplacedSegmentKeepsTheDamageOfTheNextRecord) {
  const uint64_t offset = FindLogEnd(masters_[0]);
  ASSERT_OK(masters_[0].disk.SetFileFaults(
      FindFiles(masters_[0].disk, ".log").at(0),
      {.unreadable_offset = offset + kBlockBytes, .unwritable_offset = offset}));
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK_AND_ASSIGN(const MasterDirectoryInfo info, InspectFirstMaster());
    EXPECT_TRUE(info.is_damaged);
  }
}

class CopyReadFailureTest : public LoaderWriteFailureTest {
 protected:
  void SetCopyFaults(const SimulatedInode::Faults& faults) {
    for (SimulatedMaster& master : masters_) {
      for (const char* path : {"paxos/tail0", "paxos/tail1"}) {
        ASSERT_OK(master.disk.SetFileFaults(path, faults));
      }
    }
  }

  void StartWithTransientCopyFaults(const SimulatedInode::Faults& faults) {
    SetCopyFaults(faults);
    group_.StartAll();
    world_.RunFor(5s);
    SetCopyFaults({});
  }
};

TEST_F(CopyReadFailureTest, TransientReadErrorLosesNoRecord) {
  StartWithTransientCopyFaults({.unreadable_offset = 0});
  ExpectAllCommands();
}

TEST_F(CopyReadFailureTest, TransientOpenErrorLosesNoRecord) {
  StartWithTransientCopyFaults({.is_unopenable = true});
  ExpectAllCommands();
}

TEST_F(CopyReadFailureTest, ErrorOfAnEarlierFileDoesNotShortenTheRetries) {
  for (SimulatedMaster& master : masters_) {
    ASSERT_OK(master.disk.SetFileFaults("paxos/manifest", {.unreadable_offset = 0}));
  }
  SetCopyFaults({.unreadable_offset = 0});
  group_.StartAll();
  world_.RunFor(55s);
  for (SimulatedMaster& master : masters_)
    ASSERT_OK(master.disk.SetFileFaults("paxos/manifest", {}));
  world_.RunFor(15s);
  SetCopyFaults({});
  ExpectAllCommands();
}

TEST_F(CopyReadFailureTest, ExhaustedDescriptorsFailTheStart) {
  // The segment is open while the loader opens a copy.
  SetDiskConditions({.descriptor_limit = 1});
  group_.StartAll();
  ExpectFailedStartAndIntactRestart();
}

}  // namespace
}  // namespace rackfs::paxos
