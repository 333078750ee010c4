#include <array>

#include "client/retry.h"
#include "simulation/harness/control_fixture.h"
#include "simulation/harness/open_loop_load.h"

namespace rackfs {
namespace {

// The cluster and the loads of tests/cluster/test_overload.py. The parameters are whether the load
// reads, and the seed.
class TeamFloodTest : public ControlTest,
                      public ::testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(TeamFloodTest, TeamBelowItsFairShareIsNotRefused) {
  constexpr uint64_t kRequestBytes = 256 * kKiB;
  constexpr uint64_t kDiskBytesPerSecond = 160 * kRequestBytes;
  const auto [is_read, seed] = GetParam();
  seed_ = seed;
  options_.rack_count = options_.master_count = 3;
  options_.chunkservers_per_rack = 1;
  options_.use_encryption = false;
  options_.chunkserver.cache_bytes = 0;
  options_.bandwidth.disk_bandwidth = kDiskBytesPerSecond;
  options_.master = {.chunk_bytes = 4 * kMiB};
  StartCluster(1);
  OpenLoopLoad load(*cluster_, {.host_count = 2,
                                .team_count = 2,
                                .files_per_team = 1,
                                .file_bytes = 4 * kMiB,
                                .request_bytes = kRequestBytes,
                                .read_fraction = is_read ? 1.0 : 0.0,
                                .uses_range_calls = true});
  const double capacity = (is_read ? 3 : 1) * kDiskBytesPerSecond;

  // The second flood meets the lower limits that follow an overload.
  for (int index = 0; index < 2; ++index) {
    load.OfferTeamLoads({0.1 * capacity, 0.3 * capacity}, 4s);
    load.OfferTeamLoads({10 * capacity, 0.3 * capacity}, 3s);
  }

  std::array<size_t, 2> refusal_counts = {};
  for (const RequestOutcome& outcome : load.TakeOutcomes()) {
    ASSERT_TRUE(outcome.status.ok() || IsOverloaded(outcome.status)) << outcome.status;
    refusal_counts.at(outcome.team_index) += outcome.status.ok() ? 0 : 1;
  }
  EXPECT_GT(refusal_counts[0], 0);
  EXPECT_EQ(refusal_counts[1], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TeamFloodTest,
                         ::testing::Combine(::testing::Bool(), ::testing::Range(1, 5)));

}  // namespace
}  // namespace rackfs
