// The charges for the parts of uploads, for chunks that await deletion, and for removed teams.
#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class QuotaChargeTest : public StateFixture {
 protected:
  void SetUp() override {
    ApplyText("cluster {raise_feature_level {feature_level: 3}}");
    AddTeam("a");
    ASSERT_OK(Mutate("set_quota {team: 'a' max_bytes: 100 max_files: 2}"));
    SelectClient("a");
  }

  absl::StatusOr<FileId> StagePart(uint64_t size, FileId replaced_id = 0) {
    ASSIGN_OR_RETURN(
        const auto response,
        Mutate(StrFormat("create_staging_file {target {path: '/a/object'} is_part: true "
                         "replaced_file_ids: %d}",
                         replaced_id)));
    const FileId file_id = response.file().file_id();
    RETURN_IF_ERROR(
        CommitData(StrFormat("file {file_id: %d} write_at {}", file_id), size).status());
    return file_id;
  }

  absl::Status ConcatenatePart(FileId file_id) {
    return Mutate(StrFormat("concatenate {sources {file {file_id: %d}} target {path: '/a/object'} "
                            "discarded_file_ids: %d}",
                            file_id, file_id))
        .status();
  }

  absl::Status PublishPart(FileId file_id, uint64_t size) {
    return Mutate(StrFormat("publish_staging_file {file_id: %d expected_size: %d "
                            "target {path: '/a/object'}}",
                            file_id, size))
        .status();
  }

  // Returns how many of 30 chunks of 10 bytes the leader lets the team request.
  absl::StatusOr<int> CountAdmittedChunks() {
    auto request = ParseText<proto::MutationRequest>("allocate_chunks {chunk_bytes: 10}");
    for (int count = 0; count < 30; ++count) request.mutable_allocate_chunks()->add_placements();
    RETURN_IF_ERROR(GetState().LimitAllocation(GetClient().principal.team_id, request));
    return request.allocate_chunks().placements_size();
  }
};

TEST_F(QuotaChargeTest, PartCountsAsAFileOnlyWhenItIsPublished) {
  ASSERT_OK(PutFile("/a/first", 1));
  ASSERT_OK(PutFile("/a/second", 1));
  ASSERT_OK_AND_ASSIGN(const FileId file_id, StagePart(10));
  EXPECT_THAT(ConcatenatePart(file_id), HasReason(ErrorReason::kQuotaExceeded));
  EXPECT_THAT(PublishPart(file_id, 10), HasReason(ErrorReason::kQuotaExceeded));
  ASSERT_OK(Mutate("remove {path: '/a/first'}"));
  EXPECT_OK(PublishPart(file_id, 10));
}

TEST_F(QuotaChargeTest, StagedReplacementCountsAsAFileOnlyIfItAddsOne) {
  ASSERT_OK(PutFile("/a/object", 1));
  ASSERT_OK(PutFile("/a/second", 1));
  const auto stage_file = [&](const char* path) {
    return Mutate(StrFormat("create_staging_file {target {path: '%s' overwrite: true}}", path));
  };
  EXPECT_THAT(stage_file("/a/third").status(), HasReason(ErrorReason::kQuotaExceeded));
  ASSERT_OK_AND_ASSIGN(const auto response, stage_file("/a/object"));

  ASSERT_OK(Mutate("remove {path: '/a/object' purge: true}"));
  ASSERT_OK(PutFile("/a/third", 1));
  EXPECT_THAT(PublishPart(response.file().file_id(), 0), HasReason(ErrorReason::kQuotaExceeded));
}

TEST_F(QuotaChargeTest, OnlyAPartWithoutAttributesGetsANewId) {
  const auto create_part = [&] {
    return Mutate("create_staging_file {target {path: '/a/object'} key: 'key' is_part: true}")
        .value()
        .file();
  };
  const FileId first_id = create_part().file_id();
  const FileId second_id = create_part().file_id();
  EXPECT_NE(second_id, first_id);
  ASSERT_OK_AND_ASSIGN(
      const auto update,
      Mutate(
          StrFormat("update_file {file {file_id: %d} set_attributes {key: 'etag'}}", second_id)));

  EXPECT_EQ(create_part().SerializeAsString(), update.file().SerializeAsString());
}

TEST_F(QuotaChargeTest, ReplacedPartIsChargedAsTrash) {
  ASSERT_OK_AND_ASSIGN(const FileId first_id, StagePart(90));
  ASSERT_OK_AND_ASSIGN(const FileId second_id, StagePart(90, first_id));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_THAT(ConcatenatePart(first_id), HasReason(ErrorReason::kQuotaExceeded));
  EXPECT_THAT(PublishPart(first_id, 90), HasReason(ErrorReason::kQuotaExceeded));
  EXPECT_THAT(StagePart(90, second_id), HasReason(ErrorReason::kQuotaExceeded));

  ASSERT_OK(ConcatenatePart(first_id));
  const proto::TeamInfo team = Query("list_teams {}").value().teams(0);
  EXPECT_EQ(team.used_bytes(), 90U);
  EXPECT_EQ(team.used_files(), 1U);
  EXPECT_EQ(team.trash_bytes(), 90U);
}

