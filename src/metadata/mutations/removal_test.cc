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

TEST_F(RemovalTest, OnlyTheAdministratorSelectsWhatWasDeletedBeforeATeamGotThePath) {
  const FileId old_id = PutFile("/video/file", 1).value().file_id();
  ASSERT_OK(Mutate("remove {path: '/video/file'}"));
  ASSERT_OK(Mutate("remove {path: '/video'}"));
  AddTeam("video");
  const FileId new_id = PutFile("/video/file", 1).value().file_id();
  ASSERT_OK(Mutate("remove {path: '/video/file'}"));

  SelectClient("video");
  EXPECT_THAT(ListTrashPaths("/video"), ElementsAre("/video/file"));
  EXPECT_THAT(Mutate("undelete {path: '/video' destination: '/video/old'}"),
              HasCode(StatusCode::kNotFound));

  SelectClient("admin");
  EXPECT_THAT(ListTrashPaths("/video"), ElementsAre("/video", "/video/file", "/video/file"));
  for (const FileId file_id : {new_id, old_id}) {
    ASSERT_OK_AND_ASSIGN(
        const auto response,
        Mutate(StrFormat("undelete {path: '/video/file' destination: '/%d'}", file_id)));
    EXPECT_EQ(response.file().file_id(), file_id);
  }
  EXPECT_EQ(Mutate("purge_trash {path: '/video'}").value().purged_count(), 1U);
}

TEST_F(RemovalTest, TrashPagesContinueFromEarlierEntriesToThoseOfTheTeam) {
  constexpr int kFileCount = kMaxPageEntries + 1;
  const auto trash_files = [&] {
    PutFiles("/video", kFileCount);
    for (int index = 0; index < kFileCount; ++index) {
      ASSERT_OK(Mutate(StrFormat("remove {path: '/video/f%05d'}", index)));
    }
  };
  trash_files();
  ASSERT_OK(Mutate("remove {path: '/video' purge: true}"));
  AddTeam("video");
  trash_files();

  auto request = ParseText<proto::QueryRequest>("list_trash {path: '/video'}");
  std::vector<int> page_sizes;
  do {
    ASSERT_OK_AND_ASSIGN(const auto page, GetState().Query(GetClient().principal, request));
    page_sizes.push_back(page.trash_entries_size());
    request.mutable_list_trash()->set_page_token(page.next_page_token());
  } while (!request.list_trash().page_token().empty());
  EXPECT_THAT(page_sizes, ElementsAre(kMaxPageEntries, kMaxPageEntries, 2));
}

TEST_F(RemovalTest, FileReportsTheLastMoveOfAnAncestor) {
  ASSERT_OK(PutFile("/a/b/file", 1));
  EXPECT_EQ(GetFileInfo("/a/b/file").value().ancestor_move_time_unix_ns(), 0);
  ASSERT_OK(Mutate("remove {path: '/a' recursive: true}"));
  for (const auto& [request, directory] :
       {std::pair("undelete {path: '/a'}", "/a"),
        std::pair("rename {source: '/a' destination: '/c'}", "/c"),
        std::pair("create_snapshot {source: '/c' destination: '/d'}", "/d")}) {
    AdvanceTime(1000);
    ASSERT_OK(Mutate(request));
    const int64_t time_unix_ms = GetTimeUnixMs();
    AdvanceTime(1000);
    ASSERT_OK(PutFile(StrFormat("%s/b/sibling", directory), 1));
    ASSERT_OK(LoadRecords(GetRecords(), GetState()));

    ASSERT_OK_AND_ASSIGN(const auto file, GetFileInfo(StrFormat("%s/b/file", directory)));
    // A change time is the end of its millisecond.
    EXPECT_EQ(file.ancestor_move_time_unix_ns(), (time_unix_ms + 1) * 1'000'000) << request;
  }
}

}  // namespace
}  // namespace rackfs::metadata
