// Each test records a measurement of the scheduler's model as a property.

#include <gtest/gtest.h>

#include "master/control/model/cluster_model.h"

namespace rackfs {
namespace {

// Too long for concurrent copies, and too short for the last round not to matter.
TEST(ModelScenario, RepairOfFourChunksForEachServer) {
  ClusterModel::Options options = {
      .rack_sizes = std::vector<size_t>(10, 10),
      .bandwidths = {.host_bandwidth = 25'000'000, .disk_bandwidth = 31'500'000}};
  int miss_count = 0;
  for (options.seed = 1; options.seed <= 50; ++options.seed) {
    const ClusterModel::RepairResult result =
        ClusterModel(options).RepairLostRack(1200, 1, 256 * kMiB);
    ASSERT_EQ(result.unrepaired_count, 0);
    if (result.seconds > result.chunk_copy_seconds + 1.25 * result.min_seconds) ++miss_count;
  }
  RecordProperty("miss_count", miss_count);
}

}  // namespace
}  // namespace rackfs
