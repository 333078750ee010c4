// Faults, drains and moves of chunks that have one copy.
#include "metadata/cluster/redundancy_policy.h"
#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

TEST_F(SingleCopyTest, RebuildOfARackKeepsTheSpreadAndIsOnlyDegraded) {
  StartColdCluster(4);
  EXPECT_TRUE(CheckFile(/*verify_data=*/true).under_replicated_ranges.empty());
  SetRepairRate(0);
  const Nodes lost_nodes = SelectNodes("chunkserver3-");
  CutPower(lost_nodes);
  GetWorld().RunFor(20s);
  const proto::ClusterStatus status = FetchStatus();
  EXPECT_EQ(status.chunks().under_replicated(), ListReplicas(lost_nodes).size());
  EXPECT_EQ(status.chunks().unavailable() + status.chunks().lost() + status.chunks().recoverable(),
            0U);
  EXPECT_EQ(status.cold().min_margin(), 4);
  const FileCheck check = CheckFile(/*verify_data=*/false);
  EXPECT_FALSE(check.recoverable_ranges.empty());
  EXPECT_FALSE(check.under_replicated_ranges.empty());
  EXPECT_TRUE(check.lost_ranges.empty() && check.unavailable_ranges.empty());
  ExpectContent();

  SetRepairRate(1);
  ASSERT_TRUE(WaitForRepair(3));
  EXPECT_OK(CheckSpread());
  ExpectFullRedundancy();
  StartNodes(lost_nodes);
  RestartLeader();
  EXPECT_TRUE(WaitUntil([&] { return CountDataFiles() == 4 * kDataCount; }));
  ExpectSpread();
}

TEST_F(SingleCopyTest, StripesAreRebuiltOnSevenRacksAndSpreadWhenEmptyRacksReturn) {
  StartColdCluster(4);
  Nodes lost_nodes;
  for (const char* prefix : {"chunkserver1-", "chunkserver5-", "chunkserver8-"}) {
    std::ranges::copy(SelectNodes(prefix), std::back_inserter(lost_nodes));
  }
  CutPower(lost_nodes);
  ASSERT_TRUE(WaitForRepair(9));
  ExpectContent();
  EXPECT_TRUE(WaitForColdStatus([](const auto& cold) { return cold.crowded_stripes() == 4; }));

  // The drain of the dead racks drops their replicas from the chunk table.
  for (ServerNode* node : lost_nodes) {
    EXPECT_TRUE(WaitUntil([&] { return Drain(node->GetName())->remaining_replicas() == 0; }));
    node->disks.front()->Wipe();
  }
  StartNodes(lost_nodes);
  ExpectSpread();
  EXPECT_TRUE(WaitForConversion());
  ExpectFullRedundancy();
}

TEST_F(SingleCopyTest, SixMembersAreRebuiltAndSevenAreReportedAsLost) {
  StartColdCluster();
  const auto wipe_servers = [&](const Nodes& nodes) {
    CutPower(nodes);
    for (ServerNode* node : nodes) node->disks.front()->Wipe();
    StartNodes(nodes);
    GetWorld().RunFor(5s);
  };
  wipe_servers(ListMemberServers(6));
  ASSERT_TRUE(WaitForRepair(0));
  ExpectSpread();
  ExpectFullRedundancy();

  Nodes holders;
  for (const ChunkId chunk_id : ListChunkIds()) holders.push_back(ListHolders(chunk_id).back());
  holders.resize(7);
  wipe_servers(holders);
  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.chunks().lost() == 7; }));
  const FileCheck check = CheckFile(/*verify_data=*/false);
  ASSERT_EQ(check.lost_ranges.size(), 1U);
  EXPECT_EQ(check.lost_ranges.front().length, 7 * kMiB);
  // The stripe no longer protects the other five.
  EXPECT_TRUE(WaitUntil([&] { return CountDataFiles() == 5 * kReplicaCount; }));
}

TEST_F(SingleCopyTest, CheckReportsAFileWhoseParityIsGone) {
  StartColdCluster();
  SetRepairRate(0);
  Nodes nodes = ListMemberServers(kMemberCount);
  nodes.erase(nodes.begin(), nodes.begin() + kDataCount);
  CutPower(nodes);
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunkservers().dead() == 6; }));
  const FileCheck check = CheckFile(/*verify_data=*/false);
  ASSERT_EQ(check.under_replicated_ranges.size(), 1U);
  EXPECT_EQ(check.under_replicated_ranges.front().length, kDataCount * kMiB);
  EXPECT_EQ(check.bytes_without_parity, kDataCount * kMiB);
}

