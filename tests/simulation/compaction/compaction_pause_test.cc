// Compaction while its rate is briefly zero.
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using CompactionPauseTest = ControlTest;

// Repairs without a destination have the same effect whenever the scheduler examines them.
TEST_F(CompactionPauseTest, JobOutlastsAShortPauseInEachSecond) {
  options_ = {.rack_count = 3, .chunkservers_per_rack = 1};
  options_.master.chunk_bytes = 8 * kMiB;
  options_.master.compaction_interval = 1300ms;
  options_.master.control.deletion_delay = 1s;
  options_.bandwidth.disk_bandwidth = 2'000'000;
  StartCluster(0);
  const auto set_rate = [&](double rate) {
    return Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_rebalance_rate(rate);
    });
  };
  content_ = Buffer::AllocateZeroed(4 * kMiB);
  ASSERT_OK(WriteFile("/sparse"));
  GetWorld().RunFor(1min);
  const auto get_chunk_id = [&] {
    return client_.RunTask(client_.core->LocateFile("/sparse")).value().extents[0].chunk_id;
  };
  const ChunkId initial_chunk_id = get_chunk_id();
  ASSERT_OK(client_.RunTask(client_.core->Truncate("/sparse", kMiB)));

  for (int second = 0; second < 40; ++second) {
    ASSERT_OK(set_rate(0));
    GetWorld().RunFor(500ms);
    ASSERT_OK(set_rate(1));
    GetWorld().RunFor(500ms);
  }

  EXPECT_NE(get_chunk_id(), initial_chunk_id);
}

}  // namespace
}  // namespace rackfs
