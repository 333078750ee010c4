#include <absl/algorithm/container.h>

#include "client/retry.h"
#include "runtime/synchronization.h"
#include "simulation/harness/control_fixture.h"
#include "simulation/harness/open_loop_load.h"

namespace rackfs {
namespace {

// An eighth of the reference speed and request size leaves the durations unchanged.
constexpr uint64_t kScaleDivisor = 8;
constexpr uint64_t kRequestBytes = 4 * kMiB / kScaleDivisor;
constexpr uint64_t kLargeBytes = 20 * kMiB;
// Of five disks, for the mix of the main job.
constexpr double kCapacityBytesPerSecond = 40e6;

class RequestAdmissionTest : public ControlTest {
 protected:
  void StartLoad(OpenLoopLoadOptions load_options = {}) {
    options_.chunkservers_per_rack = 1;
    options_.use_encryption = false;
    options_.bandwidth.disk_bandwidth /= kScaleDivisor;
    options_.master = {.chunk_bytes = 16 * kMiB};
    StartCluster(1);
    load_options.file_bytes = 8 * kMiB;
    load_options.request_bytes = kRequestBytes;
    load_.emplace(*cluster_, load_options);
    for (ServerNode* node : SelectNodes()) {
      for (SimulatedDisk* disk : node->disks) disk->GetConditions().seek_time = 8ms;
    }
    // The servers measure the seek time.
    load_->OfferLoad(kCapacityBytesPerSecond / 2, 5s);
    load_->TakeOutcomes();
  }

  void StartLargeRequestLoad(double read_fraction) {
    options_.rack_count = 3;
    options_.chunkservers_per_rack = 1;
    options_.use_encryption = false;
    options_.chunkserver.cache_bytes = 0;
    options_.bandwidth.disk_bandwidth = 2 * kLargeBytes;
    options_.master = {.chunk_bytes = 64 * kMiB};
    StartCluster(1);
    load_.emplace(*cluster_, OpenLoopLoadOptions{.files_per_team = 1,
                                                 .file_bytes = kLargeBytes,
                                                 .request_bytes = kLargeBytes,
                                                 .read_fraction = read_fraction});
  }

  // Runs `loop_count` loops of `request_count` requests each, and returns the number of errors.
  int RunClosedLoops(const ClientNode& client, int loop_count, int request_count) {
    std::vector<Task<int>> loops;
    loops.reserve(loop_count);
    for (int index = 0; index < loop_count; ++index) {
      loops.push_back(RunClosedLoop(*client.core, index, request_count));
    }
    return absl::c_accumulate(
        client.RunTask(WaitForAll(client.process->GetRuntime(), std::move(loops))), 0);
  }

  static Task<int> RunClosedLoop(ClientCore& client, int loop_index, int request_count) {
    const std::string path = OpenLoopLoad::GetPath(0, loop_index % 4);
    int error_count = 0;
    for (; request_count > 0; --request_count) {
      absl::Status status;
      if (loop_index % 2 == 0) {
        status = (co_await client.ReadFile(path, {0, kRequestBytes})).status();
      } else {
        status = (co_await client.WriteAt(path, 0, Buffer::AllocateZeroed(kRequestBytes))).status();
      }
      error_count += status.ok() ? 0 : 1;
    }
    co_return error_count;
  }

  static Task<> CollectResult(Task<int> task, std::vector<int>& results) {
    const int result = co_await std::move(task);
    results.push_back(result);
  }

  static Task<int> ReadLargeFiles(ClientCore& client, size_t team_index, int read_count) {
    int error_count = 0;
    for (; read_count > 0; --read_count) {
      const auto data = co_await client.ReadFile(OpenLoopLoad::GetPath(team_index, 0), {});
      error_count += data.ok() ? 0 : 1;
    }
    co_return error_count;
  }

  static Task<> WriteStream(ClientCore& client, std::string path) {
    const std::shared_ptr<StreamWriter> writer = client.CreateFile({.path = std::move(path)});
    const Buffer data = Buffer::AllocateZeroed(kMiB);
    while (true) EXPECT_OK(co_await writer->Write(data));
  }

