#include "runtime/runtime.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class RuntimeTest : public ::testing::Test {
 protected:
  Task<> RecordAfter(Duration delay, int value) {
    co_await runtime_.Sleep(delay);
    values_.push_back(value);
  }

  Task<> RecordOnDestruction(int value) {
    const absl::Cleanup record_value = [&] { values_.push_back(value); };
    co_await runtime_.SleepUntil(kNoDeadline);
  }

  Task<> YieldUntilValueIsRecorded() {
    while (values_.empty()) co_await runtime_.Yield();
  }

  std::vector<int> values_;
  SimulatedWorld world_;
  SimulatedProcess& process_ = world_.StartProcess("host");
  Runtime& runtime_ = process_.GetRuntime();
};

Task<std::unique_ptr<int>> CountRecursively(int depth) {
  if (depth == 0) co_return std::make_unique<int>(0);
  std::unique_ptr<int> count = co_await CountRecursively(depth - 1);
  ++*count;
  co_return count;
}

TEST_F(RuntimeTest, TaskReturnsMoveOnlyResultThroughDeepRecursion) {
  EXPECT_EQ(*world_.RunTask(process_, CountRecursively(100'000)), 100'000);
}

TEST_F(RuntimeTest, TaskDoesNotRunUnlessAwaitedOrSpawned) {
  const Task<> task = RecordAfter(0s, 1);
  world_.RunFor(1s);
  EXPECT_THAT(values_, IsEmpty());
}

TEST_F(RuntimeTest, TimersFireInDeadlineOrderAndThenInSpawnOrder) {
  runtime_.Spawn(RecordAfter(2s, 3));
  runtime_.Spawn(RecordAfter(1s, 1));
  runtime_.Spawn(RecordAfter(1s, 2));
  world_.RunFor(1500ms);
  EXPECT_THAT(values_, ElementsAre(1, 2));
  world_.RunFor(1s);
  EXPECT_THAT(values_, ElementsAre(1, 2, 3));
}

TEST_F(RuntimeTest, YieldLoopDoesNotStarveTimers) {
  runtime_.Spawn(RecordAfter(1ms, 1));
  world_.RunTask(process_, YieldUntilValueIsRecorded(), 2ms);
  EXPECT_THAT(values_, ElementsAre(1));
}

TEST_F(RuntimeTest, RunsMoreReadyTasksThanOneBatchHolds) {
  for (int index = 0; index < 5000; ++index) runtime_.Spawn(RecordAfter(0s, index));
  world_.RunFor(1ms);
  EXPECT_EQ(values_.size(), 5000);
  EXPECT_TRUE(std::ranges::is_sorted(values_));
}

TEST_F(RuntimeTest, ShutdownDestroysNewestTaskFirstAndRefusesNewTasks) {
  runtime_.Spawn(RecordOnDestruction(1));
  runtime_.Spawn(RecordOnDestruction(2));
  world_.RunFor(1s);
  runtime_.Shutdown();
  runtime_.Spawn(RecordAfter(0s, 3));
  runtime_.Post([this] { values_.push_back(4); });
  world_.RunFor(1s);
  EXPECT_THAT(values_, ElementsAre(2, 1));
}

TEST_F(RuntimeTest, PausedProcessRunsCallbacksAndExpiredTimersAfterResume) {
  runtime_.Spawn(RecordAfter(1s, 2));
  world_.RunFor(1ms);
  process_.Pause();
  runtime_.Post([this] { values_.push_back(1); });
  world_.RunFor(10s);
  EXPECT_THAT(values_, IsEmpty());
  process_.Resume();
  world_.RunFor(1ms);
  EXPECT_THAT(values_, ElementsAre(1, 2));
}

TEST_F(RuntimeTest, WallClockShiftDoesNotAffectMonotonicTime) {
  const TimePoint time = runtime_.GetTime();
  const int64_t unix_time_ms = runtime_.GetUnixTimeMs();
  process_.GetHost().ShiftWallClock(-1s);
  EXPECT_EQ(runtime_.GetTime(), time);
  EXPECT_EQ(runtime_.GetUnixTimeMs(), unix_time_ms - 1000);
}

TEST_F(RuntimeTest, JitterStaysWithinHalfOfDuration) {
  for (int sample = 0; sample < 1000; ++sample) {
    EXPECT_NEAR(ToSeconds(runtime_.AddJitter(1s)), 1, 0.5);
  }
}

}  // namespace
}  // namespace rackfs
