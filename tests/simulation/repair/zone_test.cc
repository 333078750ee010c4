#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

// Nine racks of one chunkserver. Rack N is in zone N % 3, so zone2 has one master.
class ZoneTest : public ControlTest {
 protected:
  static constexpr size_t kChunkCount = 24;

  ZoneTest() {
    options_.rack_count = 9;
    options_.chunkservers_per_rack = 1;
    options_.zone_count = 3;
    options_.master.control.zone_timeout = 3min;
  }

  Nodes SelectZone(size_t zone_index) {
    Nodes nodes = SelectNodes();
    std::erase_if(nodes, [&](const ServerNode* node) {
      return node->zone != absl::StrFormat("zone%d", zone_index);
    });
    return nodes;
  }

  // Returns the least number of zones in which running servers store a chunk of the file.
  size_t CountMinZones(const std::string& path = "/data/file") {
    const FileLayout layout = client_.RunTask(client_.core->LocateFile(path)).value();
    size_t min_count = SIZE_MAX;
    for (const auto& extent : layout.extents) {
      const std::string prefix = absl::StrFormat("replicas/%016x", extent.chunk_id);
      std::set<std::string> zones;
      for (const ServerNode* node : SelectNodes()) {
        for (const std::string& file : node->disks.front()->ListFiles()) {
          if (node->IsRunning() && file.starts_with(prefix)) zones.insert(node->zone);
        }
      }
      min_count = std::min(min_count, zones.size());
    }
    return min_count;
  }
};

TEST_F(ZoneTest, OutageKeepsServiceAndCopiesOnlyTheChunksWrittenDuringIt) {
  StartCluster(kChunkCount);
  EXPECT_EQ(CountMinZones(), 3);
  const std::set<std::string> expected_replicas = ListReplicas(SelectNodes());
  CutPower(SelectZone(2));
  GetWorld().RunFor(30s);
  ServerNode* leader = cluster_->FindLeader();
  CutPower({leader});
  GetWorld().RunFor(1min);
  const proto::ClusterStatus status = FetchStatus();
  EXPECT_EQ(status.chunkservers().dead(), 0);
  ASSERT_EQ(status.repair().down_zones_size(), 1);
  EXPECT_EQ(status.repair().down_zones(0), "zone2");
  EXPECT_EQ(ListReplicas(SelectNodes()), expected_replicas);
  ASSERT_OK(WriteFile("/data/other"));
  EXPECT_EQ(CountMinZones("/data/other"), 2);

  StartNodes({leader});
  for (ServerNode* node : SelectZone(2)) {
    StartNodes({node});
    GetWorld().RunFor(5s);
    EXPECT_EQ(FetchStatus().chunkservers().dead(), 0);
  }
  GetWorld().RunFor(1min);
  EXPECT_EQ(CountMinZones("/data/other"), 3);
  EXPECT_TRUE(std::ranges::includes(ListReplicas(SelectNodes()), expected_replicas));
  ExpectFullRedundancy();
}

TEST_F(ZoneTest, GracePeriodOfReturningZoneSurvivesRestartsOfAllMastersAndThenEnds) {
  options_.master.control.mass_silence_hold = 2min;
  options_.master.control.zone_timeout = 1h;
  StartCluster(kChunkCount);
  const Nodes zone = SelectZone(2);
  CutPower(zone);
  GetWorld().RunFor(3min);
  StartNodes({zone[0], zone[1]});
  ASSERT_TRUE(
      WaitForStatus([](const auto& status) { return status.repair().down_zones().empty(); }));

  for (ServerNode* master : SelectNodes("master")) {
    CutPower({master});
    GetWorld().RunFor(5s);
    StartNodes({master});
    GetWorld().RunFor(10s);
    EXPECT_EQ(FetchStatus().chunkservers().dead(), 0);
  }

  GetWorld().RunFor(1min);
  EXPECT_EQ(FetchStatus().chunkservers().dead(), 1);
}

