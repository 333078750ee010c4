#include "metadata/state_fixture.h"
#include "protocol/request_batch.h"

namespace rackfs::metadata {
namespace {

using SessionTest = StateFixture;

TEST_F(SessionTest, RetryReturnsFirstResultWithoutApplyingAgain) {
  const std::string request = "sequence: 9 first_pending_sequence: 9 create_directory {path: '/d'}";
  ASSERT_OK_AND_ASSIGN(const auto first, Mutate(request));
  ASSERT_OK(Mutate("sequence: 10 first_pending_sequence: 9 remove {path: '/d'}"));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  ASSERT_OK_AND_ASSIGN(const auto second, Mutate(request));
  EXPECT_EQ(second.SerializeAsString(), first.SerializeAsString());
  EXPECT_THAT(ListNames("/"), IsEmpty());
}

TEST_F(SessionTest, EachRequestOfABatchSucceedsOrFailsByItself) {
  const std::vector<std::pair<std::string, StatusCode>> cases = {
      {"create_directory {path: '/d'}", StatusCode::kOk},
      {"create_directory {path: '/d'}", StatusCode::kAlreadyExists},
      {"remove {path: '/d'}", StatusCode::kInvalidArgument},
      {"commit {file {path: '//d//'}}", StatusCode::kInvalidArgument},
      {"commit {file {path: '/'}}", StatusCode::kInvalidArgument},
      {"commit {file {path: 'relative'}}", StatusCode::kInvalidArgument},
      {"commit {file {file_id: 4000000000}}", StatusCode::kInvalidArgument},
      {"commit {create {path: '/d/f'}}", StatusCode::kOk}};
  proto::Command command;
  command.mutable_client()->set_key_id(GetClient().principal.key_id);
  for (int sequence = 10; const auto& [text, code] : cases) {
    AppendToBatch(ParseText<proto::MutationRequest>(StrFormat(
                      "session_id: %d sequence: %d %s", GetClient().session_id, ++sequence, text)),
                  *command.mutable_client()->mutable_batch());
  }

  proto::BatchResponse batch;
  ASSERT_TRUE(batch.ParseFromString(GetState().Apply(1000, command.SerializeAsString())));

  ASSERT_OK_AND_ASSIGN(const auto responses, SplitBatch(batch.responses()));
  ASSERT_EQ(responses.size(), cases.size());
  for (size_t index = 0; index < cases.size(); ++index) {
    proto::MutationResponse response;
    ASSERT_TRUE(response.ParseFromString(std::string(responses[index])));
    EXPECT_EQ(response.error().code(), static_cast<int>(cases[index].second)) << cases[index].first;
  }
  EXPECT_THAT(ListNames("/d"), ElementsAre("f"));
}

TEST_F(SessionTest, ErrorIsAlsoAResult) {
  const std::string request = "sequence: 9 remove {path: '/d'}";
  EXPECT_THAT(Mutate(request), HasCode(StatusCode::kNotFound));
  ASSERT_OK(Mutate("sequence: 8 create_directory {path: '/d'}"));
  EXPECT_THAT(Mutate(request), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(ListNames("/"), ElementsAre("d"));
}

TEST_F(SessionTest, RefusesLateCopyAndSequenceBeyondWindow) {
  ASSERT_OK(Mutate("sequence: 9 first_pending_sequence: 9 purge_trash {path: '/'}"));
  EXPECT_THAT(Mutate("sequence: 8 first_pending_sequence: 8 create_directory {path: '/d'}"),
              HasReason(ErrorReason::kOutcomeUnknown));
  EXPECT_THAT(Mutate("sequence: 4106 first_pending_sequence: 9 create_directory {path: '/d'}"),
              HasCode(StatusCode::kInvalidArgument));
  EXPECT_OK(Mutate("sequence: 4105 first_pending_sequence: 9 create_directory {path: '/d'}"));
}

TEST_F(SessionTest, BoundsMemoryOfPendingResults) {
  const std::string update =
      StrFormat("update_file {file {path: '/'} set_attributes {key: 'k' value: '%s'}}",
                std::string(8000, 'v'));
  int sequence = 10;
  absl::Status status;
  while (status.ok()) status = Mutate(StrFormat("sequence: %d %s", ++sequence, update)).status();
  EXPECT_THAT(status, HasReason(ErrorReason::kOverloaded));
  EXPECT_OK(Mutate(StrFormat("sequence: 4000 first_pending_sequence: 4000 %s", update)));
}

TEST_F(SessionTest, BelongsToOneTeam) {
  const SessionId session_id = GetClient().session_id;
  AddTeam("a");
  SelectClient("a");
  EXPECT_THAT(Mutate(StrFormat("session_id: %d close_session {}", session_id)),
              HasReason(ErrorReason::kSessionExpired));
  EXPECT_EQ(GetState().FindSessionTeam(session_id), kAdministratorTeamId);
  EXPECT_THAT(GetState().ListSessionIds(), ElementsAre(session_id, GetClient().session_id));
}

TEST_F(SessionTest, RetryAfterRevocationStillLearnsItsResult) {
  AddTeam("a");
  SelectClient("a");
  const std::string request = StrFormat("sequence: 5 revoke_access_key {team: 'a' key_id: %d}",
                                        GetClient().principal.key_id);
  ASSERT_OK(Mutate(request));
  EXPECT_OK(Mutate(request));
  EXPECT_THAT(Mutate("create_directory {path: '/a/d'}"), HasCode(StatusCode::kUnauthenticated));
}

TEST_F(SessionTest, ExpiryReleasesChunksAndStagingFilesWithoutKey) {
  const FileId anonymous_id = StageFile("/f", 10);
  const FileId keyed_id = StageFile("/f", 10, "key");
  AllocateChunk();
  ApplyText(StrFormat("expire_sessions {session_ids: [%d, 12345]}", GetClient().session_id));
  EXPECT_THAT(Mutate("create_directory {path: '/d'}"), HasReason(ErrorReason::kSessionExpired));
  EXPECT_THAT(LookUpFileId(anonymous_id), HasCode(StatusCode::kNotFound));
  EXPECT_OK(LookUpFileId(keyed_id));
  EXPECT_EQ(GetChunkCount(), 1U);
}

TEST_F(SessionTest, FrozenClusterIssuesNoIdsAndChangesNoFile) {
  ASSERT_OK(PutFile("/f", 1));
  ApplyText("cluster {freeze_cluster {reason: 'restored'}}");
  for (const char* request : {"open_session {}", "open_or_create_file {path: '/g'}",
                              "create_team {name: 'team'}", "remove {path: '/f' purge: true}"}) {
    EXPECT_TRUE(IsRetryable(Mutate(request).status())) << request;
  }
  ApplyText("cluster {start_epoch {epoch: 1}}");
  EXPECT_OK(Mutate("remove {path: '/f' purge: true}"));
}

TEST_F(SessionTest, NewEpochDoesNotReuseIdsOfLostHistory) {
  const std::vector<std::string> old_records = GetRecords();
  const SessionId lost_session_id = Mutate("open_session {}").value().session_id();
  const FileId lost_file_id = PutFile("/f", 1).value().file_id();
  ASSERT_OK(LoadRecords(old_records, GetState()));
  ApplyText("cluster {start_epoch {epoch: 1}}");
  EXPECT_GT(Mutate("open_session {}").value().session_id(), lost_session_id);
  EXPECT_NE(Mutate("open_or_create_file {path: '/f'}").value().file().file_id(), lost_file_id);
}

}  // namespace
}  // namespace rackfs::metadata
