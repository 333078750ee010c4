#include "metadata/changes/directory_history.h"

#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class DirectoryChangeTest : public StateFixture {
 protected:
  void SetUp() override { ApplyText("cluster {raise_feature_level {feature_level: 2}}"); }

  FileId CreateDirectory(const std::string& path) {
    return Mutate(StrFormat("create_directory {path: '%s'}", path)).value().file().file_id();
  }

  proto::DirectoryChanges ListChanges(const std::string& path, uint64_t after_version = 1) {
    return Query(StrFormat("list_directory_changes {directory_id: %d after_version: %d}",
                           GetFileInfo(path).value().file_id(), after_version))
        .value()
        .directory_changes();
  }
};

TEST_F(DirectoryChangeTest, ListsMovedReplacedAndRemovedDirectoriesUnderTheirOldAncestors) {
  CreateDirectory("/a");
  CreateDirectory("/b");
  const FileId moved_id = CreateDirectory("/a/moved");
  const FileId replaced_id = CreateDirectory("/b/replaced");
  ASSERT_OK(PutFile("/a/file", 1));
  ASSERT_OK(Mutate("remove {path: '/a/file'}"));
  ASSERT_OK(Mutate("rename {source: '/a/moved' destination: '/b/replaced' overwrite: true}"));
  EXPECT_THAT(ListChanges("/a").directory_ids(), ElementsAre(moved_id));
  EXPECT_THAT(ListChanges("/b").directory_ids(), ElementsAre(replaced_id));
  const uint64_t version = ListChanges("/").current_version();
  ASSERT_OK(Mutate("remove {path: '/b/replaced' purge: true}"));
  EXPECT_THAT(ListChanges("/", version).directory_ids(), ElementsAre(moved_id));
  EXPECT_LE(ListChanges("/a").tree_version(), version);
  EXPECT_GT(ListChanges("/b").tree_version(), version);

  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_TRUE(ListChanges("/", version).is_incomplete());
  EXPECT_FALSE(ListChanges("/", ListChanges("/").current_version()).is_incomplete());
}

TEST_F(DirectoryChangeTest, RootShowsOnlyTheChangesOfReadableTeams) {
  AddTeam("a");
  AddTeam("b");
  SelectClient("a");
  const FileId directory_id = CreateDirectory("/a/directory");
  ASSERT_OK(Mutate("remove {path: '/a/directory'}"));
  SelectClient("b");
  EXPECT_THAT(ListChanges("/").directory_ids(), IsEmpty());
  SelectClient("a");
  ASSERT_OK(Mutate("set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_READ}"));
  SelectClient("b");
  EXPECT_THAT(ListChanges("/").directory_ids(), ElementsAre(directory_id));
}

TEST_F(DirectoryChangeTest, EvictionAffectsOnlyTheReadersOfTheChangedTeam) {
  AddTeam("a");
  AddTeam("b");
  SelectClient("a");
  std::string path = "/a";
  for (size_t depth = 1; depth < kMaxPathDepth; ++depth) CreateDirectory(path += "/d");
  for (size_t count = 0; count <= DirectoryHistory::kMaxChangeCount; count += kMaxPathDepth) {
    ASSERT_OK(Mutate(StrFormat("remove {path: '%s' purge: true}", path)));
    CreateDirectory(path);
  }
  EXPECT_TRUE(ListChanges("/a").is_incomplete());
  SelectClient("b");
  EXPECT_FALSE(ListChanges("/").is_incomplete());
  EXPECT_FALSE(ListChanges("/b").is_incomplete());
  SelectClient("a");
  ASSERT_OK(Mutate("set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_READ}"));
  SelectClient("b");
  EXPECT_TRUE(ListChanges("/").is_incomplete());
}

TEST(DirectoryHistoryTest, ForgottenChangeStillAdvancesTheTreeVersion) {
  DirectoryHistory history;
  const std::vector<FileId> tree_ids = {1};
  const std::vector<TeamId> team_ids = {kAdministratorTeamId};
  history.AddChange(tree_ids[0], /*version=*/5, {.directory_id = 7, .session_id = 1});
  proto::ListDirectoryChanges request;
  request.set_after_version(4);
  EXPECT_FALSE(history.ListChanges(tree_ids, team_ids, request).is_incomplete());
  for (size_t index = 0; index < DirectoryHistory::kMaxChangeCount; ++index) {
    history.AddChange(/*tree_id=*/2, 6 + index, {});
  }
  EXPECT_TRUE(history.ListChanges(tree_ids, team_ids, request).is_incomplete());
  EXPECT_EQ(history.ListChanges(tree_ids, team_ids, request).tree_version(), 5U);
}

}  // namespace
}  // namespace rackfs::metadata
