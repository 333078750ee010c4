// What the outage of a zone excuses, and what it does not.
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

// Twelve racks of one chunkserver in four zones.
class ZoneOutageTest : public ControlTest {
 protected:
  ZoneOutageTest() {
    options_.rack_count = 12;
    options_.chunkservers_per_rack = 1;
    options_.zone_count = 4;
    options_.master.control.dead_timeout = 1min;
    options_.master.control.mass_silence_hold = 30min;
  }

  Nodes SelectLastZone() {
    Nodes nodes = SelectNodes();
    std::erase_if(nodes, [](const ServerNode* node) { return node->zone != "zone3"; });
    return nodes;
  }

  void ExpectOutagesMoveNoReplica(int outage_count, Duration outage_time, Duration uptime) {
    StartCluster(12);
    const std::set<std::string> expected_replicas = ListReplicas(SelectNodes());
    for (int count = 0; count < outage_count; ++count) {
      CutPower(SelectLastZone());
      GetWorld().RunFor(outage_time);
      StartNodes(SelectLastZone());
      GetWorld().RunFor(uptime);
    }
    GetWorld().RunFor(10s);
    EXPECT_EQ(ListReplicas(SelectNodes()), expected_replicas);
  }
};

TEST_F(ZoneOutageTest, ThreeLongOutagesEvacuateNothing) { ExpectOutagesMoveNoReplica(3, 70s, 10s); }

TEST_F(ZoneOutageTest, ManyShortOutagesEvacuateNothing) { ExpectOutagesMoveNoReplica(20, 9s, 10s); }

TEST_F(ZoneOutageTest, ShortLossOfAllHeartbeatsPostponesNoDeath) {
  StartCluster(12);
  CutPower({SelectLastZone().front()});
  GetWorld().RunFor(20s);
  for (const ServerNode* node : SelectNodes()) {
    GetWorld().GetNetwork().PartitionOneWay(node->GetName(), cluster_->FindLeader()->GetName());
  }
  GetWorld().RunFor(4s);
  GetWorld().GetNetwork().HealPartitions();

  EXPECT_TRUE(WaitForRepair(1));
}

// Without its largest rack, the last zone still has over a quarter of the servers.
class LargeZoneTest : public ZoneOutageTest {
 protected:
  void StartAndLoseZone() {
    options_.rack_count = 15;
    options_.zone_count = 3;
    options_.master.control.dead_timeout = 10s;
    StartCluster(12);
    lost_nodes_ = SelectNodes();
    std::erase_if(lost_nodes_, [](const ServerNode* node) { return node->zone != "zone2"; });
    CutPower(lost_nodes_);
    GetWorld().RunFor(20s);
  }

  Nodes lost_nodes_;
};

TEST_F(LargeZoneTest, DrainOfAZoneThatIsDownIsNoMassSilence) {
  StartAndLoseZone();
  ASSERT_OK(Drain("zone2"));
  GetWorld().RunFor(1s);
  EXPECT_FALSE(FetchStatus().repair().is_held());
  EXPECT_TRUE(WaitForRepair(lost_nodes_.size()));
}

TEST_F(LargeZoneTest, EarlierDeathsPostponeNoRepairAfterAPowerCut) {
  options_.master.control.zone_timeout = 1min;
  options_.master.control.mass_silence_hold = 3min;
  StartAndLoseZone();
  GetWorld().RunFor(3min);
  ASSERT_TRUE(WaitForRepair(lost_nodes_.size()));

  CutPower(SelectNodes("chunkserver0-"));
  CutPower(SelectNodes("master"));
  StartNodes(SelectNodes("master"));

  EXPECT_TRUE(WaitForRepair(lost_nodes_.size() + 1));
}

}  // namespace
}  // namespace rackfs
