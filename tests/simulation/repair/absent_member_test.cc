// The rebuild of members whose disks are not dead, and the choice of its destination.
#include "metadata/cluster/redundancy_policy.h"
#include "simulation/harness/slow_server_faults.h"
#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

class AbsentMemberTest : public SingleCopyTest {
 protected:
  // The heartbeats of `nodes` still arrive.
  void BlockPorts(const Nodes& nodes) {
    for (const ServerNode* node : nodes) {
      for (const ServerNode* peer : SelectNodes("")) {
        if (peer != node) GetWorld().GetNetwork().PartitionOneWay(peer->GetName(), node->GetName());
      }
    }
  }

  bool WaitForMargin(int margin) {
    return WaitForStatus([&](const auto& status) {
      return status.cold().has_min_margin() && status.cold().min_margin() == margin;
    });
  }

  bool WaitForAllMembers() {
    return WaitForStatus([](const auto& status) { return !status.cold().has_min_margin(); });
  }

  // Returns the chunkservers of each rack with `member_count` replica files.
  std::vector<Nodes> SelectRacks(size_t member_count) {
    std::vector<Nodes> racks;
    for (size_t rack = 0; rack < options_.rack_count; ++rack) {
      Nodes nodes = SelectNodes(absl::StrFormat("chunkserver%d-", rack));
      if (ListReplicas(nodes).size() == member_count) racks.push_back(std::move(nodes));
    }
    return racks;
  }
};

TEST_F(AbsentMemberTest, MembersOnHungDisksAreRebuiltAndTheDisksCanBeDrained) {
  StartColdCluster();
  const Nodes nodes = ListMemberServers(3);
  for (const ServerNode* node : nodes) node->disks.front()->GetConditions().is_stalled = true;
  ASSERT_TRUE(WaitForMargin(3));

  ASSERT_TRUE(WaitForAllMembers());

  EXPECT_TRUE(WaitUntil([&] { return Drain(nodes[0]->GetName())->remaining_replicas() == 0; }));
  ExpectContent();
}

TEST_F(AbsentMemberTest, ServerThatDropsLargePacketsIsDrainedByDecoding) {
  StartColdCluster();
  ServerNode& node = *ListMemberServers(1).front();
  InjectFault(node, SlowServerFault::kDroppedLargePackets);
  ExpectContent();

  EXPECT_TRUE(WaitUntil([&] { return Drain(node.GetName())->remaining_replicas() == 0; }));

  ExpectSpread();
}

TEST_F(AbsentMemberTest, LastReplicaOnAServerThatDropsLargePacketsIsDecoded) {
  StartCluster(8);
  ASSERT_TRUE(WaitForParity());
  Nodes nodes = ListHolders(ListChunkIds().front());
  InjectFault(*nodes.back(), SlowServerFault::kDroppedLargePackets);
  nodes.pop_back();

  CutPower(nodes);

  EXPECT_TRUE(WaitForRepair(2));
  ExpectContent();
}

TEST_F(AbsentMemberTest, MembersBehindBlockedPortsAreRebuilt) {
  StartColdCluster();
  BlockPorts(ListMemberServers(3));
  ASSERT_TRUE(WaitForMargin(3));

  ASSERT_TRUE(WaitForAllMembers());

  ExpectContent();
}

TEST_F(AbsentMemberTest, CopiesFromBlockedPortsLeaveTheOnlyDestinationToTheRebuild) {
  StartColdCluster(12);
  Nodes full_nodes = SelectNodes();
  full_nodes.pop_back();
  FillDisks(full_nodes);
  BlockPorts(SelectNodes("chunkserver0-"));
  ASSERT_TRUE(WaitForMargin(4));

  EXPECT_TRUE(
      WaitForStatus([](const auto& status) { return !status.cold().has_min_margin(); }, 4min));
}

TEST_F(AbsentMemberTest, CopiesFromBlockedPortsDoNotPauseEncodingForEver) {
  options_.rack_count = 6;
  options_.chunkservers_per_rack = 2;
  options_.master.control.mass_silence_fraction = 1;
  StartCluster(0);
  Nodes other_nodes = SelectNodes();
  const Nodes holders = {other_nodes[0], other_nodes[2], other_nodes[4]};
  for (ServerNode* node : holders) std::erase(other_nodes, node);
  CutPower(other_nodes);
  ASSERT_TRUE(WaitForRepair(other_nodes.size()));
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(24 * kMiB));
  ASSERT_OK(WriteFile("/data/unreachable"));
  BlockPorts(holders);
  StartNodes(other_nodes);
  GetWorld().RunFor(5min);

  content_ = content_.Slice(0, kMiB);
  ASSERT_OK(WriteFile("/data/new"));

  EXPECT_TRUE(WaitForParity("/data/new"));
}

