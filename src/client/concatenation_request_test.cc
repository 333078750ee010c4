#include <string>
#include <vector>

#include "client/testing.h"

namespace rackfs {
namespace {

using ConcatenationRequestTest = ClientCoreTest;

Task<> AppendUntilStopped(ClientCore& client, const bool& is_stopped) {
  while (!is_stopped) {
    EXPECT_OK(co_await client.AppendRecord("/log", Buffer::CopyFrom("record")));
    co_await client.GetRuntime().Sleep(client.GetRuntime().AddJitter(5ms));
  }
}

TEST_F(ConcatenationRequestTest, RangeBeyondTheEndOfAGrowingFileIsCut) {
  WriteRandomFile("/log", 6);
  const ClientNode appender = cluster_.StartClient("appender");
  bool is_stopped = false;
  appender.process->GetRuntime().Spawn(AppendUntilStopped(*appender.core, is_stopped));

  for (int count = 0; count < 50; ++count) {
    EXPECT_OK(RunTask(core_.Concatenate({{"/log", {0, kGiB}}}, {"/copy", /*overwrite=*/true})));
  }
  const auto refused =
      RunTask(core_.Concatenate({{"/copy", {0, kGiB}}}, {.path = "/other", .expected_file_id = 1}));
  is_stopped = true;
  world_.RunFor(1s);

  EXPECT_EQ(GetReason(refused.status()), ErrorReason::kFileChanged);
}

TEST_F(ConcatenationRequestTest, PathsMayExceedTheSizeOfAMutation) {
  const FileId directory_id = RunTask(core_.CreateDirectory("/top")).value().file_id;
  std::string name = "file";
  while (name.size() < 3500) name.insert(0, std::string(200, 'a') + "/");
  ASSERT_OK(RunTask(
      core_.WriteFile({.path = "/top/" + name, .create_parents = true}, Buffer::CopyFrom("x"))));
  std::vector<ConcatenationSource> sources(1000, {"//top/" + name});
  sources.push_back({MakeRelativePath(directory_id, name)});

  const absl::Status status = RunTask(core_.Concatenate(sources, {.path = "/joined"})).status();

  ASSERT_OK(status);
  ExpectContent("/joined", std::string(sources.size(), 'x'));
}

class FragmentedConcatenationTest : public ClientCoreTest {
 protected:
  static constexpr uint64_t kRecordBytes = 100;
  static constexpr uint64_t kRangeBytes = 110 * kRecordBytes;

  void SetUp() override {
    WriteRandomFile("/log", 0);
    // Records of alternating clients are separate extents.
    for (int index = 0; index < 128; ++index) {
      const ClientNode& client = index % 2 == 0 ? client_ : second_client_;
      const Buffer record = GenerateData(kRecordBytes);
      ASSERT_OK(client.RunTask(client.core->AppendRecord("/log", record)));
      content_ += record.GetView();
    }
    for (uint64_t offset = 0; offset < 1000; ++offset)
      sources_.push_back({"/log", {offset, kRangeBytes}});
  }

  size_t CountUploads() { return RunTask(core_.ListUploads()).value().entries.size(); }

  // Runs `change` on `second_client_` between the first and the final step.
  template <typename Result>
  absl::Status ConcatenateDuringChange(Task<Result> change) {
    sources_.resize(2000, sources_.front());
    const auto result = StartInBackground(core_.Concatenate(sources_, {.path = "/joined"}));
    const TimePoint deadline = world_.GetTime() + 10s;
    while (CountUploads() == 0 && world_.GetTime() < deadline) continue;
    EXPECT_OK(second_client_.RunTask(std::move(change)));
    return WaitForResult(result).status();
  }

  // Returns once the leader has applied the first step with content, before `client_` has its
  // reply.
  Promise<absl::StatusOr<FileInfo>> StartSteps() {
    const auto result = StartInBackground(core_.Concatenate(sources_, {.path = "/joined"}));
    proto::QueryRequest query;
    query.mutable_list_uploads();
    const auto has_content = [&] {
      const auto page =
          cluster_.FindLeader()->master->GetState()->Query({.is_server = true}, query);
      return page->uploads_size() > 0 && page->uploads(0).file().size() > 0;
    };
    EXPECT_TRUE(world_.RunUntil(has_content, 10s));
    return result;
  }

