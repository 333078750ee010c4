// Each test asserts only its preconditions, and records a measurement as a property.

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

}  // namespace
}  // namespace rackfs