TEST_F(QuotaChargeTest, DuplicatePartTakesOverOnlyTheQuotaThatItsDiscardFrees) {
  ASSERT_OK_AND_ASSIGN(const FileId first_id, StagePart(80));
  ASSERT_OK_AND_ASSIGN(const FileId small_id, StagePart(10));
  ASSERT_OK_AND_ASSIGN(
      const auto response,
      Mutate("create_staging_file {target {path: '/a/object'} is_part: true is_duplicate: true}"));
  const FileId duplicate_id = response.file().file_id();
  const std::string write = StrFormat("file {file_id: %d} write_at {}", duplicate_id);
  EXPECT_THAT(CommitData(write, 111), HasReason(ErrorReason::kQuotaExceeded));
  ASSERT_OK(CommitData(write, 70));

  const auto replace_part = [&](FileId file_id) {
    return Mutate(StrFormat("discard_staging_files {file_ids: %d required_file_id: %d}", file_id,
                            duplicate_id));
  };
  const auto get_used_bytes = [&] { return Query("list_teams {}").value().teams(0).used_bytes(); };
  EXPECT_THAT(replace_part(small_id), HasReason(ErrorReason::kQuotaExceeded));
  EXPECT_EQ(get_used_bytes(), 90U);
  // Frees nothing.
  ASSERT_OK(replace_part(0));
  EXPECT_EQ(get_used_bytes(), 90U);
  ASSERT_OK(replace_part(first_id));
  EXPECT_EQ(get_used_bytes(), 80U);
}

TEST_F(QuotaChargeTest, DuplicatePartThatReplacesAnEmptyOneNeedsQuota) {
  const auto create_part = [&](const char* fields) {
    return Mutate(StrFormat("create_staging_file {target {path: '/a/object'} is_part: true %s}",
                            fields))
        .value()
        .file()
        .file_id();
  };
  const FileId empty_id = create_part("");
  const FileId duplicate_id = create_part("is_duplicate: true");
  ASSERT_OK(CommitData(StrFormat("file {file_id: %d} write_at {}", duplicate_id), 101));

  EXPECT_THAT(Mutate(StrFormat("discard_staging_files {file_ids: %d required_file_id: %d}",
                               empty_id, duplicate_id)),
              HasReason(ErrorReason::kQuotaExceeded));
}

TEST_F(QuotaChargeTest, DiscardCanRequireAStagingFile) {
  ASSERT_OK_AND_ASSIGN(const FileId first_id, StagePart(10));
  ASSERT_OK_AND_ASSIGN(const FileId second_id, StagePart(10));
  ASSERT_OK(PublishPart(first_id, 10));
  const auto discard_second = [&](FileId required_id) {
    return Mutate(StrFormat("discard_staging_files {file_ids: %d required_file_id: %d}", second_id,
                            required_id));
  };
  EXPECT_THAT(discard_second(first_id), HasCode(StatusCode::kNotFound));
  EXPECT_OK(discard_second(second_id));
}

TEST_F(QuotaChargeTest, PurgedChunksCountUntilOneReplicaIsDeleted) {
  const auto put_and_purge = [&] {
    ASSERT_OK(PutFile("/a/file", 100));
    ASSERT_OK(Mutate("remove {path: '/a/file' purge: true}"));
  };
  put_and_purge();
  EXPECT_EQ(CountAdmittedChunks().value(), 10);
  put_and_purge();
  EXPECT_THAT(CountAdmittedChunks(), HasReason(ErrorReason::kQuotaExceeded));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_THAT(CountAdmittedChunks(), HasReason(ErrorReason::kQuotaExceeded));

  ApplyText(
      StrFormat("cluster {complete_deletions {disk_id: 1 chunk_ids: %d through_log_index: 1000}}",
                GetState().GetClusterState().GetPendingDeletions(0).begin()->first));
  EXPECT_EQ(CountAdmittedChunks().value(), 10);
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_OK(CountAdmittedChunks());
}

TEST_F(QuotaChargeTest, RemovedTeamsDoNotCountAgainstTheLimitOfTeams) {
  SelectClient("admin");
  const auto creation = ParseText<proto::MutationRequest>("create_team {name: 'b'}");
  const auto removal = ParseText<proto::MutationRequest>("remove_team {name: 'b'}");
  for (size_t count = 0; count < kMaxTeamCount; ++count) {
    ASSERT_OK(Mutate(creation));
    ASSERT_OK(Mutate(removal));
  }
}

TEST_F(QuotaChargeTest, AdministratorCannotCompactALockedFile) {
  ASSERT_OK(PutFile("/a/file", 10));
  ASSERT_OK(Mutate("update_file {file {path: '/a/file'} retain_until_unix_ms: 1000000}"));
  SelectClient("admin");
  EXPECT_THAT(CommitData("file {path: '/a/file'} compact {}", 10),
              HasReason(ErrorReason::kRetentionLocked));
}

TEST_F(QuotaChargeTest, CompactionChargesASealedCopyToTheTeamOfTheFile) {
  ApplyText("cluster {raise_feature_level {feature_level: 5}}");
  const FileId file_id = PutFile("/a/file", 10).value().file_id();
  const TeamId team_id = GetClient().principal.team_id;
  SelectClient("admin");
  const proto::Extent source = LookUpFileId(file_id)->extents(0).extent();
  const proto::Extent copy = LookUpFileId(PutFile("/copy", 10)->file_id())->extents(0).extent();

  proto::MutationResponse session;
  ASSERT_TRUE(
      session.ParseFromString(ApplyText("client {is_server: true request {open_session {}}}")));
  ApplyText(StrFormat(
      "client {is_server: true request {session_id: %d sequence: 1 first_pending_sequence: 1 "
      "commit {file {file_id: %d} extents {%s} compact {expected_extents {%s}}}}}",
      session.session_id(), file_id, copy.ShortDebugString(), source.ShortDebugString()));

  ASSERT_EQ(LookUpFileId(file_id)->extents(0).extent().chunk_id(), copy.chunk_id());
  EXPECT_EQ(GetState().GetClusterState().GetChunks().GetOwner(copy.chunk_id()), team_id);
}

}  // namespace
}  // namespace rackfs::metadata
