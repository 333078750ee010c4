#include "metadata/snapshot/state_snapshot.h"

#include <functional>

#include "metadata/state_fixture.h"
#include "proto/metadata_snapshot.pb.h"

namespace rackfs::metadata {
namespace {

constexpr size_t kExtentLengthOffset = 12;

// The inode slots are 0 for the root, 1 for /d/f, 2 for /d and 3 for /d/g.
class StateSnapshotTest : public StateFixture {
 protected:
  StateSnapshotTest() {
    EXPECT_OK(PutFile("/d/f", 10));
    EXPECT_OK(PutFile("/d/g", 10));
  }

  absl::Status LoadEditedRecord(size_t index,
                                const std::function<void(proto::MetadataRecord&)>& edit) {
    std::vector<std::string> records = GetRecords();
    proto::MetadataRecord record;
    EXPECT_TRUE(record.ParseFromString(records[index].substr(1)));
    edit(record);
    records[index] = records[index][0] + record.SerializeAsString();
    return LoadRecords(records, GetState());
  }
};

TEST_F(StateSnapshotTest, ReaderIsUnaffectedByLaterCommands) {
  const std::vector<std::string> expected = GetRecords();
  const std::unique_ptr<SnapshotReader> reader = GetState().CreateSnapshotReader();
  ASSERT_OK(CommitData("file {path: '/d/f'} record_append {}", 1));
  ASSERT_OK(Mutate("remove {path: '/d' recursive: true purge: true}"));
  AddTeam("a");
  EXPECT_TRUE(ReadRecords(*reader) == expected);
}

TEST_F(StateSnapshotTest, RefusesUnknownVersion) {
  EXPECT_THAT(
      LoadEditedRecord(0,
                       [](auto& record) {
                         record.mutable_header()->set_format_version(kSnapshotFormatVersion + 1);
                       }),
      HasCode(StatusCode::kUnimplemented));
}

TEST_F(StateSnapshotTest, RefusesMissingRecord) {
  const std::vector<std::string> records = GetRecords();
  for (int index = 0; index < std::ssize(records); ++index) {
    std::vector<std::string> incomplete = records;
    incomplete.erase(incomplete.begin() + index);
    EXPECT_THAT(LoadRecords(incomplete, GetState()), HasCode(StatusCode::kDataLoss)) << index;
  }
}

TEST_F(StateSnapshotTest, RefusesInconsistentRecords) {
  const std::function<void(proto::MetadataRecord&)> edits[] = {
      [](auto& record) { record.mutable_inodes(2)->set_parent(2); },
      [](auto& record) { record.mutable_inodes(1)->set_parent(3); },
      [](auto& record) { record.mutable_inodes(1)->set_name("g"); },
      [](auto& record) { record.mutable_inodes(1)->set_state(9); },
      [](auto& record) { record.mutable_inodes(1)->mutable_file()->add_segment_slots(7); },
      [](auto& record) { record.mutable_inodes(2)->mutable_directory()->set_byte_count(1); },
      [](auto& record) { record.mutable_segments(0)->pop_back(); },
      [](auto& record) { record.mutable_segments(0)->front() ^= 4; },
      [](auto& record) { --record.mutable_segments(0)->at(kExtentLengthOffset); },
      [](auto& record) { record.mutable_sessions(0)->set_team_id(5); }};
  for (const auto& edit : edits) {
    EXPECT_THAT(LoadEditedRecord(1, edit), HasCode(StatusCode::kDataLoss)) << &edit - edits;
  }
}

// Its segments and its inodes fill several records each, which load on several threads.
class LargeSnapshotTest : public StateSnapshotTest {
 protected:
  LargeSnapshotTest() {
    AddTeam("a");
    SelectClient("a");
    for (int index = 0; index < 8; ++index) PutFiles(StrFormat("/a/tree/%d", index), 10'000);
    EXPECT_OK(Mutate("update_file {file {path: '/a/tree/3/f00007'} set_attributes {key: 'k'}}"));
    EXPECT_OK(Mutate("remove {path: '/a/tree/1' recursive: true}"));
    EXPECT_OK(Mutate("remove {path: '/a/tree/2/f00005' purge: true}"));
    EXPECT_OK(Mutate("create_snapshot {source: '/a/tree' destination: '/a/copy'}"));
  }
};

TEST_F(LargeSnapshotTest, LoadRestoresIndexesAndChargesAndRefusesAnyInvalidRecord) {
  const auto get_charged_bytes = [&] {
    return GetState().GetMemoryBudget({}).GetTeamBytes(GetClient().principal.team_id);
  };
  const int64_t expected_bytes = get_charged_bytes();
  const std::vector<std::string> expected_names = ListNames("/a/tree/5");
  const std::vector<std::string> records = GetRecords();
  ASSERT_OK(LoadRecords(records, GetState()));
  EXPECT_TRUE(GetRecords() == records);
  EXPECT_EQ(get_charged_bytes(), expected_bytes);
  EXPECT_EQ(ListNames("/a/tree/5"), expected_names);
  EXPECT_EQ(GetFileInfo("/a/tree/7/f09999").value().size(), 1U);

  size_t edited_count = 0;
  for (size_t index = 2; records[index][0] == static_cast<char>(RecordKind::kMetadata); ++index) {
    const auto damage_item = [](proto::MetadataRecord& record) {
      if (record.inodes().empty()) return record.mutable_segments(0)->push_back(0);
      record.mutable_inodes(0)->set_state(9);
    };
    EXPECT_THAT(LoadEditedRecord(index, damage_item), HasCode(StatusCode::kDataLoss)) << index;
    ++edited_count;
  }
  EXPECT_GE(edited_count, 4);
}

TEST_F(StateSnapshotTest, ObserverSurvivesInstallation) {
  struct Observer : ClusterObserver {
    void OnChunkChanged(ChunkId /*chunk_id*/) override { ++change_count; }
    void OnServerChanged(ServerIndex /*server_index*/) override {}
    void OnDeletionScheduled(DiskIndex /*disk_index*/) override {}
    int change_count = 0;
  } observer;
  GetState().SetClusterObserver(&observer);
  EXPECT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_OK(PutFile("/h", 1));
  GetState().SetClusterObserver(nullptr);
  EXPECT_GT(observer.change_count, 0);
}

}  // namespace
}  // namespace rackfs::metadata
