#include "common/metrics.h"
#include "simulation/repair/parity_fixture.h"

namespace rackfs {
namespace {

using RepairBackoffTest = ParityTest;

TEST_F(RepairBackoffTest, DestinationsOfFailedCopiesEndNoBackoff) {
  options_.master.enable_parity = false;
  options_.bandwidth.host_bandwidth = 2'000'000;
  StartCluster(1);
  const Nodes holders = ListHolders(ListChunkIds().front());
  CutPower({holders[0], holders[1]});
  ASSERT_TRUE(WaitUntil([&] { return !GetState().GetRepairTasks().empty(); }));
  CutPower({holders[2]});
  GetWorld().RunFor(1min);
  const auto& failures = GetCounter("rackfs_master_failed_copies_total", "");
  const double initial_count = failures.Value();

  GetWorld().RunFor(1min);

  EXPECT_LE(failures.Value() - initial_count, 4);
  StartNodes({holders[2]});
  EXPECT_TRUE(WaitForRepair(2));
}

}  // namespace
}  // namespace rackfs
