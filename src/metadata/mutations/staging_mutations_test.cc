#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class StagingTest : public StateFixture {
 protected:
  absl::StatusOr<proto::MutationResponse> PublishFile(FileId file_id, uint64_t size,
                                                      const std::string& options = "") {
    return Mutate(
        StrFormat("publish_staging_file {file_id: %d expected_size: %d target {path: '/f' %s}}",
                  file_id, size, options));
  }

  void RaiseFeatureLevel() { ApplyText("cluster {raise_feature_level {feature_level: 2}}"); }

  void ExpectWritesRefused(FileId file_id) {
    const std::string file = StrFormat("file {file_id: %d}", file_id);
    EXPECT_THAT(CommitData(file + " write_at {}", 5), HasCode(StatusCode::kNotFound));
    EXPECT_THAT(Mutate("truncate {" + file + "}"), HasCode(StatusCode::kNotFound));
    EXPECT_THAT(PublishFile(file_id, 10, "overwrite: true"), HasCode(StatusCode::kNotFound));
    // Unknown ids are ignored.
    EXPECT_OK(Mutate(StrFormat("discard_staging_files {file_ids: %d}", file_id)));
  }

  // Makes `team` the current client.
  std::vector<std::string> ListUploadTargets(const std::string& team, FileId start_after = 0) {
    SelectClient(team);
    const proto::QueryResponse response =
        Query(StrFormat("list_uploads {start_after_file_id: %d}", start_after)).value();
    std::vector<std::string> paths;
    for (const proto::UploadEntry& upload : response.uploads())
      paths.push_back(upload.target_path());
    return paths;
  }
};

TEST_F(StagingTest, FileAppearsOnlyWhenCompleteAndPublished) {
  const FileId file_id = StageFile("/f", 10);
  ASSERT_OK(CommitData(StrFormat("file {file_id: %d} write_at {offset: 20}", file_id), 10));
  EXPECT_THAT(PublishFile(file_id, 30), HasCode(StatusCode::kFailedPrecondition));
  ASSERT_OK(CommitData(StrFormat("file {file_id: %d} write_at {offset: 10}", file_id), 10));
  EXPECT_THAT(PublishFile(file_id, 31), HasReason(ErrorReason::kFileChanged));
  EXPECT_THAT(ListNames("/"), IsEmpty());

  EXPECT_EQ(PublishFile(file_id, 30).value().file().rewrite_version(), 0U);
  EXPECT_THAT(PublishFile(file_id, 30), HasCode(StatusCode::kNotFound));
  ASSERT_OK(Mutate(StrFormat("discard_staging_files {file_ids: %d}", file_id)));
  ASSERT_OK(Mutate("close_session {}"));
  EXPECT_EQ(GetFileInfo("/f").value().size(), 30U);
}

TEST_F(StagingTest, OverwriteIsConditionalAndDoesNotDisturbReaders) {
  const FileId file_id = StageFile("/f", 10);
  const FileId old_id = PutFile("/f", 5).value().file_id();
  EXPECT_THAT(PublishFile(file_id, 10), HasCode(StatusCode::kAlreadyExists));
  EXPECT_THAT(PublishFile(file_id, 10, "overwrite: true expected_file_id: 1"),
              HasReason(ErrorReason::kFileChanged));
  ASSERT_OK(PublishFile(file_id, 10, StrFormat("overwrite: true expected_file_id: %d", old_id)));
  EXPECT_EQ(LookUpFileId(old_id).value().file().size(), 5U);
  EXPECT_THAT(CommitData(StrFormat("file {file_id: %d} record_append {}", old_id), 1),
              HasCode(StatusCode::kNotFound));
}

TEST_F(StagingTest, KeyResumesFileUntilItHasBeenIdleForItsLifetime) {
  const FileId file_id = StageFile("/f", 10, "upload/1");
  StageFile("/f", 10, "upload/2");
  StageFile("/f", 10, "z");
  EXPECT_THAT(QueryNames("list_staging_files {prefix: 'upload/' start_after: 'upload/1'}"),
              ElementsAre("upload/2"));
  AdvanceTime(kLifetimeMs - 1);
  EXPECT_EQ(StageFile("/f", 10, "upload/1"), file_id);
  AdvanceTime(1);
  FinishMaintenance();
  EXPECT_THAT(QueryNames("list_staging_files {}"), ElementsAre("upload/1"));
  EXPECT_EQ(GetChunkCount(), 1U);
}

