// Each test asserts only its preconditions, and records a measurement as a property.

#include <vector>

#include "simulation/harness/control_fixture.h"
#include "simulation/harness/open_loop_load.h"
#include "simulation/harness/silent_rack_fixture.h"

namespace rackfs {
namespace {

// The parameter is the seed.
class OverloadScenario : public ControlTest, public ::testing::WithParamInterface<int> {
 protected:
  std::optional<OpenLoopLoad> load_;
};

// The cluster and the loads of ExcessIsRefusedIfOneLinkLimitsManyDisks at the factor 1.25.
TEST_P(OverloadScenario, OneLinkLimitsManyDisks) {
  constexpr uint64_t kScaleDivisor = 8;
  constexpr double kLinkCapacityBytesPerSecond = 55e6;
  seed_ = GetParam();
  options_ = {.chunkservers_per_rack = 1,
              .disks_per_chunkserver = 12,
              .use_encryption = false,
              .master = {.chunk_bytes = 16 * kMiB}};
  options_.bandwidth.host_bandwidth /= kScaleDivisor;
  options_.bandwidth.disk_bandwidth /= kScaleDivisor;
  StartCluster(1);
  OpenLoopLoad& load = load_.emplace(
      *cluster_,
      OpenLoopLoadOptions{.file_bytes = 8 * kMiB, .request_bytes = 4 * kMiB / kScaleDivisor});
  for (ServerNode* node : SelectNodes()) {
    for (SimulatedDisk* disk : node->disks) disk->GetConditions().seek_time = 8ms;
  }
  load.OfferLoad(20e6, 5s);
  load.TakeOutcomes();
  load.OfferLoad(0.8 * kLinkCapacityBytesPerSecond, 10s);
  load.TakeOutcomes();

  load.OfferLoad(1.25 * kLinkCapacityBytesPerSecond, 30s);

  std::vector<RequestOutcome> outcomes = load.TakeOutcomes();
  std::erase_if(outcomes, [](const RequestOutcome& outcome) { return !outcome.status.ok(); });
  ASSERT_FALSE(outcomes.empty());
  RecordProperty("p99_seconds", absl::StrCat(ToSeconds(ComputeLatencyQuantile(outcomes, 0.99))));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverloadScenario, ::testing::Range(1, 25),
                         ::testing::PrintToStringParamName());

// Schedule N has the seed N / 5 + 1, and pauses rack N % 5.
class SilentRackScenario : public SilentRackTest, public ::testing::WithParamInterface<int> {};

TEST_P(SilentRackScenario, SilentRackBesideReadersOnFullLinks) {
  constexpr int kRackCount = 5;
  seed_ = GetParam() / kRackCount + 1;
  RecordProperty("max_wait_seconds", absl::StrCat(MeasureMaxWaitSeconds(GetParam() % kRackCount)));
}

INSTANTIATE_TEST_SUITE_P(Schedules, SilentRackScenario, ::testing::Range(0, 100),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace rackfs
