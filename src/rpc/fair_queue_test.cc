#include "rpc/fair_queue.h"

#include <algorithm>
#include <map>

#include <gtest/gtest.h>

#include "common/identifiers.h"
#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

// The resource serves 1,000 units of cost per second in arrival order.
class FairQueueTest : public ::testing::Test {
 protected:
  struct TeamResult {
    uint64_t completed_cost = 0;
    Duration max_latency{};
    std::vector<uint64_t> started_sequences;
    uint64_t next_sequence = 0;
  };

  void StartClosedLoops(TeamId team_id, int loop_count, uint64_t cost = 1) {
    for (int index = 0; index < loop_count; ++index) runtime_.Spawn(RepeatRequest(team_id, cost));
  }

  // Measures one second of the steady state.
  void MeasureLoad() {
    world_.RunFor(4s);
    for (auto& [team_id, result] : results_) {
      result.completed_cost = 0;
      result.max_latency = 0s;
    }
    world_.RunFor(1s);
  }

  Task<> RepeatRequest(TeamId team_id, uint64_t cost) {
    TeamResult& result = results_[team_id];
    while (true) {
      const TimePoint start_time = runtime_.GetTime();
      const uint64_t sequence = result.next_sequence++;
      const auto permit = co_await queue_.Acquire(team_id, cost, kNoDeadline);
      result.started_sequences.push_back(sequence);
      idle_time_ = std::max(idle_time_, runtime_.GetTime()) + cost * 1ms;
      co_await runtime_.SleepUntil(idle_time_ + pipeline_latency_);
      result.completed_cost += cost;
      result.max_latency = std::max(result.max_latency, runtime_.GetTime() - start_time);
    }
  }

  std::map<TeamId, TeamResult> results_;
  SimulatedWorld world_;
  SimulatedProcess& process_ = world_.StartProcess("server");
  Runtime& runtime_ = process_.GetRuntime();
  FairQueue& queue_ = process_.CreateComponent<FairQueue>(runtime_, FairQueue::Limits{16, 50ms},
                                                          QueueWaitMetric("test"));
  TimePoint idle_time_;
  Duration pipeline_latency_{};
};

TEST_F(FairQueueTest, SharesDoNotDependOnTheNumberOrCostOfRequests) {
  StartClosedLoops(1, 1000);
  StartClosedLoops(2, 50);
  StartClosedLoops(3, 50, /*cost=*/8);
  MeasureLoad();
  for (const auto& [team_id, result] : results_) {
    EXPECT_NEAR(result.completed_cost, 333, 12) << team_id;
    EXPECT_TRUE(std::ranges::is_sorted(result.started_sequences)) << team_id;
  }
}

TEST_F(FairQueueTest, LightTeamWaitsOnlyForTheWindow) {
  StartClosedLoops(1, 1000);
  StartClosedLoops(2, 4);
  MeasureLoad();
  EXPECT_LT(results_[2].max_latency, 75ms);
  EXPECT_NEAR(results_[1].completed_cost + results_[2].completed_cost, 1000, 1);
}

TEST_F(FairQueueTest, LightTeamsThatFillTheWindowDoNotStarveABusyOne) {
  pipeline_latency_ = 200ms;
  StartClosedLoops(0, 100);
  for (TeamId team_id = 1; team_id <= 100; ++team_id) StartClosedLoops(team_id, 1);
  MeasureLoad();
  EXPECT_GE(results_[0].completed_cost, 64);
}

TEST_F(FairQueueTest, SingleTeamIsNotLimited) {
  pipeline_latency_ = 500ms;
  StartClosedLoops(1, 1000);
  MeasureLoad();
  EXPECT_NEAR(results_[1].completed_cost, 1000, 1);
}

TEST_F(FairQueueTest, StalledResourceExpiresWaitingRequestsButAdmitsAnIdleTeam) {
  const auto acquire = [&](TeamId team_id) {
    return world_.RunTask(process_, queue_.Acquire(team_id, 16, world_.GetTime() + 100ms));
  };
  const auto first_permit = acquire(1);
  const auto second_permit = acquire(2);
  EXPECT_OK(second_permit);
  EXPECT_EQ(GetReason(acquire(1).status()), ErrorReason::kOverloaded);
}

}  // namespace
}  // namespace rackfs
