#include "common/fork_join_pool.h"

#include <latch>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(ForkJoinPoolTest, RunsEachTaskOnceAndSharesDataWithTheCaller) {
  for (const size_t thread_count : {0, 1, 3}) {
    ForkJoinPool pool(thread_count);
    for (size_t round = 0; round < 2000; ++round) {
      std::vector<size_t> values(round % 9, round);
      pool.RunTasks(values.size(), [&](size_t index) { values[index] += index + 1; });
      for (size_t index = 0; index < values.size(); ++index) {
        ASSERT_EQ(values[index], round + index + 1);
      }
    }
  }
}

TEST(ForkJoinPoolTest, RunsTasksOnEveryThreadAtOnce) {
  ForkJoinPool pool(/*max_thread_count=*/3);
  for (int round = 0; round < 100; ++round) {
    std::latch arrivals(4);
    pool.RunTasks(4, [&](size_t /*index*/) { arrivals.arrive_and_wait(); });
    EXPECT_TRUE(arrivals.try_wait());
  }
}

}  // namespace
}  // namespace rackfs
