#include <utility>

#include "client/testing.h"

namespace rackfs {
namespace {

class ChunkPoolTest : public ClientCoreTest {
 protected:
  ChunkPoolTest() : ClientCoreTest({.rack_count = 3, .chunkservers_per_rack = 1}) {}
};

TEST_F(ChunkPoolTest, RestartOfAServerCostsNoAttemptForEachPooledChunk) {
  // A fast write makes the pool allocate large batches.
  WriteRandomFile("/before", 96 * kMiB);
  ServerNode& node = cluster_.GetNode("chunkserver0-0");
  node.host->KillProcesses();
  cluster_.StartNode(node);
  world_.RunFor(3s);
  const TimePoint start_time = world_.GetTime();
  const Buffer data = WriteRandomFile("/after", 2 * kMiB);
  EXPECT_LT(GetSecondsSince(start_time), 0.5);
  ExpectContent("/after", data.GetView());
}

// The team may have 40 open chunks.
class ChunkQuotaTest : public ClientCoreTest {
 protected:
  static SimulatedClusterOptions MakeQuotaOptions() {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.master.overhead_allowance_bytes = 8 * kGiB;
    options.master.chunk_idle_timeout = 10min;
    return options;
  }

  ChunkQuotaTest() : ClientCoreTest(MakeQuotaOptions()) {}

  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(key_, RunTask(core_.CreateTeam("team")));
    ASSERT_OK(RunTask(core_.SetQuota("team", {.max_bytes = kGiB})));
  }

  std::vector<ClientNode> StartMembers(int count, Duration timeout) {
    std::vector<ClientNode> clients;
    while (std::cmp_less(clients.size(), count)) {
      clients.push_back(cluster_.StartClient(absl::StrFormat("member%d", member_count_++), timeout,
                                             {key_.access_key, key_.secret_key}));
    }
    return clients;
  }

  absl::Status WriteSmallFile(const ClientNode& client) {
    const std::string path = absl::StrFormat("/team/file%d", file_count_++);
    return client.RunTask(client.core->WriteFile({.path = path}, GenerateData(10))).status();
  }

  uint64_t CountOpenChunks() { return RunTask(core_.GetClusterStatus({})).value().chunks().open(); }

  AccessKey key_;
  int member_count_ = 0;
  int file_count_ = 0;
};

TEST_F(ChunkQuotaTest, SpareChunksAfterARackLossLeaveRoomForEveryClient) {
  const std::vector<ClientNode> clients = StartMembers(30, 60s);
  for (const ClientNode& client : clients) ASSERT_OK(WriteSmallFile(client));
  FailChunkservers("rack4", &SimulatedHost::KillProcesses);
  for (const ClientNode& client : clients) {
    ASSERT_OK(WriteSmallFile(client));
    ASSERT_LT(CountOpenChunks(), 40);
  }
}

TEST_F(ChunkQuotaTest, ClientReleasesItsSpareChunks) {
  const ClientNode client = StartMembers(1, 60s).front();
  ASSERT_OK(WriteSmallFile(client));
  const ExtentInfo extent = LocateExtents("/team/file0").at(0);
  world_.GetHost(extent.replicas.at(0).server_name).KillProcesses();
  ASSERT_OK(WriteSmallFile(client));
  ASSERT_GT(CountOpenChunks(), 2);
  world_.RunFor(7s);
  EXPECT_EQ(CountOpenChunks(), 1);
}

TEST_F(ChunkQuotaTest, WriterWaitsForTheOpenChunksOfOtherClients) {
  for (const ClientNode& client : StartMembers(40, 60s)) ASSERT_OK(WriteSmallFile(client));

  const absl::Status refusal = WriteSmallFile(StartMembers(1, 2s).front());
  EXPECT_TRUE(IsRetryable(refusal)) << refusal;
  EXPECT_EQ(GetReason(refusal), ErrorReason::kQuotaExceeded);
  EXPECT_OK(WriteSmallFile(StartMembers(1, 60s).front()));
}

}  // namespace
}  // namespace rackfs
