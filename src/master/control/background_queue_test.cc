#include "master/control/background_queue.h"

#include <algorithm>
#include <vector>

#include <gtest/gtest.h>

#include "runtime/linux/linux_runtime.h"

namespace rackfs {
namespace {

// Its clock advances only during the steps.
class BackgroundQueueTest : public ::testing::Test, public LinuxRuntime {
 public:
  TimePoint GetTime() const override { return TimePoint(std::ssize(step_numbers_) * 30us); }

 protected:
  void TearDown() override { Shutdown(); }

  Task<> RunStep(int number) {
    co_await queue_.WaitForTurn();
    step_numbers_.push_back(number);
  }

  std::vector<int> step_numbers_;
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

}  // namespace
}  // namespace rackfs
