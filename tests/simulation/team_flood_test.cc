#include <array>

#include "client/retry.h"
#include "simulation/harness/control_fixture.h"
#include "simulation/harness/open_loop_load.h"

namespace rackfs {
namespace {

constexpr uint64_t kRequestBytes = 256 * kKiB;
constexpr uint64_t kDiskBytesPerSecond = 40 * kMiB;

// The cluster and the loads of tests/cluster/test_overload.py. The parameter is the seed.
class TeamFloodTest : public ControlTest, public ::testing::WithParamInterface<int> {
 protected:
  void StartLoad(bool is_read) {
    seed_ = GetParam();
    options_.rack_count = options_.master_count = 3;
    options_.chunkservers_per_rack = 1;
    options_.use_encryption = false;
    options_.chunkserver.cache_bytes = 0;
    options_.chunkserver.memory_limit_bytes = 32 * kMiB;
    options_.bandwidth.disk_bandwidth = kDiskBytesPerSecond;
    options_.master = {.chunk_bytes = 4 * kMiB};
    StartCluster(1);
    load_.emplace(*cluster_, OpenLoopLoadOptions{.host_count = 2,
                                                 .team_count = 2,
                                                 .files_per_team = 1,
                                                 .file_bytes = 4 * kMiB,
                                                 .request_bytes = kRequestBytes,
                                                 .read_fraction = is_read ? 1.0 : 0.0,
                                                 .uses_range_calls = true});
    capacity_ = (is_read ? 3.0 : 1.0) * kDiskBytesPerSecond;
  }

  // Team 0 floods after `pause`, and team 1 offers 30% of the capacity throughout.
  void OfferFlood(Duration pause, Duration duration) {
    load_->OfferTeamLoads({0.1 * capacity_, 0.3 * capacity_}, pause);
    load_->OfferTeamLoads({10 * capacity_, 0.3 * capacity_}, duration);
  }

  void ExpectOnlyTheFloodIsRefused(bool is_read) {
    StartLoad(is_read);
    OfferFlood(2s, 1500ms);
    // This flood meets the lower limits that follow an overload.
    OfferFlood(3s, 1500ms);
    std::array<size_t, 2> refusal_counts = {};
    for (const RequestOutcome& outcome : load_->TakeOutcomes()) {
      ASSERT_TRUE(outcome.status.ok() || IsOverloaded(outcome.status)) << outcome.status;
      refusal_counts.at(outcome.team_index) += outcome.status.ok() ? 0 : 1;
    }
    EXPECT_GT(refusal_counts[0], 0);
    EXPECT_EQ(refusal_counts[1], 0);
  }

  std::optional<OpenLoopLoad> load_;
  double capacity_ = 0;
};

TEST_P(TeamFloodTest, ReadsOfATeamBelowItsFairShareAreNotRefused) {
  ExpectOnlyTheFloodIsRefused(/*is_read=*/true);
}

TEST_P(TeamFloodTest, WritesOfATeamBelowItsFairShareAreNotRefused) {
  ExpectOnlyTheFloodIsRefused(/*is_read=*/false);
}

TEST_P(TeamFloodTest, AdmittedReadIsNotStarvedByNewerOnes) {
  StartLoad(/*is_read=*/true);
  OfferFlood(1s, 8s);
  const double seconds = ToSeconds(ComputeLatencyQuantile(load_->TakeOutcomes(), 1));
  EXPECT_LT(seconds, 2.7);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TeamFloodTest, ::testing::Range(1, 5));

}  // namespace
}  // namespace rackfs
