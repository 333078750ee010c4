// A client that uses the masters' protocol wrongly must not harm other teams.
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "client/client_context.h"
#include "client/write/frame_delivery.h"
#include "common/crc32c.h"
#include "common/error_proto.h"
#include "metadata/state_driver.h"
#include "protocol/block_checksums.h"
#include "protocol/master_methods.h"
#include "protocol/request_batch.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using absl::StrFormat;
using metadata::ParseText;
using ::testing::HasSubstr;

class FaultyClientTest : public ControlTest {
 protected:
  // Starts the cluster, and a client of the team "faulty" that sends single requests.
  void StartFaultyClient() {
    StartCluster(1);
    const AccessKey key = client_.RunTask(client_.core->CreateTeam("faulty")).value();
    node_ = cluster_->StartClient("faulty", 10s, {key.access_key, key.secret_key});
    ClientConfig config{.access_key = key.access_key, .secret_key = key.secret_key, .timeout = 10s};
    for (const ServerNode* master : cluster_->GetRunningMasters()) {
      config.masters.push_back(SimulatedCluster::GetAddress(*master));
    }
    context_ = &node_.process->CreateComponent<ClientContext>(node_.process->GetRuntime(), config);
    chunk_ = Mutate("allocate_chunks {count: 1}").value().chunks(0);
  }

  absl::StatusOr<proto::MutationResponse> Mutate(proto::MutationRequest request) {
    return node_.RunTask(context_->session.ApplyMutation(std::move(request)));
  }
  absl::StatusOr<proto::MutationResponse> Mutate(const std::string& text) {
    return Mutate(ParseText<proto::MutationRequest>(text));
  }

  // Sends `texts` as one batch, and returns the result of each.
  std::vector<absl::Status> MutateInBatch(const std::vector<std::string>& texts) {
    proto::BatchRequest batch;
    for (const std::string& text : texts) {
      auto request = ParseText<proto::MutationRequest>(text);
      request.set_session_id(context_->session.GetSessionId());
      request.set_sequence(++batch_sequence_);
      AppendToBatch(request, *batch.mutable_requests());
    }
    const auto response = node_.RunTask(context_->masters.CallLeader(kMutateBatchMethod, batch));
    if (!response.ok()) return {texts.size(), response.status()};
    std::vector<absl::Status> results;
    const std::vector<std::string_view> messages = SplitBatch(response->responses()).value();
    for (const std::string_view bytes : messages) {
      proto::MutationResponse result;
      EXPECT_TRUE(result.ParseFromString(std::string(bytes)));
      results.push_back(DecodeError(result.error()));
    }
    return results;
  }

  // Appends `data` to the chunk, and returns the receipt.
  std::string WriteFrame(const std::string& data) {
    proto::WriteChunkRequest request;
    request.set_write_token(chunk_.write_token());
    request.set_offset(written_.size());
    for (const uint32_t crc32c : ComputeBlockChecksums(written_.size(), data)) {
      request.add_block_crc32cs(crc32c);
    }
    written_ += data;
    return node_
        .RunTask(
            DeliverFrame(context_->runtime, context_->rpc, chunk_.replicas(), request,
                         {.deadline = context_->GetDeadline(), .payload = Buffer::CopyFrom(data)}))
        .value()
        .receipt();
  }

  // Creates `path` with the first byte of the chunk.
  absl::Status CommitPrefix(const std::string& path, uint64_t length, uint32_t crc32c,
                            const std::string& receipt) {
    auto request = ParseText<proto::MutationRequest>(
        StrFormat("commit {chunks {chunk_id: %d length: %d crc32c: %d} create {path: '%s'}"
                  "extents {chunk_id: %d length: 1 crc32c: %d}}",
                  chunk_.chunk_id(), length, crc32c, path, chunk_.chunk_id(),
                  ComputeCrc32c(written_.substr(0, 1))));
    if (!receipt.empty()) request.mutable_commit()->add_receipts(receipt);
    return Mutate(std::move(request)).status();
  }

