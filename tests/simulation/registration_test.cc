// The registration of chunkservers that restart.
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using RegistrationTest = ControlTest;

// Only a heartbeat shows whether the release of a boot supports the feature level.
TEST_F(RegistrationTest, ProbeRegistersNoBootWithoutAHeartbeat) {
  StartCluster(1);
  ServerNode* const node = SelectNodes().front();
  const auto get_boot_id = [&] {
    const auto& servers =
        cluster_->FindLeader()->master->GetState()->GetClusterState().GetServers();
    return servers.GetServer(servers.FindServer(node->GetName()).value()).boot_id;
  };

  // The restarts fall into all parts of the interval between two probes.
  for (Duration delay = 5s; delay < 15s; delay += 250ms) {
    const uint64_t boot_id = get_boot_id();
    GetWorld().GetNetwork().GetConditions().datagram_loss_probability = 1;
    CutPower({node});
    StartNodes({node});
    GetWorld().RunFor(500ms);
    ASSERT_EQ(get_boot_id(), boot_id);

    GetWorld().GetNetwork().GetConditions().datagram_loss_probability = 0;
    GetWorld().RunFor(delay);
    ASSERT_NE(get_boot_id(), boot_id);
  }
}

}  // namespace
}  // namespace rackfs