TEST_F(SingleCopyTest, DamagedDataAndParityAreRebuilt) {
  StartColdCluster();
  const Stripe stripe = GetColdStripe();
  for (const ChunkId chunk_id : {stripe.chunk_ids.front(), stripe.chunk_ids.back()}) {
    ASSERT_EQ(DamageAllReplicas(chunk_id), 1);
  }
  ExpectContent();
  GetWorld().RunFor(1min);
  ExpectFullRedundancy();
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), kMemberCount);
}

TEST_F(SingleCopyTest, RebalancingGivesALargeDiskOneMemberOfEachStripe) {
  StartColdCluster(8);
  const Nodes nodes = {SelectNodes().back()};
  ASSERT_LT(ListReplicas(nodes).size(), 8U);
  nodes.front()->disks.front()->GetConditions().capacity_bytes *= 1000;
  EXPECT_TRUE(WaitUntil([&] { return ListReplicas(nodes).size() == 8; }));
  GetWorld().RunFor(30s);
  EXPECT_EQ(ListReplicas(nodes).size(), 8U);
  ExpectSpread();
}

TEST_F(SingleCopyTest, DrainCopiesWithoutDecodingAndKeepsTheSpreadAcrossAFailover) {
  UseSlowLinks();
  StartColdCluster(4);
  // A rebuild counts as repair.
  SetRepairRate(0);
  const std::string rack = SimulatedCluster::GetRackName(4);
  ASSERT_OK(Drain(rack));
  GetWorld().RunFor(700ms);
  RestartLeader();
  ASSERT_TRUE(WaitForStatus([&](const auto& status) {
    EXPECT_FALSE(status.cold().has_min_margin());
    return Drain(rack)->remaining_replicas() == 0;
  }));
  CutPower(SelectNodes("chunkserver4-"));
  EXPECT_OK(CheckSpread());
  ExpectFullRedundancy();
}

TEST_F(SingleCopyTest, MastersThatHaveJustStartedCallNoDataUnavailable) {
  StartColdCluster();
  for (int round = 0; round < 8; ++round) {
    CutPower(SelectNodes("master"));
    StartNodes(SelectNodes("master"));
    ASSERT_TRUE(WaitForStatus([](const auto& status) {
      EXPECT_EQ(status.chunks().unavailable(), 0U);
      EXPECT_FALSE(status.cold().has_min_margin());
      return status.chunks().under_replicated() == 0;
    }));
  }
}

TEST_F(SingleCopyTest, DrainWaitsForSpaceWithinTheLimitsOfTheCode) {
  StartColdCluster();
  // The only writable rack has two members already.
  std::vector<std::string> prefixes;
  for (size_t rack = 0; rack < options_.rack_count; ++rack) {
    const std::string prefix = absl::StrFormat("chunkserver%d-", rack);
    if (ListReplicas(SelectNodes(prefix)).size() == 2) prefixes.push_back(prefix);
  }
  Nodes full_nodes = SelectNodes();
  std::erase_if(full_nodes, [&](auto* node) { return node->GetName().starts_with(prefixes[0]); });
  const std::string rack = SelectNodes(prefixes[1]).front()->host->GetRack();
  // The disks fill while the copies are queued.
  SetRebalanceRate(0);
  ASSERT_OK(Drain(rack));
  GetWorld().RunFor(1s);
  FillDisks(full_nodes);
  SetRebalanceRate(1);
  GetWorld().RunFor(1min);
  EXPECT_OK(CheckSpread());
  EXPECT_EQ(Drain(rack)->remaining_replicas(), 2U);
  for (ServerNode* node : full_nodes) node->disks.front()->GetConditions().foreign_bytes = 0;
  EXPECT_TRUE(WaitUntil([&] { return Drain(rack)->remaining_replicas() == 0; }));
  EXPECT_OK(CheckSpread());
}