  void ExpectOverloadIsRefused(double offered_factor, double capacity_bytes_per_second) {
    constexpr Duration kDuration = 30s;
    load_->OfferLoad(offered_factor * capacity_bytes_per_second, kDuration);
    std::vector<RequestOutcome> outcomes = load_->TakeOutcomes();
    const size_t refusal_count = std::erase_if(outcomes, [](const RequestOutcome& outcome) {
      if (outcome.status.ok()) return false;
      EXPECT_TRUE(IsOverloaded(outcome.status)) << outcome.status;
      EXPECT_LT(outcome.latency, 1s);
      return true;
    });
    EXPECT_GT(refusal_count, 0);
    EXPECT_LT(ToSeconds(ComputeLatencyQuantile(outcomes, 0.99)), 2);
    EXPECT_GT(outcomes.size() * kRequestBytes / ToSeconds(kDuration), capacity_bytes_per_second);
    EXPECT_GT(std::ranges::count(outcomes, false, &RequestOutcome::is_read), outcomes.size() / 8);
  }

  // Expects that the requests which start 10 s or more into an overload do not queue.
  void ExpectLastingOverloadIsRefused(double bytes_per_second) {
    const TimePoint start_time = GetWorld().GetTime() + 10s;
    load_->OfferLoad(bytes_per_second, 20s);
    std::vector<RequestOutcome> outcomes = load_->TakeOutcomes();
    std::erase_if(outcomes, [&](const auto& outcome) { return outcome.start_time < start_time; });
    EXPECT_GT(
        std::erase_if(outcomes, [](const auto& outcome) { return IsOverloaded(outcome.status); }),
        0);
    for (const RequestOutcome& outcome : outcomes) ASSERT_OK(outcome.status);
    EXPECT_LT(ToSeconds(ComputeLatencyQuantile(outcomes, 0.9)), 3);
  }

