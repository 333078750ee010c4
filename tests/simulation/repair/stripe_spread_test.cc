// The spread of stripes across repairs, drains and growth.
#include "simulation/repair/parity_fixture.h"

namespace rackfs {
namespace {

// 150 chunkservers in 15 racks, which is enough for distinct servers.
class StripeSpreadTest : public ParityTest {
 protected:
  static constexpr size_t kChunkCount = 64;

  StripeSpreadTest() {
    options_.rack_count = 15;
    options_.chunkservers_per_rack = 10;
  }

  void SetRebalanceRate(double rate) {
    ASSERT_OK(Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_rebalance_rate(rate);
    }));
  }

  void CancelDrain(const std::string& target) {
    proto::DrainRequest request;
    request.set_target(target);
    request.set_is_cancellation(true);
    ASSERT_OK(client_.RunTask(client_.core->DrainTarget(request)));
  }

  void EncodeInFiveRacks() {
    StartCluster(0);
    for (size_t rack = 5; rack < options_.rack_count; ++rack)
      ASSERT_OK(Drain(SimulatedCluster::GetRackName(rack)));
    GetWorld().RunFor(5s);
    content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(24 * kMiB));
    ASSERT_OK(Purge("/data/file"));
    ASSERT_OK(WriteFile("/data/file"));
    ASSERT_TRUE(WaitForParity());
  }

  void AddRemainingRacks() {
    for (size_t rack = 5; rack < options_.rack_count; ++rack) {
      CancelDrain(SimulatedCluster::GetRackName(rack));
    }
  }

  // Counts the replicas whose live server has another member of their stripe.
  size_t CountOverlaps() {
    std::set<const Stripe*> stripes;
    for (const ChunkId chunk_id : ListChunkIds())
      stripes.insert(GetState().GetStripes().FindCommittedStripe(chunk_id));
    size_t overlap_count = 0;
    for (const Stripe* stripe : stripes) {
      std::set<const ServerNode*> nodes;
      for (const ChunkId chunk_id : stripe->chunk_ids) {
        for (const ServerNode* node : ListHolders(chunk_id)) {
          if (node->IsRunning() && !nodes.insert(node).second) ++overlap_count;
        }
      }
    }
    return overlap_count;
  }

  bool WaitForTolerance(uint32_t server_count) {
    return WaitForStatus([&](const auto& status) {
      return status.parity().tolerated_server_failures() == server_count;
    });
  }
};

TEST_F(StripeSpreadTest, RepairOfTwoRacksKeepsMembersOnDistinctServers) {
  StartCluster(kChunkCount);
  ASSERT_TRUE(WaitForParity());
  EXPECT_EQ(CountOverlaps(), 0);
  EXPECT_TRUE(WaitForTolerance(8));
  // No later move may correct the choices of the repair.
  SetRebalanceRate(0);

  CutPower(SelectNodes("chunkserver7-"));
  CutPower(SelectNodes("chunkserver8-"));

  ASSERT_TRUE(WaitForRepair(20));
  EXPECT_EQ(CountOverlaps(), 0);
}

TEST_F(StripeSpreadTest, DrainNeverPutsTwoMembersOnOneServer) {
  StartCluster(kChunkCount);
  ASSERT_TRUE(WaitForParity());
  ASSERT_OK(Drain(SimulatedCluster::GetRackName(7)));
  size_t max_overlap_count = 0;
  ASSERT_TRUE(WaitUntil([&] {
    max_overlap_count = std::max(max_overlap_count, CountOverlaps());
    return ListReplicas(SelectNodes("chunkserver7-")).empty();
  }));
  EXPECT_EQ(max_overlap_count, 0);
}

TEST_F(StripeSpreadTest, StripesOfASmallerClusterAreSpreadAfterItsGrowth) {
  ASSERT_NO_FATAL_FAILURE(EncodeInFiveRacks());
  EXPECT_GT(CountOverlaps(), 0);
  EXPECT_TRUE(WaitForTolerance(3));

  AddRemainingRacks();

  EXPECT_TRUE(WaitForTolerance(8));
  EXPECT_EQ(CountOverlaps(), 0);
  ExpectContent();
}

TEST_F(StripeSpreadTest, StripesAreSpreadWhileTheyListDeadReplicas) {
  ASSERT_NO_FATAL_FAILURE(EncodeInFiveRacks());
  CutPower({ListHolders(ListChunkIds().front()).front()});
  ASSERT_TRUE(WaitForRepair(1));
  ASSERT_GT(CountOverlaps(), 0);

  AddRemainingRacks();

  EXPECT_TRUE(WaitForTolerance(8));
  EXPECT_EQ(CountOverlaps(), 0);
  ExpectContent();
}

TEST_F(StripeSpreadTest, NewChunksOfALargeClusterShareTheActiveSetsAndStillFillStripes) {
  options_.rack_count = 40;
  StartCluster(0);
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(32 * kMiB));
  std::set<std::set<ServerNode*>> server_sets;
  // A faster writer would get further sets.
  for (int index = 0; index < 10; ++index) {
    const std::string path = absl::StrCat("/data/file", index);
    ASSERT_OK(WriteFile(path));
    for (const ChunkId chunk_id : ListChunkIds(path)) {
      const Nodes nodes = ListHolders(chunk_id);
      server_sets.emplace(nodes.begin(), nodes.end());
    }
    GetWorld().RunFor(100ms);
  }
  // 400 servers have 133 base sets.
  EXPECT_LE(server_sets.size(), 133);
  ASSERT_TRUE(WaitForParity("/data/file9"));
  EXPECT_TRUE(WaitForTolerance(8));
  EXPECT_LE(GetState().GetStripes().GetStripeCount(), 10);
}

TEST_F(StripeSpreadTest, RebalancingOfASmallClusterNeverPutsTwoMembersOnOneServerSet) {
  options_.rack_count = 5;
  options_.chunkservers_per_rack = 3;
  StartCluster(0);
  ASSERT_OK(Drain(SimulatedCluster::GetRackName(3)));
  GetWorld().RunFor(5s);
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(260 * kMiB));
  ASSERT_OK(Purge("/data/file"));
  ASSERT_OK(WriteFile("/data/file"));
  ASSERT_TRUE(WaitForParity());
  const std::vector<ChunkId> chunk_ids = ListChunkIds();

  CancelDrain(SimulatedCluster::GetRackName(3));

  int max_member_count = 0;
  ASSERT_TRUE(WaitUntil([&] {
    std::map<std::pair<const Stripe*, std::set<ServerNode*>>, int> member_counts;
    for (const ChunkId chunk_id : chunk_ids) {
      const Nodes nodes = ListHolders(chunk_id);
      if (nodes.size() > kReplicaCount) continue;
      const Stripe* stripe = GetState().GetStripes().FindCommittedStripe(chunk_id);
      max_member_count =
          std::max(max_member_count, ++member_counts[{stripe, {nodes.begin(), nodes.end()}}]);
    }
    return ListReplicas(SelectNodes("chunkserver3-")).size() > 90;
  }));
  EXPECT_EQ(max_member_count, 1);
}

}  // namespace
}  // namespace rackfs
