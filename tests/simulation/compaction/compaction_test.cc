// Scenarios for compaction, observed at clients, disks and links.
#include <map>

#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

constexpr uint64_t kSmallFileBytes = 100'000;
constexpr size_t kRecordCount = 200;

class CompactionTest : public ControlTest {
 protected:
  CompactionTest() { options_.master.compaction_interval = 1s; }

  Buffer GenerateBytes(size_t size) {
    return Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(size));
  }

  void SetCompactionRate(double fraction) {
    ASSERT_OK(Administer([&](proto::AdministrationRequest& request) {
      request.mutable_update_background_policy()->set_rebalance_rate(fraction);
    }));
  }

  // Alternates between two files, so that no extents merge.
  void AppendRecords(size_t record_count) {
    for (size_t index = 0; index < 2 * record_count; ++index) {
      const std::string path = index % 2 == 0 ? "/records" : "/other_records";
      const Buffer record = GenerateBytes(500);
      if (!contents_.contains(path)) {
        ASSERT_OK(client_.RunTask(client_.core->OpenOrCreateFile(path)));
      }
      ASSERT_OK(client_.RunTask(client_.core->AppendRecord(path, record)));
      contents_[path] += record.GetView();
    }
  }

  // Writes files that share chunks, and purges all but every `stride`th one.
  void CreateSparseChunks(size_t file_count, size_t stride) {
    for (size_t index = 0; index < file_count; ++index) {
      const std::string path = absl::StrFormat("/small/%d", index);
      const Buffer content = GenerateBytes(kSmallFileBytes);
      ASSERT_OK(client_.RunTask(
          client_.core->WriteFile({.path = path, .create_parents = true}, content)));
      if (index % stride == 0) {
        contents_[path] = content.GetView();
      } else {
        ASSERT_OK(client_.RunTask(client_.core->Remove(path, {.purge = true})));
      }
    }
  }

  void CreateSnapshots(const std::string& source, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      ASSERT_OK(client_.RunTask(
          client_.core->CreateSnapshot(source, absl::StrFormat("/snapshot%d", index))));
    }
  }

  void LockFile(const std::string& path) {
    const int64_t end_unix_ms = client_.process->GetRuntime().GetUnixTimeMs() + ToMilliseconds(1h);
    ASSERT_OK(
        client_.RunTask(client_.core->UpdateFile(path, {.retain_until_unix_ms = end_unix_ms})));
  }

  FileInfo FetchFileInfo(const std::string& path) {
    return client_.RunTask(client_.core->GetFileInfo(path)).value();
  }

  uint64_t GetLiveBytes() const {
    uint64_t byte_count = content_.size();
    for (const auto& [path, content] : contents_) byte_count += content.size();
    return byte_count;
  }

  // Returns the size of all replica files divided by the replica count.
  uint64_t GetStoredBytes() {
    uint64_t byte_count = 0;
    for (const ServerNode* node : SelectNodes()) {
      for (const std::string& path : node->disks.front()->ListFiles()) {
        if (path.starts_with("replicas/"))
          byte_count += node->disks.front()->ReadFile(path)->size();
      }
    }
    return byte_count / kReplicaCount;
  }

  void ExpectContents() {
    for (const auto& [path, content] : contents_) {
      ASSERT_OK_AND_ASSIGN(const Buffer bytes, client_.RunTask(client_.core->ReadFile(path)));
      EXPECT_TRUE(bytes.GetView() == content) << path;
    }
    ExpectFullRedundancy();
  }

  std::map<std::string, std::string> contents_;
};

TEST_F(CompactionTest, ChargesEachTeamForTheChunkOfItsFiles) {
  StartCluster(1);
  SetCompactionRate(0);
  std::map<std::string, TeamId> team_ids;
  for (const std::string team : {"first", "second"}) {
    const std::string path = "/" + team + "/file";
    team_ids[path] = client_.RunTask(client_.core->CreateTeam(team)).value().team_id;
    ASSERT_OK(client_.RunTask(client_.core->WriteFile({.path = path}, GenerateBytes(kMiB))));
    ASSERT_OK(client_.RunTask(client_.core->Truncate(path, kSmallFileBytes)));
  }

  SetCompactionRate(0.1);
  GetWorld().RunFor(5min);

  for (const auto& [path, team_id] : team_ids) {
    const FileLayout layout = client_.RunTask(client_.core->LocateFile(path)).value();
    const ChunkTable& chunks =
        cluster_->FindLeader()->master->GetState()->GetClusterState().GetChunks();
    EXPECT_EQ(chunks.GetOwner(layout.extents.front().chunk_id), team_id);
    EXPECT_EQ(chunks.GetOverhead(team_id).chunk_count, 1);
    EXPECT_EQ(chunks.GetOverhead(team_id).unreferenced_bytes, 0);
  }
}