  const ClientNode second_client_ = cluster_.StartClient("second-client");
  std::string content_;
  std::vector<ConcatenationSource> sources_;
};

TEST_F(FragmentedConcatenationTest, JoinsRangesOfAGrowingFile) {
  bool is_stopped = false;
  second_client_.process->GetRuntime().Spawn(AppendUntilStopped(*second_client_.core, is_stopped));
  const auto file = RunTask(core_.Concatenate(sources_, {.path = "/joined"}));
  is_stopped = true;
  world_.RunFor(1s);

  ASSERT_OK(file);
  EXPECT_EQ(file->size, sources_.size() * kRangeBytes);
  EXPECT_EQ(CountUploads(), 0U);
  for (size_t index = 0; index < sources_.size(); index += 111) {
    ASSERT_OK_AND_ASSIGN(const Buffer data,
                         RunTask(core_.ReadFile("/joined", {index * kRangeBytes, kRangeBytes})));
    EXPECT_TRUE(data.GetView() == content_.substr(index, kRangeBytes)) << index;
  }
}

TEST_F(FragmentedConcatenationTest, FillsAStagingFile) {
  ASSERT_OK_AND_ASSIGN(const FileInfo staging_file,
                       RunTask(core_.CreateStagingFile({.target = {.path = "/joined"}})));

  ASSERT_OK_AND_ASSIGN(const FileInfo file,
                       RunTask(core_.ConcatenateIntoStagingFile(sources_, staging_file.file_id)));

  EXPECT_EQ(file.file_id, staging_file.file_id);
  EXPECT_EQ(file.size, sources_.size() * kRangeBytes);
  EXPECT_EQ(CountUploads(), 1U);
}

TEST_F(FragmentedConcatenationTest, ReportsAnInvalidTargetBeforeTheQuota) {
  ASSERT_OK(RunTask(core_.CreateTeam("team")));
  ASSERT_OK(RunTask(core_.SetQuota("team", {.max_bytes = 10})));
  WriteRandomFile("/team/existing", 0);
  const auto concatenate_to = [&](PublishOptions target) {
    return RunTask(core_.Concatenate(sources_, std::move(target))).status();
  };

  EXPECT_TRUE(absl::IsAlreadyExists(concatenate_to({.path = "/team/existing"})));
  EXPECT_TRUE(absl::IsNotFound(concatenate_to({.path = "/team/missing/new"})));
  EXPECT_EQ(GetReason(concatenate_to({.path = "/team/new"})), ErrorReason::kQuotaExceeded);
}

TEST_F(FragmentedConcatenationTest, DiscardsTheContentOfAStepThatTimesOut) {
  const auto result = StartSteps();
  // Without a leader, the session does not expire.
  world_.GetNetwork().IsolateHost("client");
  world_.GetHost("client").ResetConnections();
  for (ServerNode* master : cluster_.GetRunningMasters()) {
    world_.GetNetwork().IsolateHost(master->GetName());
  }

  EXPECT_TRUE(IsRetryable(WaitForResult(result).status()));
  world_.RunFor(2min);
  world_.GetNetwork().HealPartitions();
  world_.RunFor(2min);

  EXPECT_EQ(CountUploads(), 0U);
}

TEST_F(FragmentedConcatenationTest, IsRetryableIfTheSessionExpiresBetweenSteps) {
  const auto result = StartSteps();
  client_.process->Pause();
  world_.RunFor(cluster_.GetOptions().master.session_timeout + 10s);
  client_.process->Resume();

  const absl::Status status = WaitForResult(result).status();

  EXPECT_TRUE(IsRetryable(status)) << status;
  EXPECT_OK(RunTask(core_.Concatenate(sources_, {.path = "/joined"})));
}

TEST_F(FragmentedConcatenationTest, NeedsNoQuotaBeyondItsDiscardedParts) {
  const uint64_t total_bytes = sources_.size() * kRangeBytes;
  ASSERT_OK(RunTask(core_.CreateTeam("team")));
  ASSERT_OK(RunTask(core_.SetQuota("team", {.max_bytes = total_bytes})));
  WriteRandomFile("/team/deleted", 0);
  ASSERT_OK(RunTask(core_.Truncate("/team/deleted", total_bytes)));
  ASSERT_OK(RunTask(core_.Remove("/team/deleted")));
  const PublishOptions target = {.path = "/team/joined"};
  std::vector<ConcatenationSource> parts;
  std::vector<uint64_t> part_ids;
  for (const ConcatenationSource& source : sources_) {
    part_ids.push_back(RunTask(core_.CreateStagingFile({.target = target})).value().file_id);
    ASSERT_OK(RunTask(core_.ConcatenateIntoStagingFile({source}, part_ids.back())));
    parts.push_back({FileReference::FromId(part_ids.back()), {1, kRangeBytes - 1}});
  }

  EXPECT_EQ(GetReason(RunTask(core_.Concatenate(parts, target)).status()),
            ErrorReason::kQuotaExceeded);
  ASSERT_OK_AND_ASSIGN(const FileInfo file, RunTask(core_.Concatenate(parts, target, part_ids)));

  EXPECT_EQ(file.size, total_bytes - parts.size());
  EXPECT_EQ(CountUploads(), 0U);
}

TEST_F(FragmentedConcatenationTest, HasNoEffectIfASourceIsRewrittenBetweenSteps) {
  const absl::Status status = ConcatenateDuringChange(second_client_.core->Truncate("/log", 1));
  world_.RunFor(1s);

  EXPECT_EQ(GetReason(status), ErrorReason::kFileChanged) << status;
  EXPECT_TRUE(absl::IsNotFound(RunTask(core_.GetFileInfo("/joined")).status()));
  EXPECT_EQ(CountUploads(), 0U);
}

TEST_F(FragmentedConcatenationTest, RestartsIfASourceIsReplacedBetweenSteps) {
  WriteRandomFile("/empty", 0);

  ASSERT_OK(
      ConcatenateDuringChange(second_client_.core->Rename("/empty", "/log", {.overwrite = true})));

  ExpectContent("/joined", "");
}

}  // namespace
}  // namespace rackfs
