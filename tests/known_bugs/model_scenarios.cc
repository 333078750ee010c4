// Each test records a measurement of the scheduler's model as a property.

#include <gtest/gtest.h>

#include "master/control/model/cluster_model.h"

namespace rackfs {
namespace {

// Too long for concurrent copies, and so short that the round trips of each task matter.
TEST(ModelScenario, RepairOfSmallChunks) {
  ClusterModel::Options options = {
      .rack_sizes = std::vector<size_t>(12, 6),
      .bandwidths = {.host_bandwidth = 6'250'000, .rack_bandwidth = 12'500'000},
      .first_host_server_count = 2,
      .task_latency = 150ms};
  int miss_count = 0;
  for (options.seed = 1; options.seed <= 50; ++options.seed) {
    const ClusterModel::RepairResult result = ClusterModel(options).RepairLostRack(900, 1, kMiB);
    ASSERT_EQ(result.unrepaired_count, 0);
    if (result.seconds > result.chunk_copy_seconds + 1.25 * result.min_seconds) ++miss_count;
  }
  RecordProperty("miss_count", miss_count);
}

}  // namespace
}  // namespace rackfs