TEST_F(AbsentMemberTest, DrainOfAStoppedServerRebuildsItsMemberBeforeTheDeadTimeout) {
  options_.master.control.dead_timeout = 1h;
  StartColdCluster();
  const Nodes nodes = ListMemberServers(1);
  CutPower(nodes);

  EXPECT_TRUE(WaitUntil([&] { return Drain(nodes[0]->GetName())->remaining_replicas() == 0; }));

  ExpectSpread();
  ExpectContent();
}

TEST_F(AbsentMemberTest, UrgentRebuildDoesNotWaitForUnreachableHolders) {
  StartColdCluster();
  SetRepairRate(0);
  BlockPorts(ListMemberServers(6));
  ASSERT_TRUE(WaitForMargin(0));
  GetWorld().RunFor(options_.master.control.GetOverdueTimeout());

  SetRepairRate(1);

  // One request to a holder would take this long.
  EXPECT_TRUE(
      WaitForStatus([](const auto& status) { return status.cold().min_margin() >= kMinSafeMargin; },
                    options_.chunkserver.stall_timeout));
}

TEST_F(AbsentMemberTest, UrgentRebuildGetsMostOfTheRateBesideQueuedCopies) {
  options_.rack_count = 5;
  options_.chunkservers_per_rack = 2;
  options_.master.control.mass_silence_fraction = 1;
  UseSlowLinks();
  StartCluster(120);
  ASSERT_TRUE(WaitForParity());
  SetRepairRate(0);
  const Nodes nodes = ListHolders(ListChunkIds().front());
  CutPower({nodes[0], nodes[1]});
  GetWorld().RunFor(20s);
  SetRepairRate(0.25);
  CutPower({nodes[2]});

  uint64_t min_rate = UINT64_MAX;
  ASSERT_TRUE(WaitUntil([&] {
    for (const auto& [task_id, task] : GetState().GetRepairTasks()) {
      if (std::cmp_greater(task.source_disk_ids_size(), kReplicaCount))
        min_rate = std::min(min_rate, task.bytes_per_second());
    }
    return min_rate != UINT64_MAX;
  }));

  // Half of a quarter of the background cap.
  EXPECT_GT(min_rate, options_.bandwidth.host_bandwidth / 32);
}

TEST_F(AbsentMemberTest, RebuildLeavesDestinationsThatCannotReachTheirPeers) {
  StartColdCluster();
  // Only these servers keep the limits of the stripe.
  for (const size_t member_count : {0, 1}) {
    for (const Nodes& rack : SelectRacks(member_count)) {
      for (ServerNode* node : rack) {
        if (!ListReplicas({node}).empty()) continue;
        for (const ServerNode* peer : SelectNodes()) {
          if (peer != node)
            GetWorld().GetNetwork().PartitionOneWay(node->GetName(), peer->GetName());
        }
      }
    }
  }
  CutPower(SelectRacks(2).front());
  ASSERT_TRUE(WaitForMargin(4));

  EXPECT_TRUE(
      WaitForStatus([](const auto& status) { return !status.cold().has_min_margin(); }, 5min));
}

TEST_F(AbsentMemberTest, DamagedMemberOfAFullDiskIsRebuiltInPlace) {
  StartColdCluster();
  const ChunkId chunk_id = ListChunkIds().front();
  const Nodes holders = ListHolders(chunk_id);
  std::vector<Nodes> racks = SelectRacks(2);
  std::erase_if(racks, [&](const Nodes& rack) { return std::ranges::count(rack, holders[0]) > 0; });
  Nodes full_nodes = SelectNodes();
  for (ServerNode* node : racks.front()) std::erase(full_nodes, node);
  FillDisks(full_nodes);

  ASSERT_EQ(DamageAllReplicas(chunk_id), 1);
  ASSERT_TRUE(WaitForStatus(
      [](const auto& status) { return status.scrub().damaged_replicas_found() > 0; }));
  GetWorld().RunFor(30s);

  EXPECT_EQ(ListHolders(chunk_id), holders);
  EXPECT_OK(CheckSpread());
  ExpectContent();
}

