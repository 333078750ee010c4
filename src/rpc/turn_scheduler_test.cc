#include "rpc/turn_scheduler.h"

#include <algorithm>
#include <map>

#include <gtest/gtest.h>

#include "runtime/linux/linux_runtime.h"

namespace rackfs {
namespace {

// Its clock advances only during the work of the test.
class TurnSchedulerTest : public ::testing::Test, public LinuxRuntime {
 public:
  TimePoint GetTime() const override { return TimePoint(elapsed_time_); }

 protected:
  void TearDown() override { Shutdown(); }

  void StartRequests(uint32_t flow_id, int count, Duration duration) {
    for (int index = 0; index < count; ++index) requests_.Spawn(RunRequest(flow_id, duration));
  }

  Task<> RunRequest(uint32_t flow_id, Duration duration) {
    const auto work = [&] { end_times_[flow_id] = elapsed_time_ += duration; };
    co_await scheduler_.RunWork(flow_id, work);
  }

  // Returns the duration of the longest turn.
  Duration FinishRequests() {
    Duration longest_turn{};
    while (requests_.GetRunningCount() > 0) {
      const Duration start_time = elapsed_time_;
      RunOnce(TimePoint::min());
      longest_turn = std::max(longest_turn, elapsed_time_ - start_time);
    }
    return longest_turn;
  }

  Duration elapsed_time_{};
  std::map<uint32_t, Duration> end_times_;
  TurnScheduler scheduler_{*this, 1ms};
  TaskGroup requests_{*this};
};

TEST_F(TurnSchedulerTest, TurnEndsWithTheRequestThatExceedsItsTime) {
  StartRequests(1, 500, 300us);
  EXPECT_EQ(FinishRequests(), 1200us);
}

TEST_F(TurnSchedulerTest, FlowsShareTimeRatherThanRequests) {
  StartRequests(1, 500, 2ms);
  StartRequests(2, 500, 20us);
  FinishRequests();
  EXPECT_LE(end_times_[2], 2 * 500 * 20us + 2 * 2ms);
}

}  // namespace
}  // namespace rackfs
