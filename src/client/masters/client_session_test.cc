#include "client/testing.h"
#include "common/metrics.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;

class ClientSessionTest : public ClientCoreTest {
 protected:
  ClientSessionTest() { EXPECT_OK(RunTask(core_.CreateDirectory("/first"))); }

  void DropRepliesFromMasters() {
    for (ServerNode* master : cluster_.GetRunningMasters()) {
      world_.GetNetwork().PartitionOneWay(master->GetName(), "client");
    }
  }

  ClientNode StartClientWithKey(const std::string& access_key, const std::string& secret_key) {
    SimulatedProcess& process = world_.StartProcess("team-client");
    const ClientConfig config{
        .masters = {"master0:7000"}, .access_key = access_key, .secret_key = secret_key};
    return {&world_, &process, &process.CreateComponent<ClientCore>(process.GetRuntime(), config)};
  }
};

TEST_F(ClientSessionTest, MutationWhoseReplyIsLostInFailoverReturnsItsFirstResult) {
  DropRepliesFromMasters();
  const auto result = StartInBackground(core_.Rename("/first", "/second"));
  world_.RunFor(100ms);
  cluster_.FindLeader()->host->CutPower();
  world_.GetNetwork().HealPartitions();

  EXPECT_OK(WaitForResult(result));
  EXPECT_OK(RunTask(core_.GetFileInfo("/second")));
}

TEST_F(ClientSessionTest, BacklogOfAnElectionIsNotRepeatedAndCompletesAfterIt) {
  constexpr uint64_t kCallCount = 2000;
  // A request with its frame and its share of the packet headers.
  constexpr uint64_t kMaxAttemptBytes = 150;
  cluster_.FindLeader()->process->Kill();
  const uint64_t start_bytes = GetClientInterface().egress.transferred_bytes;
  const TimePoint start_time = world_.GetTime();

  std::vector<Task<absl::StatusOr<FileInfo>>> calls;
  calls.reserve(kCallCount);
  for (uint64_t index = 0; index < kCallCount; ++index) {
    calls.push_back(core_.CreateDirectory("/first/" + std::to_string(index)));
  }
  for (const auto& result : RunTask(WaitForAll(client_.process->GetRuntime(), std::move(calls)))) {
    EXPECT_OK(result);
  }

  EXPECT_LT(GetSecondsSince(start_time), 3);
  EXPECT_LT(GetClientInterface().egress.transferred_bytes - start_bytes,
            2 * kCallCount * kMaxAttemptBytes);
}

TEST_F(ClientSessionTest, SteadyQueriesWithoutALeaderCauseFewerRequestsThanWithOne) {
  constexpr int kQueryCount = 200;
  const prometheus::Counter& requests = GetCounter(
      "rackfs_rpc_admitted_requests_total", "Client requests that admission control admitted.");
  const std::vector<ServerNode*> masters = cluster_.GetRunningMasters();
  for (size_t first = 0; first < masters.size(); ++first) {
    for (size_t second = 0; second < first; ++second) {
      world_.GetNetwork().Partition({masters[first]->GetName()}, {masters[second]->GetName()});
    }
  }
  const double initial_count = requests.Value();
  std::vector<Promise<absl::StatusOr<FileInfo>>> results;
  for (int index = 0; index < kQueryCount; ++index) {
    results.push_back(StartInBackground(core_.GetFileInfo("/first")));
    world_.RunFor(20ms);
  }
  EXPECT_LT(requests.Value() - initial_count, kQueryCount / 4);
  world_.GetNetwork().HealPartitions();
  for (const auto& result : results) EXPECT_OK(WaitForResult(result));
}

