#include "metadata/queries/snapshot_charge_scan.h"

#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

// The parameter is the budget of a step.
class SnapshotChargeTest : public StateFixture, public testing::WithParamInterface<int64_t> {
 protected:
  void SetUp() override {
    ApplyText("cluster {raise_feature_level {feature_level: 4}}");
    AddTeam("video");
    ASSERT_OK(Mutate("set_quota {team: 'video' max_bytes: 1000}"));
    SelectClient("video");
    ASSERT_OK(PutFile("/video/live/large", 800));
    PutFiles("/video/live/small", 20);
  }

  absl::Status CreateSnapshot(const std::string& destination, int duration_ms = 1000,
                              const std::string& source = "/video/live") {
    return Mutate(StrFormat("create_snapshot {source: '%s' destination: '%s' "
                            "read_only_duration_ms: %d}",
                            source, destination, duration_ms))
        .status();
  }

  absl::Status Overwrite(const std::string& path, uint64_t offset, uint64_t length) {
    return CommitData(StrFormat("file {path: '%s'} write_at {offset: %d}", path, offset), length)
        .status();
  }

  void Purge(const std::string& path) {
    ASSERT_OK(Mutate(StrFormat("remove {path: '%s' recursive: true purge: true}", path)));
  }

  uint64_t GetUsedBytes() { return Query("list_teams {team: 'video'}")->teams(0).used_bytes(); }

  SnapshotChargeScan StartScan() {
    const Tables& tables = GetState().GetTables();
    return {tables, *tables.teams.FindTeam("video")};
  }

  // Returns the text of the resulting command.
  std::string FinishScan(SnapshotChargeScan& scan) {
    const Tables& tables = GetState().GetTables();
    while (!scan.Advance(tables, GetParam())) {
    }
    return StrFormat("set_snapshot_charges {%s}",
                     scan.GetChangedCharges(tables).ShortDebugString());
  }

  // Also reloads the state.
  uint64_t ScanUsedBytes() {
    SnapshotChargeScan scan = StartScan();
    ApplyText(FinishScan(scan));
    EXPECT_OK(LoadRecords(GetRecords(), GetState()));
    return GetUsedBytes();
  }
};

TEST_P(SnapshotChargeTest, ChargesOnlyTheBytesThatSnapshotsAloneKeep) {
  ASSERT_OK(CreateSnapshot("/video/first"));
  EXPECT_EQ(ScanUsedBytes(), 820);
  ASSERT_OK(CreateSnapshot("/video/second", 2000));
  EXPECT_EQ(GetUsedBytes(), 820);
  EXPECT_EQ(ScanUsedBytes(), 820);

  ASSERT_OK(Overwrite("/video/live/large", 100, 30));
  ASSERT_OK(Overwrite("/video/live/large", 120, 30));
  Purge("/video/live/small/f00007");
  EXPECT_EQ(ScanUsedBytes(), 819 + 50 + 1);

  AdvanceTime(1000);
  Purge("/video/first");
  EXPECT_EQ(GetUsedBytes(), 819 + 50 + 1);
  Purge("/video/live");
  EXPECT_EQ(ScanUsedBytes(), 820);
  EXPECT_THAT(PutFile("/video/new", 181), HasReason(ErrorReason::kQuotaExceeded));
  EXPECT_OK(PutFile("/video/new", 180));
}

TEST_P(SnapshotChargeTest, CompactionChangesNoCharge) {
  const auto compact_file = [&](const std::string& path) {
    SelectClient("admin");
    const proto::Extent extent = LookUpFileId(GetFileInfo(path)->file_id())->extents(0).extent();
    ASSERT_OK(CommitData(StrFormat("file {path: '%s'} compact {expected_extents {%s}}", path,
                                   extent.ShortDebugString()),
                         extent.length()));
    SelectClient("video");
  };
  for (const char* path : {"/video/first", "/video/second"}) {
    ASSERT_OK(CreateSnapshot(path));
    EXPECT_EQ(ScanUsedBytes(), 820);
  }
  compact_file("/video/live/large");
  compact_file("/video/first/large");
  EXPECT_EQ(ScanUsedBytes(), 820);
  Purge("/video/live/large");
  EXPECT_EQ(ScanUsedBytes(), 820);
}

