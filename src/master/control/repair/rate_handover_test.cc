#include "master/control/repair/rate_handover.h"

#include <gtest/gtest.h>

#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

// A predecessor and a successor that each need the whole capacity of one resource.
class RateHandoverTest : public ::testing::Test {
 protected:
  RateHandoverTest() {
    budget_.ReserveRate(task_.resources, task_.bytes_per_second);
    StartTask(runtime_, handover_.ReleaseRatesAfter(task_, transfer_end_.TakeValue()));
    world_.RunFor(1ms);
  }

  Promise<bool> PlanSuccessor() {
    EXPECT_EQ(GetPlannableRate(), 100);
    budget_.GetPlannedRates().ReserveRate(task_.resources, task_.bytes_per_second);
    return StartTask(runtime_, handover_.ActivateRate(task_));
  }

  uint64_t GetPlannableRate() {
    return budget_.GetPlannedRates().GetAvailableRate(task_.resources, 1);
  }

  SimulatedWorld world_{1};
  SimulatedProcess& process_ = world_.AddHost("leader", "rack").StartProcess();
  Runtime& runtime_ = process_.GetRuntime();
  DiskCatalog catalog_;
  BandwidthBudget budget_{catalog_};
  RateHandover handover_{runtime_, budget_, {.timeout = 1s}, [] {}};
  const RepairTask task_ = {.bytes_per_second = 100, .resources = {{.capacity = 100}}};
  Promise<bool> transfer_end_{runtime_};
};

TEST_F(RateHandoverTest, SuccessorStartsExactlyWhenThePredecessorEnds) {
  EXPECT_EQ(budget_.GetAvailableRate(task_.resources, 1), 0);
  const Promise<bool> is_activated = PlanSuccessor();
  world_.RunFor(900ms);
  EXPECT_FALSE(is_activated.IsSet());

  transfer_end_.SetValue(true);
  EXPECT_EQ(world_.RunTask(process_, is_activated.TakeValue(), 1ms), true);
}

TEST_F(RateHandoverTest, StalledPredecessorCancelsItsSuccessorAndKeepsItsRate) {
  EXPECT_EQ(world_.RunTask(process_, PlanSuccessor().TakeValue(), 2s), false);
  EXPECT_EQ(GetPlannableRate(), 0);

  transfer_end_.SetValue(true);
  world_.RunFor(1ms);
  EXPECT_EQ(budget_.GetAvailableRate(task_.resources, 1), 100);
}

}  // namespace
}  // namespace rackfs
