#include "metadata/state_fixture.h"
#include "protocol/request_batch.h"

namespace rackfs::metadata {
namespace {

using RequestChecksTest = StateFixture;

// The state machine gets such entries from the log of an earlier release.
TEST_F(RequestChecksTest, RepetitionsOfAnOversizedResultStaySmall) {
  ApplyText("cluster {raise_feature_level {feature_level: 2}}");
  const FileId directory_id = Mutate("create_directory {path: '/d'}").value().file().file_id();
  const std::string header = StrFormat("session_id: %d sequence: 9", GetClient().session_id);
  const absl::Status refusal = Mutate(StrFormat("%s open_or_create_file {path: '@%s%d'}", header,
                                                std::string(kMiB, '0'), directory_id))
                                   .status();
  ASSERT_GT(refusal.message().size(), kMiB);
  proto::Command command;
  command.mutable_client()->set_key_id(GetClient().principal.key_id);
  for (size_t index = 0; index < kMaxRequestsPerBatch; ++index) {
    AppendToBatch(ParseText<proto::MutationRequest>(header + " open_or_create_file {path: '/f'}"),
                  *command.mutable_client()->mutable_batch());
  }

  EXPECT_LT(ApplyCommand(command).size(), 64 * kKiB);
  EXPECT_THAT(ListNames("/"), ElementsAre("d"));
}

TEST_F(RequestChecksTest, LogRefusesContentOfSymlinkFromLevel3) {
  ApplyText("cluster {raise_feature_level {feature_level: 2}}");
  ASSERT_OK(Mutate("commit {create {path: '/link' attributes {key: 'posix.symlink' value: 'x'}}}"));
  const std::string concatenation =
      "concatenate {sources {file {path: '/link'}} target {path: '/copy' overwrite: true}}";
  EXPECT_OK(Mutate(concatenation));

  ApplyText("cluster {raise_feature_level {feature_level: 3}}");

  EXPECT_THAT(Mutate(concatenation), HasReason(ErrorReason::kIsSymlink));
  EXPECT_THAT(Mutate("truncate {file {path: '/link'} size: 1}"),
              HasReason(ErrorReason::kIsSymlink));
  EXPECT_THAT(CommitData("file {path: '/link'} record_append {}", 1),
              HasReason(ErrorReason::kIsSymlink));
}

}  // namespace
}  // namespace rackfs::metadata
