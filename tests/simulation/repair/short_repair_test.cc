// Repairs that last only a few copy times, and whose copies therefore run concurrently.
#include "simulation/harness/control_fixture.h"
#include "simulation/repair/last_replica_fixture.h"

namespace rackfs {
namespace {

class ShortRepairTest : public ControlTest {
 protected:
  ShortRepairTest() { options_.master.control.scrub_period = 24h; }
};

TEST_F(ShortRepairTest, MeetsTheBoundIfDisksAreLittleFasterThanLinks) {
  constexpr double kLinkRate = 2'500'000;
  constexpr double kDiskRate = 1.26 * kLinkRate;
  options_.chunkserver.seek_time = 1us;
  options_.rack_count = 10;
  options_.chunkservers_per_rack = 4;
  options_.bandwidth = {.host_bandwidth = static_cast<uint64_t>(kLinkRate),
                        .disk_bandwidth = static_cast<uint64_t>(kDiskRate)};
  StartCluster(120);
  const Nodes lost_nodes = SelectNodes("chunkserver0-");
  // Each copy reads one disk and writes another.
  const double disk_bytes = 2.0 * static_cast<double>(ListReplicas(lost_nodes).size() * kMiB) /
                            static_cast<double>(SelectNodes().size() - lost_nodes.size());
  const Duration bound = options_.master.control.dead_timeout +
                         FromSeconds((kMiB / kLinkRate + 1.25 * disk_bytes / kDiskRate) / 0.25);
  ObserveLinks();
  CutPower(lost_nodes);
  GetWorld().RunFor(bound);
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  ExpectFullRedundancy();
}

TEST_F(ShortRepairTest, LateCopyGetsTheRateOfThoseThatHaveEnded) {
  options_.rack_count = 6;
  options_.chunkservers_per_rack = 4;
  options_.bandwidth = {.host_bandwidth = 5'000'000, .rack_bandwidth = 5'000'000};
  StartCluster(40);
  // The copies to this server lose about half of their rate.
  cluster_->GetNode("chunkserver1-0").host->GetInterface().retransmitted_fraction = 0.4;
  EXPECT_LE(MeasureRackRepair(), 0);
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  ExpectFullRedundancy();
}

// The disks limit this plan, so it uses most of the time bound, and leaves part of their cap free.
TEST_F(ShortRepairTest, CopiesRecoverTheTimeThatTheirServersHaveLost) {
  constexpr double kDiskRate = 6'000'000;
  constexpr uint64_t kChunkBytes = 8 * kMiB;
  options_.chunkserver.seek_time = 1us;
  options_.master.chunk_bytes = kChunkBytes;
  options_.chunkservers_per_rack = 3;
  options_.bandwidth.disk_bandwidth = static_cast<uint64_t>(kDiskRate);
  StartCluster(50 * kChunkBytes / kMiB);
  const Nodes lost_nodes = SelectNodes("chunkserver0-");
  const auto lost_bytes = static_cast<double>(ListReplicas(lost_nodes).size() * kChunkBytes);
  const double disk_bytes =
      2 * lost_bytes / static_cast<double>(SelectNodes().size() - lost_nodes.size());
  const TimePoint deadline = GetWorld().GetTime() + options_.master.control.dead_timeout +
                             FromSeconds((kChunkBytes + 1.25 * disk_bytes) / kDiskRate / 0.25);
  CutPower(lost_nodes);

  while (GetWorld().GetTime() + 2s < deadline) {
    GetWorld().RunFor(1800ms);
    for (ServerNode* node : SelectNodes()) {
      if (!absl::c_linear_search(lost_nodes, node)) node->process->Pause();
    }
    GetWorld().RunFor(200ms);
    for (ServerNode* node : SelectNodes()) {
      if (!absl::c_linear_search(lost_nodes, node)) node->process->Resume();
    }
  }
  GetWorld().RunFor(deadline - GetWorld().GetTime());

  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
  ExpectFullRedundancy();
}

// Detection and cancellation take less than one copy time.
constexpr double kMaxCopyTimes = 2.25;

TEST_F(LastReplicaTest, ChunkWhoseSourceIsLostPrecedesTheConcurrentCopies) {
  ASSERT_NO_FATAL_FAILURE(StartConcurrentCopies());
  EXPECT_LT(MeasureLastReplicaRepair(/*kills_source=*/true), kMaxCopyTimes);
}

TEST_F(LastReplicaTest, LastReplicaPrecedesTheCopiesOfAnEarlierLeader) {
  ASSERT_NO_FATAL_FAILURE(StartConcurrentCopies());
  cluster_->FindLeader()->process->Kill();
  GetWorld().RunFor(2s);
  ASSERT_NE(cluster_->FindLeader(), nullptr);
  EXPECT_LT(MeasureLastReplicaRepair(/*kills_source=*/true), kMaxCopyTimes);
}

TEST_F(LastReplicaTest, SlowCopyOfALastReplicaRestartsWithinTheCap) {
  ASSERT_NO_FATAL_FAILURE(StartConcurrentCopies());
  ObserveLinks();
  EXPECT_LT(MeasureLastReplicaRepair(/*kills_source=*/false), kMaxCopyTimes);
  EXPECT_TRUE(WaitForRepair(options_.chunkservers_per_rack + 1));
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
}

}  // namespace
}  // namespace rackfs
