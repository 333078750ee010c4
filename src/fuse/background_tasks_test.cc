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

}  // namespace
}  // namespace rackfs
