#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class ResolutionTest : public StateFixture {
 protected:
  void RaiseLevel() { ApplyText("cluster {raise_feature_level {feature_level: 2}}"); }
};

TEST_F(ResolutionTest, RelativePathFollowsItsDirectoryFromLevel2) {
  const FileId file_id = PutFile("/a/file", 1).value().file_id();
  const std::string path = StrFormat("@%d/file", GetFileInfo("/a").value().file_id());
  EXPECT_THAT(GetFileInfo(path), HasCode(StatusCode::kInvalidArgument));
  RaiseLevel();
  ASSERT_OK(Mutate("rename {source: '/a' destination: '/b'}"));
  ASSERT_OK(PutFile("/a/file", 1));
  EXPECT_EQ(GetFileInfo(path).value().file_id(), file_id);
  ASSERT_OK(Mutate("remove {path: '/b' recursive: true}"));
  EXPECT_THAT(PutFile(path, 1), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(GetFileInfo("@x/file"), HasCode(StatusCode::kInvalidArgument));
}

TEST_F(ResolutionTest, RelativePathRevealsNoNameToAnotherTeam) {
  RaiseLevel();
  AddTeam("team");
  ASSERT_OK(PutFile("/secret/file", 1));
  const std::string path = StrFormat("@%d/file", GetFileInfo("/secret").value().file_id());
  SelectClient("team");
  EXPECT_THAT(GetFileInfo(path), HasCode(StatusCode::kPermissionDenied));
  EXPECT_THAT(GetFileInfo(path).status().ToString(), testing::Not(testing::HasSubstr("secret")));
}

TEST_F(ResolutionTest, DeletedFileIsWritableOnRequestFromLevel2) {
  const FileId file_id = PutFile("/file", 1).value().file_id();
  ASSERT_OK(Mutate("remove {path: '/file'}"));
  const std::string file = StrFormat("file {file_id: %d allows_deleted: true}", file_id);
  EXPECT_THAT(CommitData(file + " record_append {}", 2), HasCode(StatusCode::kNotFound));
  RaiseLevel();
  EXPECT_THAT(CommitData(StrFormat("file {file_id: %d} record_append {}", file_id), 2),
              HasCode(StatusCode::kNotFound));
  EXPECT_OK(CommitData(file + " record_append {}", 2));
  EXPECT_THAT(Mutate(StrFormat("update_file {%s retain_until_unix_ms: 9000000}", file)),
              HasCode(StatusCode::kFailedPrecondition));
  EXPECT_EQ(Mutate("undelete {path: '/file'}").value().file().size(), 3);
}

}  // namespace
}  // namespace rackfs::metadata
