#include "metadata/changes/tree_tracking.h"

#include <set>

#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class TreeTrackingTest : public StateFixture {
 protected:
  void SetUp() override {
    ApplyText("cluster {raise_feature_level {feature_level: 4}}");
    AddTeam("video");
    AddTeam("reader");
    SelectClient("video");
    ASSERT_OK(PutFile("/video/tree/inner/file", 100));
    directory_id_ = GetFileInfo("/video/tree")->file_id();
    ASSERT_OK(SetHold(0));
    ASSERT_THAT(ReadChanges(), ElementsAre("replaced ", "inner/file", "replaced inner"));
  }

  absl::Status SetHold(uint64_t held_version) {
    return Mutate(StrFormat("hold_tree {directory_id: %d held_version: %d}", directory_id_,
                            held_version))
        .status();
  }

  absl::StatusOr<proto::QueryResponse> QueryChanges() {
    return Query(StrFormat("list_tree_changes {directory_id: %d after_version: %d}", directory_id_,
                           version_));
  }

  // Returns the distinct entries, with the root first and the others sorted.
  std::vector<std::string> ReadChanges() {
    std::set<std::pair<bool, std::string>> lines;
    for (bool has_more = true; has_more; ++page_count_) {
      const proto::TreeChanges page = QueryChanges().value().tree_changes();
      for (const auto& entry : page.entries()) {
        std::string prefix = entry.file().empty() ? "absent " : "";
        if (entry.is_replaced()) prefix = entry.is_listed() ? "replaced " : "unlisted ";
        lines.emplace(!entry.path().empty(), prefix + entry.path());
      }
      version_ = page.version();
      has_more = page.has_more();
    }
    std::vector<std::string> result;
    result.reserve(lines.size());
    for (const auto& [is_below_root, line] : lines) result.push_back(line);
    return result;
  }

  void RewriteFile() {
    ASSERT_OK(CommitData("file {path: '/video/tree/inner/file'} write_at {}", 1));
  }

  std::vector<uint64_t> ListHeldRewriteVersions() {
    std::vector<uint64_t> versions;
    const proto::QueryResponse response = Query("list_uploads {}").value();
    for (const auto& upload : response.uploads())
      versions.push_back(upload.file().rewrite_version());
    return versions;
  }

  FileId directory_id_ = 0;
  uint64_t version_ = 0;
  int page_count_ = 0;
};

TEST_F(TreeTrackingTest, ListsChangedPathsWithTheirParents) {
  EXPECT_THAT(ReadChanges(), IsEmpty());
  ASSERT_OK(PutFile("/video/outside", 1));
  EXPECT_THAT(ReadChanges(), IsEmpty());
  RewriteFile();
  EXPECT_THAT(ReadChanges(), ElementsAre("inner", "inner/file"));
  ASSERT_OK(Mutate("rename {source: '/video/tree/inner' destination: '/video/tree/moved'}"));
  EXPECT_THAT(ReadChanges(), ElementsAre("", "absent inner", "moved/file", "replaced moved"));
  ASSERT_OK(Mutate("remove {path: '/video/tree/moved/file' purge: true}"));
  EXPECT_THAT(ReadChanges(), ElementsAre("absent moved/file", "moved"));
}

TEST_F(TreeTrackingTest, BoundsPagesAndInlineListings) {
  PutFiles("/video/tree/inner", 2500);
  page_count_ = 0;
  EXPECT_EQ(ReadChanges().size(), 2502);
  EXPECT_EQ(page_count_, 3);
  ASSERT_OK(Mutate("rename {source: '/video/tree/inner' destination: '/video/tree/moved'}"));
  EXPECT_THAT(ReadChanges(), ElementsAre("", "absent inner", "unlisted moved"));
}

TEST_F(TreeTrackingTest, ReplacesTheTreeAfterItWasChangedInAnotherTeam) {
  SelectClient("admin");
  ASSERT_OK(Mutate("rename {source: '/video/tree' destination: '/reader/tree'}"));
  EXPECT_THAT(QueryChanges(), HasCode(StatusCode::kFailedPrecondition));
  ASSERT_OK(Mutate("remove {path: '/reader/tree/inner' recursive: true}"));
  ASSERT_OK(Mutate("create_directory {path: '/reader/parent'}"));
  ASSERT_OK(Mutate("rename {source: '/reader/tree' destination: '/reader/parent/tree'}"));
  ASSERT_OK(Mutate("rename {source: '/reader/parent' destination: '/video/parent'}"));
  EXPECT_THAT(ReadChanges(), testing::Contains("replaced "));
}