TEST_P(SnapshotChargeTest, BytesInTheTrashAreChargedOnlyThere) {
  ASSERT_OK(CreateSnapshot("/video/copy", 1000, "/video/live/large"));
  ASSERT_OK(Mutate("remove {path: '/video/live/large'}"));
  EXPECT_EQ(ScanUsedBytes(), 20);
  ASSERT_OK(Mutate("purge_trash {path: '/video'}"));
  EXPECT_EQ(ScanUsedBytes(), 820);
}

TEST_P(SnapshotChargeTest, ExpiredSnapshotIsChargedInFullFromItsFirstChange) {
  ASSERT_OK(Mutate("create_directory {path: '/video/parent'}"));
  for (const char* name : {"first", "second", "parent/third"}) {
    ASSERT_OK(CreateSnapshot(StrFormat("/video/%s", name)));
    EXPECT_EQ(ScanUsedBytes(), 820);
  }
  AdvanceTime(1000);
  EXPECT_EQ(ScanUsedBytes(), 820);
  Purge("/video/first/small/f00000");
  EXPECT_EQ(GetUsedBytes(), 820 + 819);
  ASSERT_OK(Mutate("remove {path: '/video/second' recursive: true}"));
  Purge("/video/parent");
  EXPECT_EQ(GetUsedBytes(), 820 + 819);
  EXPECT_EQ(ScanUsedBytes(), 820 + 819);
}

TEST_P(SnapshotChargeTest, SnapshotOfAnotherTeamsDataIsChargedAtOnce) {
  SelectClient("admin");
  ASSERT_OK(PutFile("/other/file", 100));
  ASSERT_OK(CreateSnapshot("/video/copy", 1000, "/other"));
  EXPECT_EQ(GetUsedBytes(), 920);
  EXPECT_EQ(ScanUsedBytes(), 920);
  EXPECT_THAT(CreateSnapshot("/video/copy2", 1000, "/other"),
              HasReason(ErrorReason::kQuotaExceeded));
}

TEST_P(SnapshotChargeTest, WritesInPlaceCannotMultiplyTheQuota) {
  proto::AllocateChunks request;
  request.set_chunk_bytes(100);
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK(CreateSnapshot(StrFormat("/video/copy%d", index)));
    ASSERT_OK(Overwrite("/video/live/large", 0, 800));
    EXPECT_EQ(ScanUsedBytes(), 820 + 800 * (index + 1));
    const TeamTable& teams = GetState().GetTables().teams;
    EXPECT_EQ(teams.CountAllocatableChunks(*teams.FindTeam("video"), {}, request).ok(), index < 2);
  }
}

TEST_P(SnapshotChargeTest, UnscannedSnapshotsAreLimitedToTheQuota) {
  ASSERT_OK(CreateSnapshot("/video/first"));
  ASSERT_OK(CreateSnapshot("/video/small", 1000, "/video/live/small"));
  Purge("/video/live");
  ASSERT_OK(PutFile("/video/live/large", 161));
  EXPECT_THAT(CreateSnapshot("/video/second"), HasReason(ErrorReason::kOverloaded));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_THAT(CreateSnapshot("/video/second"), HasReason(ErrorReason::kOverloaded));

  EXPECT_EQ(ScanUsedBytes(), 820 + 161);
  EXPECT_OK(CreateSnapshot("/video/second"));
}

TEST_P(SnapshotChargeTest, ScanDoesNotCoverASnapshotThatIsCreatedAfterItsStart) {
  SnapshotChargeScan scan = StartScan();
  ASSERT_OK(CreateSnapshot("/video/first"));
  ApplyText(FinishScan(scan));
  EXPECT_THAT(CreateSnapshot("/video/second"), HasReason(ErrorReason::kOverloaded));
}

