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
