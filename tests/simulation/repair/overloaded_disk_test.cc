#include "simulation/harness/control_fixture.h"
#include "simulation/harness/open_loop_load.h"

namespace rackfs {
namespace {

class OverloadedDiskTest : public ControlTest {};

TEST_F(OverloadedDiskTest, ClientOverloadOfSlowDisksMakesNoneOverdueAndStartsNoRepair) {
  constexpr uint64_t kSlowdownFactor = 10;
  options_.chunkservers_per_rack = 1;
  options_.use_encryption = false;
  options_.master.chunk_bytes = 16 * kMiB;
  StartCluster(1);
  OpenLoopLoad load(*cluster_, {.team_count = 2, .file_bytes = 16 * kMiB, .request_bytes = kMiB});
  for (ServerNode* node : SelectNodes()) {
    node->disks.front()->GetConditions().seek_time = 8ms;
    node->disks.front()->GetConditions().slowdown_factor = kSlowdownFactor;
  }
  const Duration duration = 8 * options_.master.control.GetOverdueTimeout();
  for (Duration elapsed_time = 0s; elapsed_time < duration; elapsed_time += 1s) {
    load.OfferLoad(5.0 * options_.rack_count * options_.bandwidth.disk_bandwidth / kSlowdownFactor,
                   1s);
    const proto::ClusterStatus status = FetchStatus();
    ASSERT_EQ(status.traffic().repair(), 0);
    ASSERT_EQ(status.faulty_disks(), 0);
  }
}

}  // namespace
}  // namespace rackfs