TEST_F(TreeTrackingTest, ReplacesTheTreeIfASnapshotHasDroppedChanges) {
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_THAT(ReadChanges(), IsEmpty());
  RewriteFile();
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_THAT(ReadChanges(), testing::Contains("replaced "));
}

TEST_F(TreeTrackingTest, HoldKeepsOnlyTheContentOfItsVersion) {
  ASSERT_OK(SetHold(UINT64_MAX));
  RewriteFile();
  RewriteFile();
  const proto::FileInfo file = *GetFileInfo("/video/tree/inner/file");
  ReadChanges();
  RewriteFile();
  RewriteFile();
  ASSERT_OK(SetHold(version_));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  RewriteFile();
  EXPECT_THAT(ListHeldRewriteVersions(), ElementsAre(file.rewrite_version()));

  ASSERT_OK(SetHold(0));
  RewriteFile();
  EXPECT_THAT(ListHeldRewriteVersions(), IsEmpty());
}

TEST_F(TreeTrackingTest, HoldEndsWithTheSessionOrTheGrant) {
  SelectClient("reader");
  EXPECT_THAT(SetHold(UINT64_MAX), HasCode(StatusCode::kPermissionDenied));
  EXPECT_THAT(QueryChanges(), HasCode(StatusCode::kPermissionDenied));
  const auto set_grant_and_rewrite = [&](const char* level) {
    SelectClient("video");
    ASSERT_OK(Mutate(StrFormat("set_grant {team: 'video' grantee: 'reader' level: %s}", level)));
    RewriteFile();
    SelectClient("reader");
  };
  set_grant_and_rewrite("ACCESS_LEVEL_READ");
  ASSERT_OK(SetHold(UINT64_MAX));
  set_grant_and_rewrite("ACCESS_LEVEL_NONE");
  EXPECT_THAT(ListHeldRewriteVersions(), IsEmpty());
  set_grant_and_rewrite("ACCESS_LEVEL_READ");
  EXPECT_EQ(ListHeldRewriteVersions().size(), 1);

  ASSERT_OK(Mutate("close_session {}"));
  set_grant_and_rewrite("ACCESS_LEVEL_READ");
  EXPECT_THAT(ListHeldRewriteVersions(), IsEmpty());
}

TEST_F(TreeTrackingTest, HeldCopiesLeaveTheQuotaForWrites) {
  SelectClient("admin");
  ASSERT_OK(Mutate("set_quota {team: 'video' max_bytes: 250}"));
  SelectClient("video");
  ASSERT_OK(SetHold(UINT64_MAX));
  for (int count = 0; count < 5; ++count) RewriteFile();

  EXPECT_EQ(ListHeldRewriteVersions().size(), 2);
  EXPECT_OK(PutFile("/video/other", 150));
}

TEST_F(TreeTrackingTest, LimitsTheHoldsOfATeam) {
  const Principal principal = GetClient().principal;
  for (size_t count = 0; count <= TreeTracking::kMaxTeamHoldCount; ++count) {
    AddClient("mirror", principal);
    EXPECT_EQ(SetHold(1).ok(), count < TreeTracking::kMaxTeamHoldCount);
  }
}

TEST_F(TreeTrackingTest, AppendsAStagingFileOnlyToTheExpectedVersion) {
  const proto::FileInfo file = *GetFileInfo("/video/tree/inner/file");
  const FileId staging_id = StageFile("/video/staged", 5);
  const auto append = [&](uint64_t version) {
    return Mutate(StrFormat(
        "append_staging_file {file_id: %d expected_version: %d staging_file_id: %d "
        "expected_staging_version: %d set_attributes {key: 'a'} modification_time_unix_ns: 7}",
        file.file_id(), version, staging_id, LookUpFileId(staging_id)->file().version()));
  };
  EXPECT_THAT(append(file.version() - 1), HasReason(ErrorReason::kFileChanged));

  const proto::FileInfo result = append(file.version()).value().file();

  EXPECT_EQ(result.file_id(), file.file_id());
  EXPECT_EQ(result.size(), 105);
  EXPECT_EQ(result.rewrite_version(), 0);
  EXPECT_EQ(result.modification_time_unix_ns(), 7);
  EXPECT_EQ(result.attributes_size(), 1);
  EXPECT_THAT(LookUpFileId(staging_id), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(ListTrashPaths("/video"), IsEmpty());
}

}  // namespace
}  // namespace rackfs::metadata
