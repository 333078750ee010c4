// Each test asserts only its preconditions, and records a measurement as a property.

#include "client/retry.h"
#include "simulation/harness/open_loop_load.h"
#include "simulation/harness/silent_rack_fixture.h"

namespace rackfs {
namespace {

// Schedule N has the seed N / 5 + 1, and pauses rack N % 5.
class SilentRackScenario : public SilentRackTest, public ::testing::WithParamInterface<int> {};

TEST_P(SilentRackScenario, SilentRackBesideReadersOnFullLinks) {
  constexpr int kRackCount = 5;
  seed_ = GetParam() / kRackCount + 1;
  RecordProperty("max_wait_seconds", absl::StrCat(MeasureMaxWaitSeconds(GetParam() % kRackCount)));
}

INSTANTIATE_TEST_SUITE_P(Schedules, SilentRackScenario, ::testing::Range(0, 100),
                         ::testing::PrintToStringParamName());

class ManyClientScenario : public ControlTest {
 protected:
  // For 3 s, 256 clients request three times the bandwidth of the disks.
  void RecordAdmittedLatency(size_t requests_per_arrival) {
    options_.chunkservers_per_rack = 1;
    options_.use_encryption = false;
    options_.chunkserver.cache_bytes = 0;
    options_.bandwidth.disk_bandwidth = 20'000'000;
    options_.master = {.chunk_bytes = kMiB};
    StartCluster(1);
    OpenLoopLoad load(*cluster_, {.host_count = 256,
                                  .team_count = 1,
                                  .file_bytes = 8 * kMiB,
                                  .request_bytes = 512 * kKiB,
                                  .read_fraction = 1,
                                  .requests_per_arrival = requests_per_arrival,
                                  .has_remote_hosts = true});
    load.OfferLoad(300e6, 3s);
    std::vector<RequestOutcome> outcomes = load.TakeOutcomes();
    std::erase_if(outcomes, [](const auto& outcome) { return IsOverloaded(outcome.status); });
    RecordProperty("p99_seconds", absl::StrCat(ToSeconds(ComputeLatencyQuantile(outcomes, 0.99))));
  }
};

TEST_F(ManyClientScenario, SingleRequestsOfManyClients) { RecordAdmittedLatency(1); }

TEST_F(ManyClientScenario, BurstsOfManyClients) { RecordAdmittedLatency(6); }

}  // namespace
}  // namespace rackfs