TEST_F(ClientSessionTest, BatchWhoseReplyIsLostReturnsTheFirstResultOfEachMutation) {
  DropRepliesFromMasters();
  const LogIndex start_index = cluster_.FindLeader()->master->GetLog()->GetAppliedIndex();
  std::vector<Promise<absl::StatusOr<FileInfo>>> results;
  results.reserve(100);
  for (int index = 0; index < 100; ++index) {
    results.push_back(StartInBackground(core_.CreateDirectory(absl::StrFormat("/d%d", index / 2))));
  }
  world_.RunFor(100ms);
  EXPECT_LT(cluster_.FindLeader()->master->GetLog()->GetAppliedIndex(), start_index + 10);
  cluster_.FindLeader()->host->CutPower();
  world_.GetNetwork().HealPartitions();

  for (size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(WaitForResult(results[index]).status().code(),
              index % 2 == 0 ? absl::StatusCode::kOk : absl::StatusCode::kAlreadyExists);
  }
}

TEST_F(ClientSessionTest, EachQueryOfABatchGetsItsOwnAnswerOrError) {
  const auto missing = StartInBackground(core_.GetFileInfo("/missing"));
  const auto malformed = StartInBackground(core_.GetFileInfo("/\xff"));
  const auto present = StartInBackground(core_.GetFileInfo("/first"));

  EXPECT_TRUE(absl::IsNotFound(WaitForResult(missing).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(WaitForResult(malformed).status()));
  ASSERT_OK_AND_ASSIGN(const FileInfo file, WaitForResult(present));
  EXPECT_EQ(file.name, "first");
}

TEST_F(ClientSessionTest, QueriesOfBatchesWhoseRepliesAreCutGetTheirOwnAnswers) {
  constexpr int kDirectoryCount = 300;
  for (int index = 0; index < kDirectoryCount; ++index) {
    const Attributes attributes = {{"key", std::string(index * 25, 'x')}};
    ASSERT_OK(RunTask(core_.CreateDirectory(absl::StrCat("/", index), {.attributes = attributes})));
  }
  std::vector<Promise<absl::StatusOr<FileInfo>>> results;
  results.reserve(kDirectoryCount);
  for (int index = 0; index < kDirectoryCount; ++index) {
    results.push_back(StartInBackground(core_.GetFileInfo(absl::StrCat("/", index))));
  }

  for (int index = 0; index < kDirectoryCount; ++index) {
    ASSERT_OK_AND_ASSIGN(const FileInfo file, WaitForResult(results[index]));
    EXPECT_EQ(file.name, absl::StrCat(index));
    EXPECT_EQ(file.attributes.at("key").size(), index * 25);
  }
}

TEST_F(ClientSessionTest, UnresolvedMutationIsOutcomeUnknownAndNotRetryable) {
  DropRepliesFromMasters();

  const absl::Status status = RunTask(core_.Rename("/first", "/second"));

  EXPECT_EQ(GetReason(status), ErrorReason::kOutcomeUnknown) << status;
  EXPECT_FALSE(IsRetryable(status));
}

TEST_F(ClientSessionTest, MutationInDoubtIsNotRepeatedInANewSession) {
  DropRepliesFromMasters();
  const auto result = StartInBackground(core_.CreateDirectory("/second"));
  world_.RunFor(100ms);
  world_.GetNetwork().IsolateHost("client");
  world_.GetHost("client").ResetConnections();
  world_.RunFor(2 * cluster_.GetOptions().master.session_timeout);
  world_.GetNetwork().HealPartitions();

  EXPECT_EQ(GetReason(WaitForResult(result).status()), ErrorReason::kOutcomeUnknown);
  EXPECT_OK(RunTask(core_.Remove("/second")));
}

TEST_F(ClientSessionTest, RevocationDoesNotResolveAMutationInDoubt) {
  ASSERT_OK_AND_ASSIGN(const AccessKey key, RunTask(core_.CreateTeam("video")));
  const ClientNode member = StartClientWithKey(key.access_key, key.secret_key);
  ASSERT_OK(member.RunTask(member.core->CreateDirectory("/video/first")));
  world_.GetNetwork().PartitionOneWay(cluster_.FindLeader()->GetName(), "team-client");
  const auto result = StartTask(member.process->GetRuntime(), member.core->Remove("/video/first"));
  world_.RunFor(100ms);
  ASSERT_OK(RunTask(core_.RevokeAccessKey("video", key.key_id)));
  world_.GetHost("team-client").ResetConnections();
  world_.GetNetwork().HealPartitions();

  EXPECT_EQ(GetReason(*member.RunTask(result.TakeValue())), ErrorReason::kOutcomeUnknown);
}

TEST_F(ClientSessionTest, ExpiredSessionIsReopened) {
  WriteRandomFile("/before", 100);
  client_.process->Pause();
  world_.RunFor(2 * cluster_.GetOptions().master.session_timeout);
  client_.process->Resume();

  ExpectContent("/after", WriteRandomFile("/after", 100).GetView());
}

TEST_F(ClientSessionTest, IdleSessionIsKeptAliveAndCloseEndsIt) {
  ASSERT_OK_AND_ASSIGN(const FileInfo staging_file,
                       RunTask(core_.CreateStagingFile({.target = {.path = "/file"}})));
  const FileReference file = FileReference::FromId(staging_file.file_id);
  world_.RunFor(3 * cluster_.GetOptions().master.session_timeout);
  EXPECT_OK(RunTask(core_.GetFileInfo(file)));

  EXPECT_OK(RunTask(core_.Close()));

  EXPECT_TRUE(absl::IsNotFound(RunTask(core_.GetFileInfo(file)).status()));
  EXPECT_TRUE(absl::IsCancelled(RunTask(core_.Remove("/first"))));
}

TEST_F(ClientSessionTest, CloseDoesNotWaitForAnUnreachableCluster) {
  world_.GetNetwork().IsolateHost("client");
  const TimePoint start_time = world_.GetTime();

  EXPECT_FALSE(RunTask(core_.Close()).ok());
  EXPECT_LT(GetSecondsSince(start_time), 1.1);
}

TEST_F(ClientSessionTest, MoreMutationsThanTheSequenceWindowAllSucceed) {
  std::vector<Promise<absl::StatusOr<FileInfo>>> results;
  results.reserve(5000);
  for (int index = 0; index < 5000; ++index) {
    results.push_back(StartInBackground(core_.CreateDirectory(absl::StrFormat("/d%d", index))));
  }
  for (const auto& result : results) ASSERT_OK(WaitForResult(result));
}

TEST_F(ClientSessionTest, MutationsResumeWithinThreeSecondsOfAPausedLeader) {
  cluster_.FindLeader()->process->Pause();
  const TimePoint start_time = world_.GetTime();

  EXPECT_OK(RunTask(core_.CreateDirectory("/second")));
  EXPECT_LT(GetSecondsSince(start_time), 3);
}

TEST_F(ClientSessionTest, ClientsDoNotConnectToEveryMasterInAFailover) {
  constexpr int kClientCount = 40;
  std::vector<ClientNode> clients;
  for (int index = 0; index < kClientCount; ++index) {
    const ClientNode client = cluster_.StartClient(absl::StrFormat("other%d", index));
    ASSERT_OK(client.RunTask(client.core->CreateDirectory(absl::StrFormat("/%d", index))));
    ASSERT_OK(client.RunTask(client.core->GetFileInfo("/first")));
    clients.push_back(client);
  }
  cluster_.FindLeader()->host->CutPower();
  // At the clients, because a new leader also gets connections from other servers.
  const auto count_connections = [&] {
    int64_t count = 0;
    for (int index = 0; index < kClientCount; ++index) {
      SimulatedHost& host = world_.GetHost(absl::StrFormat("other%d", index));
      count += std::ranges::count_if(host.GetInterface().stream_endpoints,
                                     [](const auto& endpoint) { return !endpoint.expired(); });
    }
    return count;
  };
  const int64_t initial_count = count_connections();
  const TimePoint start_time = world_.GetTime();
  std::vector<Promise<absl::StatusOr<FileInfo>>> results;
  for (int round = 0; round < 8; ++round) {
    for (const ClientNode& client : clients) {
      Runtime& runtime = client.process->GetRuntime();
      results.push_back(StartTask(runtime, client.core->GetFileInfo("/first")));
      results.push_back(StartTask(
          runtime, client.core->CreateDirectory(absl::StrFormat("/new%d", results.size()))));
    }
    world_.RunFor(200ms);
  }
  for (size_t index = 0; index < results.size(); ++index) {
    const auto result = clients[index / 2 % kClientCount].RunTask(results[index].TakeValue());
    EXPECT_OK(result.value_or(absl::UnknownError("no result")));
  }
  EXPECT_LT(GetSecondsSince(start_time), 3);
  // One hedge of a query and the new leader, of the three masters that a client has not used.
  EXPECT_LE(count_connections() - initial_count, 2 * kClientCount);
}

TEST_F(ClientSessionTest, QueriesLeaveAPausedFollowerQuickly) {
  for (ServerNode* master : cluster_.GetRunningMasters()) {
    if (master == cluster_.FindLeader()) continue;
    master->process->Pause();
    const TimePoint start_time = world_.GetTime();
    for (int count = 0; count < 20; ++count) EXPECT_OK(RunTask(core_.GetFileInfo("/first")));
    EXPECT_LT(GetSecondsSince(start_time), 0.25);
    master->process->Resume();
    world_.RunFor(1s);
  }
}

TEST_F(ClientSessionTest, UnreachableClusterIsRetryableAndNamedAtTheTimeout) {
  for (ServerNode* master : cluster_.GetRunningMasters()) master->process->Kill();
  const ClientNode client = cluster_.StartClient("other", 5s);
  const TimePoint start_time = world_.GetTime();

  const absl::Status status = client.RunTask(client.core->CreateDirectory("/second")).status();

  EXPECT_TRUE(IsRetryable(status)) << status;
  EXPECT_THAT(status.ToString(), HasSubstr("master"));
  EXPECT_NEAR(GetSecondsSince(start_time), 5, 0.1);
}

TEST_F(ClientSessionTest, CallsWithAShortTimeoutContinueTheSearchForTheLeader) {
  for (const char* name : {"master0", "master1"}) world_.GetHost(name).CutPower();
  world_.RunFor(5s);

  // Each client starts at a random master.
  for (int index = 0; index < 20; ++index) {
    const ClientNode client = cluster_.StartClient(absl::StrFormat("other%d", index), 200ms);
    absl::Status status = absl::UnavailableError("no attempt");
    for (int count = 0; count < 10 && !status.ok(); ++count) {
      const std::string path = absl::StrFormat("/%d-%d", index, count);
      status = client.RunTask(client.core->CreateDirectory(path)).status();
    }
    EXPECT_OK(status);
  }
}

TEST_F(ClientSessionTest, WrongAndRevokedKeysFailAtOnce) {
  ASSERT_OK_AND_ASSIGN(const AccessKey key, RunTask(core_.CreateTeam("video")));
  const ClientNode impostor = StartClientWithKey(key.access_key, std::string(40, 'x'));
  const ClientNode member = StartClientWithKey(key.access_key, key.secret_key);
  EXPECT_OK(member.RunTask(member.core->CreateDirectory("/video/first")));
  EXPECT_OK(RunTask(core_.RevokeAccessKey("video", key.key_id)));
  const TimePoint start_time = world_.GetTime();

  for (const ClientNode& client : {impostor, member}) {
    EXPECT_TRUE(absl::IsUnauthenticated(client.RunTask(client.core->Remove("/video/first"))));
    EXPECT_TRUE(
        absl::IsUnauthenticated(client.RunTask(client.core->ReadFile("/video/f")).status()));
  }
  EXPECT_LT(GetSecondsSince(start_time), 0.1);
}

}  // namespace
}  // namespace rackfs