TEST_P(SnapshotChargeTest, TeamWithoutAQuotaDoesNotWaitForAScan) {
  SelectClient("admin");
  ASSERT_OK(Mutate("set_quota {team: 'video' max_bytes: 0}"));
  ASSERT_OK(CreateSnapshot("/video/first"));
  EXPECT_OK(CreateSnapshot("/video/second"));
}

TEST_P(SnapshotChargeTest, RemovalOfTheChargedSnapshotChargesThoseThatShareItsBytes) {
  ASSERT_OK(CreateSnapshot("/video/first"));
  Purge("/video/live");
  EXPECT_EQ(ScanUsedBytes(), 820);
  ASSERT_OK(CreateSnapshot("/video/second", 1000, "/video/first"));
  AdvanceTime(1000);

  Purge("/video/first");

  EXPECT_EQ(GetUsedBytes(), 820);
  EXPECT_EQ(ScanUsedBytes(), 820);
}

TEST_P(SnapshotChargeTest, RemovalDuringAScanChargesTheSnapshotsThatShareItsBytes) {
  ASSERT_OK(CreateSnapshot("/video/first"));
  Purge("/video/live");
  EXPECT_EQ(ScanUsedBytes(), 820);
  ASSERT_OK(CreateSnapshot("/video/second", 2000, "/video/first"));
  AdvanceTime(2000);
  SnapshotChargeScan scan = StartScan();
  const std::string command = FinishScan(scan);

  Purge("/video/second");
  ApplyText(command);

  EXPECT_EQ(GetUsedBytes(), 820);
}

TEST_P(SnapshotChargeTest, NextScanReleasesTheChargeOfARemovedSnapshot) {
  ASSERT_OK(CreateSnapshot("/video/first"));
  ASSERT_OK(Overwrite("/video/live/large", 0, 100));
  EXPECT_EQ(ScanUsedBytes(), 920);
  ASSERT_OK(CreateSnapshot("/video/second"));
  AdvanceTime(1000);

  Purge("/video/first");

  EXPECT_EQ(ScanUsedBytes(), 820);
}

TEST_P(SnapshotChargeTest, TemporaryCopiesHideAtMostTwiceTheQuota) {
  Purge("/video/live");
  SelectClient("admin");
  ASSERT_OK(Mutate("set_quota {team: 'video' max_bytes: 0}"));
  for (int index = 0; index < 5; ++index) {
    ASSERT_OK(PutFile("/video/file", 900));
    ASSERT_OK(CreateSnapshot(StrFormat("/video/kept%d", index), 1000, "/video/file"));
    Purge("/video/file");
    ASSERT_OK(Mutate(StrFormat("create_directory {path: '/video/directory%d'}", index)));
  }
  ASSERT_OK(Mutate("set_quota {team: 'video' max_bytes: 1000}"));
  const Tables& tables = GetState().GetTables();
  SnapshotChargeScan scan = StartScan();
  // Lists the team's directory. The scan then visits the last entry first.
  ASSERT_FALSE(scan.Advance(tables, 11));
  for (int index = 4; index >= 0; --index) {
    const std::string copy = StrFormat("/video/directory%d/copy", index);
    ASSERT_OK(Mutate(
        StrFormat("create_snapshot {source: '/video/kept%d' destination: '%s'}", index, copy)));
    // One step each for the directory, its entry, the file and its extent.
    ASSERT_FALSE(scan.Advance(tables, 4));
    Purge(copy);
  }

  ApplyText(FinishScan(scan));

  EXPECT_EQ(GetUsedBytes(), 3 * 900);
}

INSTANTIATE_TEST_SUITE_P(Budgets, SnapshotChargeTest, testing::Values(1, 7, 1000));

}  // namespace
}  // namespace rackfs::metadata