TEST_F(CompactionTest, MergesRecordsWithoutChangingTheFileOrDisturbingAnOpenReader) {
  StartCluster(1);
  AppendRecords(kRecordCount);
  const FileInfo original = FetchFileInfo("/records");
  ASSERT_EQ(original.extent_count, kRecordCount);
  ASSERT_GT(GetStoredBytes(), 2 * GetLiveBytes());
  ASSERT_OK_AND_ASSIGN(const auto reader, client_.RunTask(client_.core->OpenReader("/records")));

  GetWorld().RunFor(30s);

  const FileInfo compacted = FetchFileInfo("/records");
  EXPECT_EQ(compacted.extent_count, 1);
  EXPECT_EQ(compacted.version, original.version);
  EXPECT_EQ(compacted.modification_time_unix_ns, original.modification_time_unix_ns);
  EXPECT_LT(GetStoredBytes(), GetLiveBytes() * 11 / 10);
  ASSERT_OK_AND_ASSIGN(const Buffer bytes, client_.RunTask(reader->Read(0, original.size)));
  EXPECT_TRUE(bytes.GetView() == contents_["/records"]);
  ExpectContents();
}

TEST_F(CompactionTest, FreesPurgedBytesAndThenStops) {
  StartCluster(1);
  CreateSparseChunks(100, 5);
  GetWorld().RunFor(30s);
  EXPECT_LT(GetStoredBytes(), GetLiveBytes() * 12 / 10);
  ExpectContents();

  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  GetWorld().RunFor(30s);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

TEST_F(CompactionTest, WaitsUntilAFileIsNoLongerWritten) {
  StartCluster(1);
  AppendRecords(kRecordCount);
  // A truncation changes the file but lets its chunk be sealed.
  for (uint64_t size = contents_["/records"].size(), count = 0; count < 100; ++count) {
    ASSERT_OK(client_.RunTask(client_.core->Truncate("/records", --size)));
    GetWorld().RunFor(300ms);
  }
  EXPECT_EQ(FetchFileInfo("/other_records").extent_count, 1);
  EXPECT_EQ(FetchFileInfo("/records").extent_count, kRecordCount);
  GetWorld().RunFor(5s);
  EXPECT_EQ(FetchFileInfo("/records").extent_count, 1);
}

TEST_F(CompactionTest, LockedFilesDoNotKeepPurgedBytes) {
  StartCluster(1);
  SetCompactionRate(0);
  CreateSparseChunks(100, 5);
  for (const auto& [path, content] : contents_) LockFile(path);
  SetCompactionRate(1);
  GetWorld().RunFor(30s);
  EXPECT_LT(GetStoredBytes(), GetLiveBytes() * 12 / 10);
  ExpectContents();
  EXPECT_EQ(GetReason(client_.RunTask(client_.core->Remove("/small/0"))),
            ErrorReason::kRetentionLocked);
}

class BackupCompactionTest : public CompactionTest {
 protected:
  // Compacts files after a backup, and checks that the replicas that it references remain.
  void SetUp() override {
    options_.master.trash_lifetime = 10min;
    // The hold outlasts parity.interval, and the parity of one chunk would triple the stored bytes.
    options_.master.enable_parity = false;
    StartCluster(1);
    SetCompactionRate(0);
    AppendRecords(kRecordCount);
    GetWorld().RunFor(30s);
    StartBackup();
    FinishBackup();
    backup_replicas_ = ListReplicas(SelectNodes());
    SetCompactionRate(1);
    GetWorld().RunFor(30s);
    ASSERT_EQ(FetchFileInfo("/records").extent_count, 1);
    ASSERT_TRUE(HasBackupReplicas());
  }

  void StartBackup() {
    ASSERT_OK(Administer([](auto& request) { request.mutable_start_backup(); }));
  }

  void FinishBackup() {
    const LogIndex log_index = cluster_->FindLeader()->master->GetLog()->GetAppliedIndex();
    ASSERT_OK(Administer(
        [&](auto& request) { request.mutable_finish_backup()->set_log_index(log_index); }));
  }

  bool HasBackupReplicas() {
    return std::ranges::includes(ListReplicas(SelectNodes()), backup_replicas_);
  }

  std::set<std::string> backup_replicas_;
};

TEST_F(BackupCompactionTest, KeepsChunksUntilANewerBackupIsStored) {
  StartBackup();
  GetWorld().RunFor(30s);
  EXPECT_TRUE(HasBackupReplicas());
  FinishBackup();
  GetWorld().RunFor(30s);
  EXPECT_LT(GetStoredBytes(), GetLiveBytes() * 11 / 10);
  ExpectContents();
}

TEST_F(BackupCompactionTest, KeepsChunksForTheTrashLifetime) {
  GetWorld().RunFor(9min);
  EXPECT_TRUE(HasBackupReplicas());
  GetWorld().RunFor(1min);
  EXPECT_LT(GetStoredBytes(), GetLiveBytes() * 11 / 10);
  ExpectContents();
}

TEST_F(BackupCompactionTest, SnapshotOfTheStateContainsTheHolds) {
  MetadataState& original = *cluster_->FindLeader()->master->GetState();
  MetadataState copy;
  const auto reader = original.CreateSnapshotReader();
  const auto loader = copy.CreateSnapshotLoader();
  while (const auto record = reader->ReadRecord()) ASSERT_OK(loader->AddRecord(*record));
  ASSERT_OK(loader->Finish());
  loader->Install();
  const BackupHolds& expected = original.GetClusterState().GetBackupHolds();
  const BackupHolds& actual = copy.GetClusterState().GetBackupHolds();
  EXPECT_EQ(actual.GetHolds().size(), expected.GetHolds().size());
  EXPECT_EQ(actual.GetProgress().SerializeAsString(), expected.GetProgress().SerializeAsString());
  EXPECT_FALSE(actual.FindEndedHold(expected.GetProgress().start_unix_ms(), /*lifetime_ms=*/1));
}

class SnapshotCompactionTest : public CompactionTest,
                               public ::testing::WithParamInterface<size_t> {};

TEST_P(SnapshotCompactionTest, NeverIncreasesStoredBytes) {
  StartCluster(1);
  SetCompactionRate(0);
  CreateSparseChunks(100, 10);
  CreateSnapshots("/small", GetParam());
  GetWorld().RunFor(20s);
  const uint64_t original_bytes = GetStoredBytes();
  SetCompactionRate(1);
  GetWorld().RunFor(30s);
  // Ten copies of the live files would be as large as the chunks that they replace.
  EXPECT_LE(GetStoredBytes(), GetParam() == 1 ? original_bytes / 2 : original_bytes);
  ExpectContents();
}

INSTANTIATE_TEST_SUITE_P(SnapshotCount, SnapshotCompactionTest, ::testing::Values(1, 3, 30));

TEST_F(CompactionTest, FollowsTheRebalanceRateAndTheBandwidthCap) {
  options_.bandwidth = {.host_bandwidth = 4'000'000, .rack_bandwidth = 4'000'000};
  StartCluster(1);
  SetCompactionRate(0);
  CreateSparseChunks(300, 3);
  GetWorld().RunFor(30s);
  ASSERT_GT(GetStoredBytes(), 2 * GetLiveBytes());

  ObserveLinks();
  SetCompactionRate(0.25);
  GetWorld().RunFor(10s);
  const double slow_peak = observer_.GetPeakUtilization();
  SetCompactionRate(1);
  GetWorld().RunFor(60s);
  EXPECT_GT(observer_.GetPeakUtilization(), 2 * slow_peak);
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  EXPECT_LT(GetStoredBytes(), GetLiveBytes() * 12 / 10);
  ExpectContents();
}

TEST_F(CompactionTest, DoesNotDelayRackRepairBeyondItsBound) {
  options_.bandwidth = {.host_bandwidth = 4'000'000, .rack_bandwidth = 40'000'000};
  StartCluster(100);
  SetCompactionRate(0);
  CreateSparseChunks(900, 3);
  GetWorld().RunFor(30s);
  SetCompactionRate(1);
  EXPECT_LE(MeasureRackRepair(), 0);
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  GetWorld().RunFor(3min);
  ExpectContents();
}

TEST_F(CompactionTest, OutlastsTheSessionAndChunkTimeouts) {
  options_.master.chunk_idle_timeout = 2s;
  options_.master.session_timeout = 4s;
  StartCluster(1);
  SetCompactionRate(0.003);
  CreateSparseChunks(50, 5);
  GetWorld().RunFor(2min);
  EXPECT_LT(GetStoredBytes(), GetLiveBytes() * 12 / 10);
  ExpectContents();
}

}  // namespace
}  // namespace rackfs
