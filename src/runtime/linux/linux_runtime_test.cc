#include "runtime/linux/linux_runtime.h"

#include <future>
#include <vector>

#include <gmock/gmock.h>

#include "runtime/synchronization.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;

Task<> SleepAndRecord(Runtime& runtime, TimePoint deadline, int value, std::vector<int>& values) {
  co_await runtime.SleepUntil(deadline);
  EXPECT_GE(runtime.GetTime(), deadline);
  values.push_back(value);
}

Task<> YieldForever(Runtime& runtime) {
  while (true) co_await runtime.Yield();
}

TEST(LinuxRuntimeTest, FiresTimersInDeadlineOrderBesideABusyCoroutine) {
  LinuxRuntime runtime;
  std::vector<int> values;
  const TimePoint start = runtime.GetTime() + 200ms;
  runtime.Spawn(YieldForever(runtime));
  runtime.Spawn(SleepAndRecord(runtime, start + 1h, 0, values));
  runtime.Spawn(SleepAndRecord(runtime, start + 20ms, 2, values));
  runtime.Spawn(SleepAndRecord(runtime, start + 10ms, 1, values));
  runtime.RunUntilComplete(SleepAndRecord(runtime, start + 30ms, 3, values));
  runtime.Shutdown();
  EXPECT_THAT(values, ElementsAre(1, 2, 3));
}

TEST(LinuxRuntimeTest, RearmsTheTimerForEarlierAndLaterDeadlines) {
  LinuxRuntime runtime;
  std::vector<int> values;
  runtime.Spawn(SleepAndRecord(runtime, runtime.GetTime() + 1h, 0, values));
  for (int value = 1; value <= 3; ++value) {
    runtime.RunUntilComplete(SleepAndRecord(runtime, runtime.GetTime() + 2ms, value, values));
  }
  runtime.Shutdown();
  EXPECT_THAT(values, ElementsAre(1, 2, 3));
}

TEST(LinuxRuntimeTest, RunsPostedCallbacksInOrderAndNoneAfterShutdown) {
  std::vector<int> values;
  RuntimeThread thread;
  for (int value = 0; value < 3; ++value) {
    thread.GetRuntime().Post([&values, value] { values.push_back(value); });
  }
  thread.Stop();
  thread.GetRuntime().Post([&values] { values.push_back(3); });
  thread.GetRuntime().Stop();
  thread.GetRuntime().Run();
  EXPECT_THAT(values, ElementsAre(0, 1, 2));
}

TEST(LinuxRuntimeTest, PostWakesALoopThatPollsOrSleeps) {
  RuntimeThread thread;
  for (int round = 0; round < 500; ++round) {
    std::this_thread::sleep_for(round * 1us);
    std::promise<void> completion;
    const std::future<void> future = completion.get_future();
    thread.GetRuntime().Post([promise = std::move(completion)]() mutable { promise.set_value(); });
    // The periodic timer of the loop would hide a lost wakeup after 5 s.
    ASSERT_EQ(future.wait_for(3s), std::future_status::ready);
  }
}

TEST(LinuxRuntimeTest, RunReadyRunsPostedWorkWithoutWaitingForTimers) {
  LinuxRuntime runtime;
  std::vector<int> values;
  runtime.Spawn(SleepAndRecord(runtime, runtime.GetTime() + 1h, 0, values));
  runtime.Post([&] { runtime.Spawn(SleepAndRecord(runtime, TimePoint::min(), 1, values)); });
  runtime.RunReady();
  EXPECT_THAT(values, ElementsAre(1));
  runtime.RunOnce(runtime.GetTime() + 1ms);
  runtime.Shutdown();
}

TEST(LinuxRuntimeTest, OffloadsWorkToAnotherThread) {
  LinuxRuntime runtime;
  std::thread::id worker_id = std::this_thread::get_id();
  runtime.RunUntilComplete(runtime.Offload([&] { worker_id = std::this_thread::get_id(); }));
  EXPECT_NE(worker_id, std::this_thread::get_id());
}

TEST(LinuxRuntimeTest, OffloadedWorkSurvivesShutdownOfItsCaller) {
  std::promise<void> release;
  bool is_finished = false;
  {
    LinuxRuntime runtime;
    runtime.Spawn(runtime.Offload([&, future = release.get_future()] {
      runtime.Stop();
      future.wait();
      is_finished = true;
    }));
    runtime.Run();
    runtime.Shutdown();
    release.set_value();
  }
  EXPECT_TRUE(is_finished);
}

TEST(LinuxRuntimeTest, SeedsEachRuntimeDifferently) {
  EXPECT_NE(LinuxRuntime().GetRandom(), LinuxRuntime().GetRandom());
}

}  // namespace
}  // namespace rackfs