TEST_F(StagingTest, PartsCanBeConcatenatedAtTheQuota) {
  ASSERT_OK(Mutate("set_quota {team: 'admin' max_bytes: 30}"));
  const FileId first_id = StageFile("/f", 10, "1");
  const FileId second_id = StageFile("/f", 20, "2");
  const std::string sources =
      StrFormat("sources {file {file_id: %d}} sources {file {file_id: %d}}", first_id, second_id);
  EXPECT_THAT(Mutate(StrFormat("concatenate {%s target {path: '/f'} discarded_file_ids: [%d, %d]}",
                               sources, second_id, second_id)),
              HasReason(ErrorReason::kQuotaExceeded));
  ASSERT_OK(Mutate(StrFormat("concatenate {%s staging_file_id: %d discarded_file_ids: %d}", sources,
                             first_id, second_id)));
  EXPECT_OK(PublishFile(first_id, 30));
  EXPECT_THAT(QueryNames("list_staging_files {}"), IsEmpty());
}

TEST_F(StagingTest, FeatureLevel1KeepsTheIdOfAResumedAndPublishedFile) {
  const FileId file_id = StageFile("/f", 10, "key");
  EXPECT_EQ(StageFile("/f", 10, "key"), file_id);
  EXPECT_EQ(PublishFile(file_id, 10).value().file().file_id(), file_id);
}

TEST_F(StagingTest, ResumptionKeepsTheContentAndRefusesTheEarlierWriter) {
  const FileId old_id = StageFile("/f", 10, "key");
  RaiseFeatureLevel();
  ASSERT_OK(Mutate("set_quota {team: 'admin' max_bytes: 10 max_files: 1}"));

  ASSERT_OK_AND_ASSIGN(const auto resumed,
                       Mutate("create_staging_file {target {path: '/f'} key: 'key'}"));

  ExpectWritesRefused(old_id);
  EXPECT_OK(PublishFile(resumed.file().file_id(), 10));
}

TEST_F(StagingTest, PublicationRefusesTheWritersThatShareAKey) {
  const FileId file_id = StageFile("/f", 10, "key");
  RaiseFeatureLevel();

  ASSERT_OK_AND_ASSIGN(const auto published, PublishFile(file_id, 10));

  ExpectWritesRefused(file_id);
  FinishMaintenance();
  EXPECT_EQ(GetFileInfo("/f").value().version(), published.file().version());
  EXPECT_EQ(LookUpFileId(published.file().file_id()).value().extents_size(), 1);
}

TEST_F(StagingTest, UploadsAreListedForTheirCreatorTheChargedTeamAndTheAdministrator) {
  for (const char* team : {"a", "b", "c"}) AddTeam(team);
  SelectClient("a");
  StageFile("/a/level1", 1, "old");
  RaiseFeatureLevel();
  ASSERT_OK(Mutate("set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_WRITE}"));
  SelectClient("b");
  const FileId granted_id = StageFile("/a/granted", 1);
  StageFile("/b/own", 1, "key");

  EXPECT_THAT(ListUploadTargets("admin"), ElementsAre("/a", "/a/granted", "/b/own"));
  EXPECT_THAT(ListUploadTargets("admin", granted_id), ElementsAre("/b/own"));
  EXPECT_THAT(ListUploadTargets("b"), ElementsAre("/a/granted", "/b/own"));
  EXPECT_THAT(ListUploadTargets("c"), IsEmpty());
  EXPECT_THAT(ListUploadTargets("a"), ElementsAre("/a", "/a/granted"));
  ASSERT_OK(Mutate(StrFormat("discard_staging_files {file_ids: %d}", granted_id)));
  EXPECT_THAT(ListUploadTargets("admin"), ElementsAre("/a", "/b/own"));
}

}  // namespace
}  // namespace rackfs::metadata