TEST_F(ZoneTest, LastReplicaIsCopiedDuringAnOutage) {
  StartCluster(kChunkCount);
  CutPower(SelectZone(2));
  CutPower({SelectZone(1).front()});
  GetWorld().RunFor(30s);
  EXPECT_EQ(FetchStatus().chunks().single_replica(), 0);
  EXPECT_EQ(CountMinZones(), 2);
}

TEST_F(ZoneTest, ZoneIsReplacedAfterItsTimeout) {
  StartCluster(kChunkCount);
  CutPower(SelectZone(2));
  GetWorld().RunFor(options_.master.control.zone_timeout - 5s);
  EXPECT_EQ(FetchStatus().chunkservers().dead(), 0);
  EXPECT_TRUE(WaitForRepair(3));
  ExpectFullRedundancy();

  // The trim keeps the replicas of the zone that returns.
  const std::set<std::string> expected_replicas = ListReplicas(SelectZone(2));
  StartNodes(SelectZone(2));
  GetWorld().RunFor(1min);
  EXPECT_TRUE(std::ranges::includes(ListReplicas(SelectZone(2)), expected_replicas));
  EXPECT_EQ(FetchStatus().chunks().surplus(), 0);
}

TEST_F(ZoneTest, FirstServerOfAReturningZoneReceivesCopiesOnlyIfTheOthersStayAway) {
  options_.master.control.mass_silence_hold = 90s;
  StartCluster(kChunkCount);
  const Nodes first_node = {SelectZone(2).front()};
  const size_t initial_count = ListReplicas(first_node).size();
  CutPower(SelectZone(2));
  GetWorld().RunFor(options_.master.control.zone_timeout);
  ASSERT_TRUE(WaitForRepair(3));

  StartNodes(first_node);
  GetWorld().RunFor(1min);

  EXPECT_EQ(ListReplicas(first_node).size(), initial_count);
  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.is_spread_over_zones(); }));
  EXPECT_EQ(ListReplicas(first_node).size(), kChunkCount);
}

TEST_F(ZoneTest, ChunksAreSpreadOverAZoneThatReturnsWithEmptyDisks) {
  StartCluster(kChunkCount);
  CutPower(SelectZone(2));
  GetWorld().RunFor(options_.master.control.zone_timeout);
  ASSERT_TRUE(WaitForRepair(3));

  for (ServerNode* node : SelectZone(2)) node->disks.front()->Wipe();
  StartNodes(SelectZone(2));
  GetWorld().RunFor(1min);

  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.is_spread_over_zones(); }));
  EXPECT_EQ(CountMinZones(), 3);
}

TEST_F(ZoneTest, DrainGivesUpAZoneBeforeItsTimeout) {
  StartCluster(kChunkCount);
  CutPower(SelectZone(2));
  GetWorld().RunFor(20s);
  ASSERT_OK(Drain("zone2"));
  EXPECT_TRUE(WaitForRepair(3));
  ExpectFullRedundancy();
}

TEST_F(ZoneTest, LostRackIsRepairedWithinItsZone) {
  StartCluster(kChunkCount);
  ASSERT_OK(Administer(
      [](auto& request) { request.mutable_update_background_policy()->set_rebalance_rate(0); }));
  CutPower({SelectZone(2).front()});
  EXPECT_TRUE(WaitForRepair(1));
  EXPECT_EQ(CountMinZones(), 3);
}

TEST_F(ZoneTest, RaiseToLevel4SpreadsExistingChunks) {
  options_.master.control.initial_feature_level = kFeatureLevel3;
  StartCluster(kChunkCount);
  EXPECT_LT(CountMinZones(), 3);
  ASSERT_OK(Administer([](auto& request) {
    request.mutable_raise_feature_level()->set_feature_level(kFeatureLevel4);
  }));
  EXPECT_TRUE(
      WaitForStatus([](const auto& status) { return status.is_spread_over_zones(); }, 1min));
  EXPECT_EQ(CountMinZones(), 3);
  ExpectFullRedundancy();
}

}  // namespace
}  // namespace rackfs