  void ExpectNoDamage() {
    EXPECT_OK(Mutate(StrFormat("release_chunks {chunk_ids: %d}", chunk_.chunk_id())));
    GetWorld().RunFor(5s);
    ExpectFullRedundancy();
  }

  ClientNode node_;
  ClientContext* context_ = nullptr;
  proto::AllocatedChunk chunk_;
  std::string written_;
  // Above those that the session itself issues.
  uint64_t batch_sequence_ = 1000;
};

TEST_F(FaultyClientTest, CommitWithWrongCrcLeavesSharedChunkIntact) {
  StartFaultyClient();
  WriteFrame("first");
  // A client of release 0.2.0 sends no receipt.
  ASSERT_OK(CommitPrefix("/faulty/first", written_.size(), ComputeCrc32c(written_), ""));
  ASSERT_OK(client_.RunTask(client_.core->CreateSnapshot("/faulty/first", "/data/copy")));
  const std::string receipt = WriteFrame("second");

  const absl::Status status =
      CommitPrefix("/faulty/second", written_.size(), ComputeCrc32c(written_) ^ 1, receipt);

  EXPECT_EQ(GetReason(status), ErrorReason::kChunkSealed) << status;
  ExpectNoDamage();
}

TEST_F(FaultyClientTest, CommitBeyondWrittenBytesIsRefused) {
  StartFaultyClient();
  const std::string receipt = WriteFrame("first");
  ASSERT_OK(CommitPrefix("/faulty/first", written_.size(), ComputeCrc32c(written_), receipt));

  const absl::Status status =
      CommitPrefix("/faulty/second", kMiB, ComputeCrc32c(written_), receipt);

  EXPECT_EQ(GetReason(status), ErrorReason::kChunkSealed) << status;
  ExpectNoDamage();
}

TEST_F(FaultyClientTest, CommitOfUnwrittenChunkIsRefused) {
  StartFaultyClient();
  EXPECT_EQ(GetReason(CommitPrefix("/faulty/file", kMiB, 0, "")), ErrorReason::kChunkSealed);
  ExpectNoDamage();
}

TEST_F(FaultyClientTest, CommitWithReceiptNeedsNoChunkserver) {
  StartFaultyClient();
  const std::string receipt = WriteFrame("first");
  CutPower(SelectNodes());
  EXPECT_OK(CommitPrefix("/faulty/file", written_.size(), ComputeCrc32c(written_), receipt));
}

TEST_F(FaultyClientTest, CommitWithoutReceiptDoesNotWaitForASilentReplica) {
  StartFaultyClient();
  WriteFrame("first");
  for (ServerNode* node : SelectNodes()) {
    if (SimulatedCluster::GetAddress(*node) == chunk_.replicas(0).address()) CutPower({node});
  }
  const TimePoint start_time = GetWorld().GetTime();
  EXPECT_OK(CommitPrefix("/faulty/file", written_.size(), ComputeCrc32c(written_), ""));
  EXPECT_LT(GetWorld().GetTime() - start_time, 500ms);
}

TEST_F(FaultyClientTest, OversizedPathIsNotQuotedInAStoredResult) {
  StartFaultyClient();
  const FileId directory_id =
      Mutate("create_directory {path: '/faulty/d'}").value().file().file_id();
  const std::string request =
      StrFormat("open_or_create_file {path: '@%s%d'}", std::string(kMiB, '0'), directory_id);

  EXPECT_EQ(GetReason(Mutate(request).status()), ErrorReason::kNameTooLong);
  const auto results = MutateInBatch({request, "create_directory {path: '/faulty/valid'}"});
  EXPECT_EQ(GetReason(results[0]), ErrorReason::kNameTooLong);
  EXPECT_OK(results[1]);
}

