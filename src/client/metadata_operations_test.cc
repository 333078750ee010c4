#include "client/testing.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using MetadataOperationsTest = ClientCoreTest;

TEST_F(MetadataOperationsTest, PagesOfAListingCoverEachEntryOnce) {
  ASSERT_OK(RunTask(core_.CreateDirectory("/d/b", {.create_parents = true})));
  for (const char* path : {"/d/a", "/d/b.txt", "/d/c"}) WriteRandomFile(path, 1);

  std::vector<std::string> names;
  for (std::optional<std::string> start_after = ""; start_after;) {
    ASSERT_OK_AND_ASSIGN(const ListPage page,
                         RunTask(core_.ListDirectory("/d", {*start_after, "", /*limit=*/1})));
    for (const FileInfo& entry : page.entries) names.push_back(entry.name);
    start_after = page.next_start_after;
  }

  EXPECT_THAT(names, ElementsAre("a", "b.txt", "b", "c"));
}

TEST_F(MetadataOperationsTest, RemovedFileIsRestoredFromTheTrashUntilItIsPurged) {
  const Buffer data = WriteRandomFile("/file", 100);
  EXPECT_FALSE(RunTask(core_.Remove("/file", {.expected_kind = EntryKind::kDirectory})).ok());
  ASSERT_OK(RunTask(core_.Remove("/file")));
  EXPECT_EQ(RunTask(core_.ListTrash("/"))->entries.at(0).path, "/file");

  ASSERT_OK(RunTask(core_.Undelete("/file", {.destination = "/restored"})));
  ExpectContent("/restored", data.GetView());

  ASSERT_OK(RunTask(core_.Remove("/restored")));
  EXPECT_EQ(RunTask(core_.PurgeTrash("/")).value(), 1);
  EXPECT_TRUE(absl::IsNotFound(RunTask(core_.Undelete("/restored")).status()));
}

TEST_F(MetadataOperationsTest, SnapshotConcatenationAndTruncationShareData) {
  const std::string data(WriteRandomFile("/file", 1000).GetView());
  ASSERT_OK(RunTask(core_.CreateSnapshot("/file", "/snapshot")));
  ASSERT_OK(RunTask(core_.Truncate("/file", 10)));
  ASSERT_OK(
      RunTask(core_.Concatenate({{"/snapshot", {500, 100}}, {"/file"}}, {.path = "/joined"})));

  ExpectContent("/joined", data.substr(500, 100) + data.substr(0, 10));
}

TEST_F(MetadataOperationsTest, UpdatesAttributesTimeAndRetention) {
  ASSERT_OK(RunTask(core_.WriteFile({.path = "/f", .attributes = {{"old", "1"}}}, {})));

  ASSERT_OK_AND_ASSIGN(const FileInfo file,
                       RunTask(core_.UpdateFile("/f", {.set_attributes = {{"new", "2"}},
                                                       .removed_attribute_keys = {"old"},
                                                       .modification_time_unix_ns = 42,
                                                       .retain_until_unix_ms = int64_t{1} << 44})));

  EXPECT_EQ(file.attributes, (Attributes{{"new", "2"}}));
  EXPECT_EQ(file.modification_time_unix_ns, 42);
  EXPECT_EQ(GetReason(RunTask(core_.Remove("/f"))), ErrorReason::kRetentionLocked);
}

TEST_F(MetadataOperationsTest, StagingFileIsHiddenUntilItIsPublished) {
  const Buffer data = WriteRandomFile("/part", 100);
  ASSERT_OK_AND_ASSIGN(const FileInfo staging_file,
                       RunTask(core_.CreateStagingFile({{.path = "/file"}, "key"})));
  ASSERT_OK(RunTask(core_.ConcatenateIntoStagingFile({{"/part"}}, staging_file.file_id)));
  EXPECT_EQ(RunTask(core_.ListStagingFiles())->entries.at(0).name, "key");
  EXPECT_FALSE(RunTask(core_.GetFileInfo("/file")).ok());

  ASSERT_OK(RunTask(core_.PublishStagingFile(staging_file.file_id, 100, {.path = "/file"})));
  // A writer discards its staging file also if the outcome of the publication is unknown.
  RunTask(core_.DiscardStagingFiles({staging_file.file_id})).IgnoreError();

  ExpectContent("/file", data.GetView());
}

TEST_F(MetadataOperationsTest, AdministersTeams) {
  ASSERT_OK(RunTask(core_.CreateTeam("video")));
  ASSERT_OK(RunTask(core_.CreateTeam("genome")));
  ASSERT_OK(RunTask(core_.SetQuota("video", {.max_bytes = 10})));
  ASSERT_OK(RunTask(core_.SetGrant("video", "genome", AccessLevel::kRead)));
  ASSERT_OK_AND_ASSIGN(const AccessKey key, RunTask(core_.CreateAccessKey("video")));

  const TeamInfo team = RunTask(core_.ListTeams("video")).value().at(0);

  EXPECT_EQ(team.grants.at("genome"), AccessLevel::kRead);
  EXPECT_EQ(team.key_ids.size(), 2);
  EXPECT_EQ(RunTask(core_.GetAccessKey(key.access_key))->secret_key, key.secret_key);
  EXPECT_EQ(GetReason(RunTask(core_.WriteFile({.path = "/video/f"}, GenerateData(11))).status()),
            ErrorReason::kQuotaExceeded);
}

TEST_F(MetadataOperationsTest, RefusesPathThatIsNotUtf8) {
  EXPECT_EQ(RunTask(core_.CreateDirectory("/\xff")).status(),
            absl::InvalidArgumentError("path is not valid UTF-8"));
}

}  // namespace
}  // namespace rackfs
