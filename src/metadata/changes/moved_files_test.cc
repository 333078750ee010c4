#include <absl/strings/escaping.h>

#include "metadata/state_fixture.h"
#include "protocol/mutation_size.h"

namespace rackfs::metadata {
namespace {

using ::testing::UnorderedElementsAre;

class MovedFilesTest : public StateFixture {
 protected:
  uint64_t GetVersion() {
    return Query("list_moved_files {path: '/'}").value().moved_files().current_version();
  }

  // A file in the trash has the suffix " (deleted)".
  std::vector<std::string> ListMovedPaths(const std::string& fields, uint64_t version) {
    std::vector<std::string> paths;
    uint64_t cursor = 0;
    do {
      const proto::MovedFiles page =
          Query(StrFormat("list_moved_files {%s after_version: %d cursor: %d}", fields, version,
                          cursor))
              .value()
              .moved_files();
      for (const auto& entry : page.entries()) {
        paths.push_back(entry.path() + (entry.has_trash_id() ? " (deleted)" : ""));
      }
      cursor = page.next_cursor();
    } while (cursor != 0);
    return paths;
  }
};

TEST_F(MovedFilesTest, ListsTheFilesThatOrWhoseAncestorsWereMoved) {
  for (const char* name : {"same", "file", "moved/a/file", "removed/file", "purged/file", "left"}) {
    ASSERT_OK(PutFile(StrFormat("/top/%s", name), 1));
  }
  const uint64_t version = GetVersion();
  ASSERT_OK(Mutate("rename {source: '/top/file' destination: '/top/renamed'}"));
  ASSERT_OK(Mutate("rename {source: '/top/moved' destination: '/top/new'}"));
  ASSERT_OK(Mutate("rename {source: '/top/left' destination: '/topmost'}"));
  ASSERT_OK(Mutate("remove {path: '/top/removed' recursive: true}"));
  ASSERT_OK(Mutate("remove {path: '/top/purged' recursive: true purge: true}"));
  StageFile("/top/staged", 1);

  EXPECT_THAT(
      ListMovedPaths("path: '/top'", version),
      UnorderedElementsAre("/top/renamed", "/top/new/a/file", "/top/removed/file (deleted)"));
}

TEST_F(MovedFilesTest, FollowsTheDirectoryAcrossPages) {
  PutFiles("/top", kMaxPageEntries + 1);
  const FileId directory_id = GetFileInfo("/top").value().file_id();
  const uint64_t version = GetVersion();
  ASSERT_OK(Mutate("rename {source: '/top' destination: '/other'}"));

  EXPECT_THAT(ListMovedPaths(StrFormat("path: '/top' directory_id: %d", directory_id), version),
              testing::SizeIs(kMaxPageEntries + 1));
}

TEST_F(MovedFilesTest, OmitsTheFilesOfOtherTeams) {
  AddTeam("video");
  AddTeam("genome");
  for (const char* path : {"/video/file", "/genome/file", "/file"}) ASSERT_OK(PutFile(path, 1));
  SelectClient("video");

  EXPECT_THAT(ListMovedPaths("path: '/'", 0), ElementsAre("/video/file"));
  EXPECT_THAT(ListMovedPaths("path: '/genome'", 0), IsEmpty());
}

TEST_F(MovedFilesTest, ConcatenationRefusesAResolvedPathThatNamesAnotherFile) {
  ApplyText("cluster {raise_feature_level {feature_level: 3}}");
  ASSERT_OK(PutFile("/top/file", 1));
  const std::string request = StrFormat(
      "concatenate {sources {resolved_path {file_id: %d digest: '%s'}} "
      "target {path: '/joined' overwrite: true}}",
      GetFileInfo("/top/file").value().file_id(),
      absl::CEscape(ComputePathDigest(std::vector<std::string_view>{"top", "file"})));
  ASSERT_OK(Mutate(request));

  for (const char* change : {"rename {source: '/top' destination: '/other'}",
                             "remove {path: '/other/file'}", "purge_trash {path: '/'}"}) {
    ASSERT_OK(Mutate(change));
    EXPECT_THAT(Mutate(request), HasReason(ErrorReason::kFileChanged)) << change;
  }
}

}  // namespace
}  // namespace rackfs::metadata
