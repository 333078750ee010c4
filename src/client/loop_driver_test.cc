#include "client/loop_driver.h"

#include <future>

#include <gtest/gtest.h>

#include "client/future_source.h"
#include "common/testing.h"

namespace rackfs {
namespace {

class LoopDriverTest : public ::testing::Test {
 protected:
  using ThreadResult = absl::StatusOr<std::thread::id>;

  static Task<> ReportThread(Runtime& runtime, Duration delay, FutureSource<ThreadResult> source) {
    co_await runtime.Sleep(delay);
    source.SetResult(std::this_thread::get_id());
  }

  // Returns the thread that runs the loop after `delay`.
  Future<ThreadResult> StartOperation(Duration delay = 100us) {
    FutureSource<ThreadResult> source(driver_);
    Future<ThreadResult> future = source.GetFuture();
    runtime_.Post([this, task = ReportThread(runtime_, delay, std::move(source))]() mutable {
      runtime_.Spawn(std::move(task));
    });
    return future;
  }

  // Whether the loop is lent depends on the speed of this thread, so no test requires it.
  void RunConsecutiveOperations() {
    for (int count = 0; count < 50; ++count) ASSERT_OK(StartOperation().Get());
  }

  ~LoopDriverTest() override { driver_->Stop(); }

  const std::shared_ptr<LoopDriver> driver_ = std::make_shared<LoopDriver>();
  Runtime& runtime_ = driver_->GetRuntime();
};

TEST_F(LoopDriverTest, LoopRunsAfterItsBorrowerStopsWaiting) {
  RunConsecutiveOperations();
  std::promise<void> completion;

  runtime_.Post([&] { completion.set_value(); });

  completion.get_future().get();
  driver_->Stop();
}

TEST_F(LoopDriverTest, CallbackNeverRunsOnAWaitingThread) {
  RunConsecutiveOperations();
  std::promise<std::thread::id> callback_thread;

  StartOperation(1ms).OnReady(
      [&](const ThreadResult& result) { callback_thread.set_value(result.value()); });
  RunConsecutiveOperations();

  EXPECT_NE(callback_thread.get_future().get(), std::this_thread::get_id());
}

TEST_F(LoopDriverTest, WaitEndsAtItsTimeoutAndAtTheStop) {
  std::promise<void> timeout;
  std::jthread borrower([&] {
    RunConsecutiveOperations();
    Future<ThreadResult> result = StartOperation(1h);
    EXPECT_FALSE(result.WaitFor(1ms));
    timeout.set_value();
    EXPECT_TRUE(absl::IsCancelled(result.Get().status()));
  });
  timeout.get_future().get();

  driver_->Stop();
}

TEST_F(LoopDriverTest, ThreadsAlternateBetweenExclusiveAndConcurrentWaits) {
  std::vector<std::jthread> threads(3);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([this, index] {
      for (int round = 0; round < 4; ++round) {
        RunConsecutiveOperations();
        std::this_thread::sleep_for(index * 7ms);
      }
    });
  }
}

}  // namespace
}  // namespace rackfs