TEST_F(SingleCopyTest, CancelledDrainReleasesItsDestinations) {
  StartColdCluster();
  // The stripe has only two free positions.
  std::vector<std::string> racks;
  for (const ServerNode* node : ListMemberServers(kMemberCount)) {
    if (std::ranges::count(racks, node->host->GetRack()) == 0)
      racks.push_back(node->host->GetRack());
  }
  SetRebalanceRate(0);
  for (size_t index = 1; index < racks.size(); ++index) {
    ASSERT_OK(Drain(racks[index]));
    GetWorld().RunFor(1s);
    proto::DrainRequest request;
    request.set_target(racks[index]);
    request.set_is_cancellation(true);
    ASSERT_OK(client_.RunTask(client_.core->DrainTarget(request)));
    GetWorld().RunFor(1s);
  }
  SetRebalanceRate(1);
  EXPECT_TRUE(WaitUntil([&] { return Drain(racks.front())->remaining_replicas() == 0; }));
  EXPECT_OK(CheckSpread());
}

TEST_F(SingleCopyTest, ZoneAndTwoMoreServersLoseNothing) {
  options_.rack_count = 15;
  options_.chunkservers_per_rack = 2;
  options_.zone_count = 5;
  options_.master.control.zone_timeout = 20s;
  StartColdCluster(2);
  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.is_spread_over_zones(); }));
  EXPECT_OK(CheckSpread());
  Nodes lost_nodes = SelectNodes();
  const std::string zone = lost_nodes.front()->zone;
  std::erase_if(lost_nodes, [&](const ServerNode* node) { return node->zone != zone; });
  const size_t zone_size = lost_nodes.size();
  for (ServerNode* node : ListMemberServers(kMemberCount)) {
    if (node->zone != zone && lost_nodes.size() < zone_size + 2) lost_nodes.push_back(node);
  }
  CutPower(lost_nodes);
  ASSERT_TRUE(WaitForRepair(lost_nodes.size()));
  ExpectContent();
  StartNodes(lost_nodes);
  ExpectSpread();
  ExpectFullRedundancy();
}

TEST_F(SingleCopyTest, FullClusterPostponesRestorationAndRebuildsUrgentStripesInTheReserve) {
  StartColdCluster();
  FillDisks(SelectNodes());
  ASSERT_OK(SetRule("/data", ""));
  EXPECT_TRUE(WaitForColdStatus(
      [](const auto& cold) { return cold.restoration_wait_reason() == "free space"; }));
  EXPECT_EQ(CountSingleCopies(), kDataCount);
  CutPower(ListMemberServers(6));
  GetWorld().RunFor(15s);
  EXPECT_TRUE(WaitForStatus(
      [](const auto& status) { return status.cold().min_margin() == kMinSafeMargin; }));
  ExpectContent();
}

TEST_F(SingleCopyTest, RestorationIsNeverReportedAsDegradedAndContinuesAfterAFailover) {
  UseSlowLinks();
  StartColdCluster(2);
  SetRebalanceRate(0);
  ASSERT_OK(SetRule("/data", ""));
  ASSERT_TRUE(WaitUntil([&] { return CountSingleCopies() == 0; }));
  RestartLeader();
  // Every member is suspect for a moment.
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  GetWorld().RunFor(10s);
  EXPECT_EQ(CountDataFiles(), 2 * kDataCount);
  EXPECT_TRUE(CheckFile(/*verify_data=*/true).under_replicated_ranges.empty());
  SetRebalanceRate(1);
  EXPECT_TRUE(WaitForStatus([&](const auto& status) {
    EXPECT_EQ(status.chunks().under_replicated(), 0U);
    return GetState().GetStripes().GetCommittedColdCount() == 0;
  }));
  EXPECT_EQ(CountDataFiles(), 2 * kDataCount * kReplicaCount);
  ExpectFullRedundancy();
}

TEST_F(SingleCopyTest, PurgeFreesEveryFileAlsoOfADegradedStripe) {
  StartColdCluster(2);
  const Nodes nodes = ListMemberServers(2);
  CutPower(nodes);
  ASSERT_OK(Purge("/data/file"));
  GetWorld().RunFor(20s);
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0U);
  StartNodes(nodes);
  EXPECT_TRUE(WaitUntil([&] { return ListReplicas(SelectNodes()).empty(); }));
}

}  // namespace
}  // namespace rackfs