TEST_F(FaultyClientTest, RefusesContentOfSymlink) {
  StartFaultyClient();
  ClientCore& core = *node_.core;
  const std::string link = "/faulty/link";
  ASSERT_OK(
      node_.RunTask(core.WriteFile({.path = link, .attributes = {{"posix.symlink", "x"}}}, {})));
  const Buffer data = Buffer::CopyFrom("data");

  for (const absl::Status& status :
       {node_.RunTask(core.AppendRecord(link, data)).status(),
        node_.RunTask(core.WriteAt(link, 0, data)).status(),
        node_.RunTask(core.Truncate(link, 1)).status(),
        node_.RunTask(core.Concatenate({{link}}, {"/faulty/copy"})).status(),
        node_.RunTask(core.ReadFile(link)).status()}) {
    EXPECT_EQ(GetReason(status), ErrorReason::kIsSymlink) << status;
  }
}

TEST_F(FaultyClientTest, BudgetOfAnotherTeamFailsOnlyItsPartOfABatch) {
  options_.master.metadata_budget_bytes = 4 * kMiB;
  StartFaultyClient();
  ClientCore& administrator = *client_.core;
  ASSERT_OK(client_.RunTask(administrator.CreateTeam("full")));
  ASSERT_OK(client_.RunTask(administrator.SetGrant("full", "faulty", AccessLevel::kWrite)));
  std::string suffix;
  for (int depth = 0; depth < 100; ++depth) suffix += "/d";
  absl::Status status;
  for (int index = 0; status.ok(); ++index) {
    status = node_
                 .RunTask(node_.core->CreateDirectory(StrFormat("/full/%d%s", index, suffix),
                                                      {.create_parents = true}))
                 .status();
  }

  const auto results = MutateInBatch(
      {"create_directory {path: '/full/new'}", "create_directory {path: '/faulty/new'}"});

  EXPECT_THAT(results[0].message(), HasSubstr("metadata budget of team full"));
  EXPECT_OK(results[1]);
}

TEST_F(FaultyClientTest, RetryOfARefusedPartOfABatchRepeatsTheRefusal) {
  StartFaultyClient();
  const absl::Status refusal =
      MutateInBatch({StrFormat("create_directory {path: '/%s'}", std::string(64 * kKiB, 'a'))})[0];
  ASSERT_THAT(refusal.message(), HasSubstr("the path of the request is too long"));

  // The leader admits this attempt, as it does after a refusal for a budget that has been freed.
  --batch_sequence_;
  EXPECT_EQ(MutateInBatch({"create_directory {path: '/faulty/new'}"})[0], refusal);
}

TEST_F(FaultyClientTest, ClientCannotLogARefusal) {
  StartFaultyClient();
  const std::string request = "create_directory {path: '/faulty/new'} refusal {}";

  EXPECT_THAT(Mutate(request).status().message(), HasSubstr("only a leader"));
  EXPECT_THAT(MutateInBatch({request})[0].message(), HasSubstr("only a leader"));
}

TEST_F(FaultyClientTest, MutationDoesNotRenewTheSessionOfAnotherTeam) {
  StartFaultyClient();
  const ClientNode holder = cluster_->StartClient("holder");
  const FileLock lock{.mode = LockMode::kExclusive};
  ASSERT_OK_AND_ASSIGN(const LockResult held,
                       holder.RunTask(holder.core->SetLock("/data/file", lock, {})));
  holder.process->Kill();

  const auto request = ParseText<proto::MutationRequest>(StrFormat(
      "session_id: %d sequence: 1 create_directory {path: '/faulty/d'}", held.session_id));
  for (Duration time = 0s; time < 2 * options_.master.session_timeout; time += 1s) {
    ASSERT_EQ(
        GetReason(node_.RunTask(context_->masters.CallLeader(kMutateMethod, request)).status()),
        ErrorReason::kSessionExpired);
    GetWorld().RunFor(1s);
  }

  ASSERT_OK_AND_ASSIGN(const LockResult result,
                       client_.RunTask(client_.core->SetLock("/data/file", lock, {})));
  EXPECT_FALSE(result.conflicting_lock);
}

}  // namespace
}  // namespace rackfs
