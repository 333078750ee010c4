// Background tasks that read a disk or link whose real rate is far below the configured one.
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

class SlowReplicaTest : public ControlTest {
 protected:
  static constexpr uint64_t kChunkMib = 24;

  // Stores one chunk, and returns the servers of its replicas.
  Nodes StoreChunk() {
    options_.rack_count = 5;
    options_.chunkservers_per_rack = 1;
    options_.use_encryption = false;
    options_.bandwidth = {};
    options_.master.chunk_bytes = kChunkMib * kMiB;
    options_.master.control.scrub_period = 1000h;
    StartCluster(kChunkMib);
    Nodes holders = SelectNodes();
    std::erase_if(holders, [](ServerNode* node) { return ListReplicas({node}).empty(); });
    return holders;
  }

  void ExpectLastReplicaIsCopied(const std::function<void(ServerNode&)>& slow_down) {
    const Nodes holders = StoreChunk();
    ASSERT_EQ(holders.size(), kReplicaCount);
    slow_down(*holders[0]);
    CutPower({holders[1], holders[2]});
    GetWorld().RunFor(5min);
    EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
  }
};

TEST_F(SlowReplicaTest, LastReplicaIsCopiedFromASlowDisk) {
  ExpectLastReplicaIsCopied(
      [](ServerNode& node) { node.disks.front()->GetConditions().bytes_per_second = 500'000; });
}

TEST_F(SlowReplicaTest, LastReplicaIsCopiedOverASlowLink) {
  ExpectLastReplicaIsCopied(
      [](ServerNode& node) { node.host->GetInterface().egress.bytes_per_second = 500'000; });
}

TEST_F(SlowReplicaTest, OutageOfTheSourceDoesNotShortenTheTimeoutAgain) {
  const Nodes holders = StoreChunk();
  ASSERT_EQ(holders.size(), kReplicaCount);
  holders[0]->host->GetInterface().egress.bytes_per_second = 100'000;
  CutPower({holders[1], holders[2]});
  const auto get_timeout = [&]() -> Duration {
    const auto& tasks =
        cluster_->FindLeader()->master->GetState()->GetClusterState().GetRepairTasks();
    return tasks.empty() ? 0ms : std::chrono::milliseconds(tasks.begin()->second.timeout_ms());
  };
  ASSERT_TRUE(GetWorld().RunUntil([&] { return get_timeout() > 40s; }, 5min));
  CutPower({holders[0]});
  ASSERT_TRUE(GetWorld().RunUntil([&] { return get_timeout() == 0s; }, 5min));
  GetWorld().RunFor(5s);
  StartNodes({holders[0]});
  ASSERT_TRUE(GetWorld().RunUntil([&] { return get_timeout() > 0s; }, 5min));
  EXPECT_GT(get_timeout(), 40s);
}

TEST_F(SlowReplicaTest, LastReplicasAreReadWhileTheirDiskTakesTwoSecondsForEachRead) {
  constexpr uint64_t kChunkCount = 10;
  constexpr uint64_t kChunkBytes = 16 * kMiB;
  seed_ += ::testing::GTEST_FLAG(random_seed);
  options_ = {.rack_count = 3,
              .chunkservers_per_rack = 1,
              .use_encryption = false,
              .master = {.chunk_bytes = kChunkBytes}};
  StartCluster(kChunkCount * kChunkBytes / kMiB);
  Nodes nodes = SelectNodes();
  nodes.back()->disks.front()->GetConditions().seek_time = 2s;
  nodes.pop_back();
  CutPower(nodes);
  for (ServerNode* node : nodes) {
    for (const std::string& path : node->disks.front()->ListFiles()) {
      if (path.starts_with("replicas/")) ASSERT_OK(node->disks.front()->RemoveFile(path));
    }
  }
  StartNodes(nodes);

  for (uint64_t index = 0; index < 3 * kChunkCount; ++index) {
    const uint64_t offset = index % kChunkCount * kChunkBytes;
    ASSERT_OK_AND_ASSIGN(const Buffer data,
                         client_.RunTask(client_.core->ReadFile("/data/file", {offset, kMiB})));
    EXPECT_TRUE(data.GetView() == content_.GetView().substr(offset, kMiB));
  }
}

TEST_F(SlowReplicaTest, SlowDiskDoesNotBlockTheDrainOfAnother) {
  const Nodes holders = StoreChunk();
  ASSERT_EQ(holders.size(), kReplicaCount);
  // A transfer of 8 MiB does not yet count as a stall.
  holders[0]->disks.front()->GetConditions().bytes_per_second = 1'800'000;
  ASSERT_OK(Drain(holders[1]->GetName()));
  GetWorld().RunFor(5min);
  EXPECT_EQ(Drain(holders[1]->GetName()).value().remaining_replicas(), 0);
}

}  // namespace
}  // namespace rackfs
