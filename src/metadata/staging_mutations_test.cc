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

}  // namespace
}  // namespace rackfs::metadata
