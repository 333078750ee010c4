// Masters that are cut off together lose their confirmation, like a single one.
#include "master/control/cluster_controller.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

using MinorityPartitionTest = RestoreTest;

TEST_F(MinorityPartitionTest, IsolatedMastersDoNotConfirmEachOther) {
  StartCluster(1);
  const Nodes masters = SelectNodes("master");
  // Each restart gives the timers of the two masters other phases.
  for (int round = 0; round < 10; ++round) {
    CutPower({masters[0]});
    GetWorld().RunFor(10ms * round);
    StartNodes({masters[0]});
    GetWorld().RunFor(10s);
    ASSERT_TRUE(AllowsChanges(masters[0]->master->GetController()->GetRestoreState()));
    for (size_t index = 0; index < 2; ++index) {
      for (size_t other_index = 2; other_index < masters.size(); ++other_index) {
        GetWorld().GetNetwork().PartitionOneWay(masters[index]->GetName(),
                                                masters[other_index]->GetName());
      }
    }
    GetWorld().RunFor(3s);

    for (int step = 0; step < 100; ++step) {
      GetWorld().RunFor(10ms);
      ASSERT_FALSE(AllowsChanges(masters[0]->master->GetController()->GetRestoreState()))
          << "round=" << round;
      ASSERT_FALSE(AllowsChanges(masters[1]->master->GetController()->GetRestoreState()))
          << "round=" << round;
    }
    GetWorld().GetNetwork().HealPartitions();
  }
}

}  // namespace
}  // namespace rackfs