  std::optional<OpenLoopLoad> load_;
};

class OverloadFactorTest : public RequestAdmissionTest,
                           public ::testing::WithParamInterface<double> {};

TEST_P(OverloadFactorTest, ExcessIsRefusedAtOnceAndTheRestKeepsLatencyAndGoodput) {
  StartLoad();
  ExpectOverloadIsRefused(GetParam(), kCapacityBytesPerSecond);
}

TEST_P(OverloadFactorTest, ExcessIsRefusedIfOneLinkLimitsManyDisks) {
  // Of five links, for the mix of the main job.
  constexpr double kLinkCapacityBytesPerSecond = 55e6;
  options_.disks_per_chunkserver = 12;
  options_.bandwidth.host_bandwidth /= kScaleDivisor;
  StartLoad();
  load_->OfferLoad(0.8 * kLinkCapacityBytesPerSecond, 10s);
  for (const RequestOutcome& outcome : load_->TakeOutcomes()) ASSERT_OK(outcome.status);
  ExpectOverloadIsRefused(GetParam(), kLinkCapacityBytesPerSecond);
}

INSTANTIATE_TEST_SUITE_P(Factors, OverloadFactorTest, ::testing::Values(1.25, 2, 5));

// The parameter is whether the load reads.
class LargeRequestTest : public RequestAdmissionTest, public ::testing::WithParamInterface<bool> {};

TEST_P(LargeRequestTest, ExcessIsRefusedAndTheRestDoesNotQueue) {
  StartLargeRequestLoad(/*read_fraction=*/GetParam() ? 1 : 0);
  const double capacity = (GetParam() ? 3.0 : 1.0) * options_.bandwidth.disk_bandwidth;

  load_->OfferLoad(capacity / 2, 2s);
  load_->OfferLoad(2 * capacity, 12s);

  std::vector<RequestOutcome> outcomes = load_->TakeOutcomes();
  EXPECT_GT(
      std::erase_if(outcomes, [](const auto& outcome) { return IsOverloaded(outcome.status); }), 0);
  for (const RequestOutcome& outcome : outcomes) EXPECT_OK(outcome.status);
  EXPECT_LT(ToSeconds(ComputeLatencyQuantile(outcomes, 0.5)), 3);
}

INSTANTIATE_TEST_SUITE_P(Kinds, LargeRequestTest, ::testing::Bool());

TEST_F(RequestAdmissionTest, LargeReadsOfManyClosedLoopsAreNotRefused) {
  StartLargeRequestLoad(/*read_fraction=*/1);
  constexpr size_t kThreadCount = 3;
  constexpr size_t kClientCount = 8;
  std::vector<int> error_counts;
  for (size_t thread_index = 0; thread_index < kThreadCount; ++thread_index) {
    for (size_t team_index = 0; team_index < kClientCount; ++team_index) {
      const ClientNode& client = load_->GetClient(0, team_index);
      client.process->GetRuntime().Spawn(
          CollectResult(ReadLargeFiles(*client.core, team_index, 2), error_counts));
    }
    GetWorld().RunFor(100ms);
  }
  while (error_counts.size() < kThreadCount * kClientCount) GetWorld().RunFor(1s);
  EXPECT_EQ(absl::c_accumulate(error_counts, 0), 0);
}

TEST_F(RequestAdmissionTest, OverloadInSmallGroupsIsRefused) {
  StartLoad({.team_count = 4, .requests_per_arrival = 6});
  ExpectLastingOverloadIsRefused(2 * kCapacityBytesPerSecond);
}

TEST_F(RequestAdmissionTest, OverloadOfSmallFilesIsRefused) {
  // Each file needs three of the five links.
  constexpr uint64_t kLinkBytesPerSecond = 2'000'000;
  options_.chunkservers_per_rack = 1;
  options_.use_encryption = false;
  options_.bandwidth.host_bandwidth = kLinkBytesPerSecond;
  StartCluster(1);
  load_.emplace(*cluster_, OpenLoopLoadOptions{.files_per_team = 1,
                                               .file_bytes = kBlockBytes,
                                               .request_bytes = kBlockBytes,
                                               .read_fraction = 0,
                                               .writes_whole_files = true});
  ExpectLastingOverloadIsRefused(2.0 * kLinkBytesPerSecond * 5 / 3);
}

TEST_F(RequestAdmissionTest, LoadBelowTheCapacityIsNotRefusedAfterAnOverload) {
  StartLoad();
  load_->OfferLoad(5 * kCapacityBytesPerSecond, 3s);
  load_->OfferLoad(0.7 * kCapacityBytesPerSecond, 4s);
  load_->TakeOutcomes();
  load_->OfferLoad(0.7 * kCapacityBytesPerSecond, 15s);
  for (const RequestOutcome& outcome : load_->TakeOutcomes()) ASSERT_OK(outcome.status);
}

TEST_F(RequestAdmissionTest, OverloadIsRefusedWhileTheAnswersAreLate) {
  StartLoad();
  load_->OfferLoad(5 * kCapacityBytesPerSecond, 2s);
  NetworkConditions& network = GetWorld().GetNetwork().GetConditions();
  network.min_latency = network.max_latency = 160ms;
  load_->OfferLoad(5 * kCapacityBytesPerSecond, 4s);
  const std::vector<RequestOutcome> outcomes = load_->TakeOutcomes();
  EXPECT_GT(std::ranges::count_if(outcomes, IsOverloaded, &RequestOutcome::status),
            outcomes.size() * 2 / 3);
}

TEST_F(RequestAdmissionTest, LightTeamIsRefusedLessThanTheBusiest) {
  StartLoad();
  load_->OfferLoad(2 * kCapacityBytesPerSecond, 15s);
  const std::vector<RequestOutcome> outcomes = load_->TakeOutcomes();
  const auto get_refused_fraction = [&](size_t team_index) {
    return static_cast<double>(std::ranges::count_if(outcomes,
                                                     [&](const auto& outcome) {
                                                       return outcome.team_index == team_index &&
                                                              !outcome.status.ok();
                                                     })) /
           std::ranges::count(outcomes, team_index, &RequestOutcome::team_index);
  };
  EXPECT_LT(get_refused_fraction(7), get_refused_fraction(0) / 2);
}

TEST_F(RequestAdmissionTest, DeepClosedLoopIsNotRefused) {
  StartLoad();
  EXPECT_EQ(RunClosedLoops(load_->GetClient(0, 0), /*loop_count=*/200, /*request_count=*/5), 0);
}

TEST_F(RequestAdmissionTest, StreamsThatSaturateTheDisksDoNotExcludeRequests) {
  StartLoad();
  for (size_t host_index = 0; host_index < 4; ++host_index) {
    const ClientNode& client = load_->GetClient(host_index, 1);
    for (int index = 0; index < 4; ++index) {
      client.process->GetRuntime().Spawn(
          WriteStream(*client.core, absl::StrFormat("/team1/stream%d-%d", host_index, index)));
    }
  }
  GetWorld().RunFor(5s);
  EXPECT_EQ(RunClosedLoops(load_->GetClient(0, 0), /*loop_count=*/4, /*request_count=*/4), 0);
}

TEST_F(RequestAdmissionTest, ClientWithoutEarlyRefusalsWaitsBesideAnOverload) {
  StartLoad({.team_count = 1});
  const ClientNode client = cluster_->StartClient("waiting-client");
  ASSERT_OK(client.RunTask(client.core->DisableEarlyRefusals()));
  std::vector<Task<int>> loops;
  loops.push_back(RunClosedLoop(*client.core, 0, 4));
  loops.push_back(RunClosedLoop(*client.core, 1, 4));
  Runtime& runtime = client.process->GetRuntime();
  const auto error_counts = StartTask(runtime, WaitForAll(runtime, std::move(loops)));
  load_->OfferLoad(5 * kCapacityBytesPerSecond, 8s);
  EXPECT_EQ(client.RunTask(error_counts.TakeValue()), std::vector({0, 0}));
}

TEST_F(RequestAdmissionTest, ClientThatDoesNotFailFastIsNotRefusedForItsOwnBacklog) {
  StartLoad({.team_count = 1});
  const ClientNode administrator = cluster_->StartClient("administrator");
  ASSERT_OK_AND_ASSIGN(const AccessKey key,
                       administrator.RunTask(administrator.core->CreateTeam("waiting")));
  SimulatedProcess& process = GetWorld().AddHost("waiting-client", "clients").StartProcess();
  auto& client = process.CreateComponent<ClientCore>(
      process.GetRuntime(), ClientConfig{.masters = {cluster_->GetAddress(*cluster_->FindLeader())},
                                         .access_key = key.access_key,
                                         .secret_key = key.secret_key,
                                         .encryption = false,
                                         .fails_fast_on_overload = false});
  const ClientNode node{&GetWorld(), &process, &client};
  const std::string path = "/waiting/file";
  ASSERT_OK(node.RunTask(client.WriteFile({.path = path}, Buffer::AllocateZeroed(kRequestBytes))));

  std::vector<Promise<absl::StatusOr<uint64_t>>> appends;
  for (int index = 0; index < 400; ++index) {
    appends.push_back(StartTask(process.GetRuntime(),
                                client.AppendRecord(path, Buffer::AllocateZeroed(kRequestBytes))));
    GetWorld().RunFor(2ms);
  }
  for (const auto& append : appends) ASSERT_OK(*node.RunTask(append.TakeValue()));
}

TEST_F(RequestAdmissionTest, ClientWithoutEarlyRefusalsRetriesBeyondItsRetryBudget) {
  options_.chunkserver.memory_limit_bytes = 16 * kMiB;
  options_.chunkserver.cache_bytes = 0;
  StartLoad({.team_count = 1});
  constexpr int kClientCount = 12;
  constexpr int kLoopCount = 100;
  std::vector<ClientNode> clients;
  for (int index = 0; index < kClientCount; ++index) {
    clients.push_back(cluster_->StartClient(absl::StrFormat("waiting-client%d", index)));
    ASSERT_OK(clients.back().RunTask(clients.back().core->DisableEarlyRefusals()));
  }
  std::vector<int> error_counts;
  for (const ClientNode& client : clients) {
    for (int index = 0; index < kLoopCount; ++index) {
      client.process->GetRuntime().Spawn(
          CollectResult(RunClosedLoop(*client.core, index, 2), error_counts));
    }
  }
  while (error_counts.size() < clients.size() * kLoopCount) GetWorld().RunFor(1s);
  EXPECT_EQ(absl::c_accumulate(error_counts, 0), 0);
}

}  // namespace
}  // namespace rackfs
