#include "fuse/background_tasks.h"

#include <atomic>
#include <latch>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(BackgroundTasksTest, TasksCanWaitForLaterOnes) {
  constexpr int kTaskCount = 250;
  std::latch arrivals(kTaskCount);
  std::atomic<int> completion_count = 0;
  BackgroundTasks tasks;
  for (int index = 0; index < kTaskCount; ++index) {
    tasks.StartTask([&] {
      arrivals.arrive_and_wait();
      ++completion_count;
    });
  }
  tasks.Stop();
  EXPECT_EQ(completion_count, kTaskCount);
}

TEST(BackgroundTasksTest, LongTasksLeaveThreadsForOtherTasks) {
  // More than the threads that other tasks get without a delay.
  constexpr int kLongTaskCount = 300;
  std::latch end_of_outage(1);
  BackgroundTasks tasks;
  for (int index = 0; index < kLongTaskCount; ++index) {
    tasks.StartLongTask([&] { end_of_outage.wait(); });
  }
  tasks.StartTask([&] { end_of_outage.wait(); });
  EXPECT_FALSE(tasks.HasBacklog());
  end_of_outage.count_down();
}

}  // namespace
}  // namespace rackfs
