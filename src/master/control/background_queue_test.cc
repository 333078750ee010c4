#include "master/control/background_queue.h"

#include <algorithm>
#include <vector>

#include <gtest/gtest.h>

#include "runtime/linux/linux_runtime.h"

namespace rackfs {
namespace {

// Its clock advances only during the steps, and by `foreground_time_`.
class BackgroundQueueTest : public ::testing::Test, public LinuxRuntime {
 public:
  TimePoint GetTime() const override {
    return TimePoint(std::ssize(step_numbers_) * 30us + foreground_time_);
  }

 protected:
  void TearDown() override { Shutdown(); }

  Task<> RunStep(int number) {
    co_await queue_.WaitForTurn();
    step_numbers_.push_back(number);
  }

  std::vector<int> step_numbers_;
  Duration foreground_time_{};
  TaskGroup tasks_{*this};
  BackgroundQueue queue_{*this, tasks_, 100us};
};

TEST_F(BackgroundQueueTest, AllTasksShareOneTimeLimitForEachTurn) {
  for (int number = 0; number < 100; ++number) tasks_.Spawn(RunStep(number));
  Duration longest_turn{};
  while (tasks_.GetRunningCount() > 0) {
    const TimePoint start_time = GetTime();
    RunOnce(TimePoint::min());
    longest_turn = std::max(longest_turn, GetTime() - start_time);
  }
  EXPECT_EQ(longest_turn, 120us);
  EXPECT_TRUE(std::ranges::is_sorted(step_numbers_));
}

TEST_F(BackgroundQueueTest, TasksGetAFifthOfABusyLoop) {
  for (int number = 0; number < 1000; ++number) tasks_.Spawn(RunStep(number));
  while (tasks_.GetRunningCount() > 0) {
    RunOnce(TimePoint::min());
    foreground_time_ += 3ms;
  }
  EXPECT_NEAR(ToSeconds(1000 * 30us) / ToSeconds(GetTime().time_since_epoch()), 0.2, 0.02);
}

}  // namespace
}  // namespace rackfs