TEST_F(AbsentMemberTest, DamagedBlockOfAStripeWithoutMarginHidesNoOtherBlock) {
  StartColdCluster();
  CutPower(ListMemberServers(6));
  ASSERT_EQ(DamageAllReplicas(GetColdStripe().chunk_ids.back()), 1);
  GetWorld().RunFor(2min);

  // The dead replica and one partial one.
  EXPECT_EQ(ListHolders(GetColdStripe().chunk_ids.front()).size(), 2U);
  for (uint64_t offset = 0; offset < content_.size(); offset += kMiB) {
    const FileRange range = {offset + kBlockBytes, kMiB - kBlockBytes};
    ASSERT_OK_AND_ASSIGN(const Buffer data,
                         client_.RunTask(client_.core->ReadFile("/data/file", range)));
    EXPECT_TRUE(data.GetView() == content_.GetView().substr(range.offset, kMiB - kBlockBytes));
  }
}

TEST_F(AbsentMemberTest, SurvivorOfAnUndecodableColdStripeIsRebuiltFromItsStandardStripe) {
  StartColdCluster();
  CutPower(ListMemberServers(7));
  const ChunkId chunk_id = GetColdStripe().GetDataChunkIds().back();
  ASSERT_TRUE(
      WaitUntil([&] { return GetState().GetStripes().FindCommittedStripe(chunk_id) != nullptr; }));

  CutPower(ListHolders(chunk_id));

  EXPECT_TRUE(WaitUntil(
      [&] { return std::ranges::any_of(ListHolders(chunk_id), &ServerNode::IsRunning); }));
}

TEST_F(AbsentMemberTest, SurvivorOfAnUndecodableColdStripeIsReadFromItsStandardStripe) {
  StartColdCluster();
  CutPower(ListMemberServers(7));
  const ChunkId chunk_id = GetColdStripe().GetDataChunkIds().back();
  const std::vector<ChunkId> chunk_ids = ListChunkIds();
  const uint64_t offset = (std::ranges::find(chunk_ids, chunk_id) - chunk_ids.begin()) * kMiB;
  ASSERT_TRUE(
      WaitUntil([&] { return GetState().GetStripes().FindCommittedStripe(chunk_id) != nullptr; }));
  SetRepairRate(0);

  CutPower(ListHolders(chunk_id));

  ASSERT_OK_AND_ASSIGN(const Buffer bytes,
                       client_.RunTask(client_.core->ReadFile("/data/file", {offset, kMiB})));
  EXPECT_TRUE(bytes.GetView() == content_.GetView().substr(offset, kMiB));
}

TEST_F(AbsentMemberTest, SurvivorOfAnUndecodableColdStripeCountsAsRecoverable) {
  StartColdCluster();
  CutPower(ListMemberServers(7));
  const ChunkId chunk_id = GetColdStripe().GetDataChunkIds().back();
  ASSERT_TRUE(
      WaitUntil([&] { return GetState().GetStripes().FindCommittedStripe(chunk_id) != nullptr; }));
  SetRepairRate(0);
  GetWorld().RunFor(1min);
  const proto::ClusterStatus old_status = FetchStatus();
  EXPECT_EQ(old_status.parity().chunks_without_parity(), 7U);

  CutPower(ListHolders(chunk_id));
  GetWorld().RunFor(1min);

  EXPECT_EQ(FetchStatus().chunks().unavailable(), old_status.chunks().unavailable());
  EXPECT_EQ(FetchStatus().chunks().recoverable(), 1U);
}

TEST_F(AbsentMemberTest, ZoneThatIsDownCanBeDrainedAlthoughItsStripesFitNowhereElse) {
  options_.rack_count = 9;
  options_.zone_count = 3;
  StartCluster(8);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForConversion());
  EXPECT_TRUE(absl::IsFailedPrecondition(Drain("zone2").status()));
  Nodes nodes = SelectNodes();
  std::erase_if(nodes, [](const ServerNode* node) { return node->zone != "zone2"; });
  CutPower(nodes);
  GetWorld().RunFor(20s);

  ASSERT_OK(Drain("zone2"));

  EXPECT_TRUE(WaitForRepair(nodes.size()));
  ExpectContent();
}

TEST_F(AbsentMemberTest, DrainCountsNoDeadServerAsAPosition) {
  StartColdCluster();
  CutPower(SelectNodes("chunkserver9-"));
  ASSERT_TRUE(WaitForRepair(3));

  EXPECT_TRUE(absl::IsFailedPrecondition(Drain(SimulatedCluster::GetRackName(8)).status()));
  // Its rack has two other servers.
  EXPECT_OK(Drain("chunkserver8-0"));
}

}  // namespace
}  // namespace rackfs
