// Servers that send heartbeats, but that the leader has no reason to call.
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

TEST_F(ControlTest, IdleServerThatAcceptsNoConnectionIsSuspect) {
  options_.master.control.scrub_period = 7 * 24h;
  options_.master.control.scrub_min_rate = 0;
  StartCluster(1);
  GetWorld().RunFor(1min);
  const Nodes nodes = SelectNodes();
  const ServerNode& node =
      **std::ranges::find_if(nodes, [](ServerNode* node) { return ListReplicas({node}).empty(); });
  for (const ServerNode* master : SelectNodes("master")) {
    GetWorld().GetNetwork().PartitionOneWay(master->GetName(), node.GetName());
  }
  EXPECT_TRUE(
      WaitForStatus([](const auto& status) { return status.chunkservers().suspect() == 1; }, 25s));
  GetWorld().GetNetwork().HealPartitions();
  EXPECT_TRUE(
      WaitForStatus([](const auto& status) { return status.chunkservers().suspect() == 0; }, 10s));
}

}  // namespace
}  // namespace rackfs
