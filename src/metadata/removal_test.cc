#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class RemovalTest : public StateFixture {
 protected:
  void SetUp() override { ApplyText("cluster {raise_feature_level {feature_level: 3}}"); }

  absl::Status RemoveWithParents(const std::string& path) {
    return Mutate(StrFormat("remove {path: '%s' removes_empty_parents: true}", path)).status();
  }
};

TEST_F(RemovalTest, ExpectedFileIdProtectsAReplacement) {
  const FileId old_id = PutFile("/file", 1).value().file_id();
  const FileId new_id = PutFile("/file", 1).value().file_id();
  for (const FileId file_id : {FileId{0}, old_id}) {
    EXPECT_THAT(Mutate(StrFormat("remove {path: '/file' expected_file_id: %d}", file_id)),
                HasReason(ErrorReason::kFileChanged));
  }
  EXPECT_OK(Mutate(StrFormat("remove {path: '/file' expected_file_id: %d}", new_id)));
}

TEST_F(RemovalTest, RenameReplacesOnlyTheExpectedDestination) {
  const auto rename_onto = [&](const char* path, FileId file_id) {
    return Mutate(StrFormat(
        "rename {source: '/source' destination: '%s' overwrite: true expected_destination_id: %d}",
        path, file_id));
  };
  ASSERT_OK(PutFile("/source", 1));
  const FileId old_id = PutFile("/file", 1).value().file_id();
  const FileId new_id = PutFile("/file", 1).value().file_id();
  EXPECT_THAT(rename_onto("/file", old_id), HasReason(ErrorReason::kFileChanged));
  EXPECT_THAT(rename_onto("/missing", new_id), HasReason(ErrorReason::kFileChanged));
  EXPECT_OK(rename_onto("/file", new_id));
}

TEST_F(RemovalTest, RemovesOnlyEmptyParentsWithoutAttributes) {
  for (const char* path : {"/top/a/b/c/first", "/top/a/second", "/top/marked/d/third"}) {
    ASSERT_OK(PutFile(path, 1));
  }
  ASSERT_OK(Mutate("update_file {file {path: '/top/marked'} set_attributes {key: 'marker'}}"));

  ASSERT_OK(RemoveWithParents("/top/a/b/c/first"));
  EXPECT_THAT(ListNames("/top/a"), ElementsAre("second"));
  ASSERT_OK(RemoveWithParents("/top/a/second"));
  ASSERT_OK(RemoveWithParents("/top/marked/d/third"));
  EXPECT_THAT(ListNames("/top"), ElementsAre("marked"));
  EXPECT_THAT(ListNames("/top/marked"), IsEmpty());
  ASSERT_OK(RemoveWithParents("/top/marked"));
  EXPECT_THAT(ListNames("/"), ElementsAre("top"));

  FinishMaintenance();
  ASSERT_OK(Mutate("undelete {path: '/top/a/b/c/first'}"));
  EXPECT_THAT(ListNames("/top/a/b/c"), ElementsAre("first"));
}

TEST_F(RemovalTest, EveryResultReportsAFileInARemovedDirectoryAsDeleted) {
  const FileId file_id = PutFile("/directory/file", 1).value().file_id();
  const FileId directory_id = GetFileInfo("/directory").value().file_id();
  ASSERT_OK(Mutate("remove {path: '/directory' recursive: true}"));

  EXPECT_TRUE(LookUpFileId(file_id).value().file().is_deleted());
  EXPECT_TRUE(Query(StrFormat("list_directory {directory_id: %d}", directory_id))
                  .value()
                  .entries(0)
                  .is_deleted());
  EXPECT_TRUE(
      CommitData(StrFormat("file {file_id: %d allows_deleted: true} write_at {}", file_id), 1)
          .value()
          .file()
          .is_deleted());
}

}  // namespace
}  // namespace rackfs::metadata
