#include "runtime/synchronization.h"

#include <gmock/gmock.h>

#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class SynchronizationTest : public ::testing::Test {
 protected:
  Task<int> ReturnAfter(Duration delay, int value) {
    co_await runtime_.Sleep(delay);
    co_return value;
  }

  Task<> RecordAfter(Duration delay, int value) {
    values_.push_back(co_await ReturnAfter(delay, value));
  }

  Task<> RecordNotification(ConditionVariable& condition, int value) {
    if (co_await condition.Wait()) values_.push_back(value);
  }

  // Records `count` if the acquisition succeeds, and `-count` if it times out.
  Task<> HoldPermit(Semaphore& semaphore, int count, Duration timeout) {
    const Semaphore::Permit permit =
        co_await semaphore.Acquire(count, runtime_.GetTime() + timeout);
    values_.push_back(permit ? count : -count);
    co_await runtime_.Sleep(1s);
  }

  std::vector<int> values_;
  SimulatedWorld world_;
  SimulatedProcess& process_ = world_.StartProcess("host");
  Runtime& runtime_ = process_.GetRuntime();
};

TEST_F(SynchronizationTest, ConditionVariableWakesWaitersInFifoOrder) {
  ConditionVariable condition(runtime_);
  for (const int value : {1, 2, 3}) runtime_.Spawn(RecordNotification(condition, value));
  world_.RunFor(1s);
  condition.NotifyOne();
  EXPECT_THAT(values_, IsEmpty());
  world_.RunFor(1s);
  EXPECT_THAT(values_, ElementsAre(1));
  condition.NotifyAll();
  world_.RunFor(1s);
  EXPECT_THAT(values_, ElementsAre(1, 2, 3));
}

TEST_F(SynchronizationTest, WaitUntilReturnsFalseAtDeadline) {
  ConditionVariable condition(runtime_);
  const TimePoint deadline = world_.GetTime() + 5s;
  EXPECT_FALSE(world_.RunTask(process_, condition.WaitUntil([] { return false; }, deadline)));
  EXPECT_EQ(world_.GetTime(), deadline);
}

TEST_F(SynchronizationTest, PromiseKeepsFirstValueAndSurvivesTimeout) {
  const Promise<int> promise = StartTask(runtime_, ReturnAfter(2s, 7));
  EXPECT_EQ(world_.RunTask(process_, promise.TakeValue(world_.GetTime() + 1s)), std::nullopt);
  world_.RunFor(2s);
  promise.SetValue(8);
  EXPECT_EQ(world_.RunTask(process_, promise.TakeValue()), 7);
}

TEST_F(SynchronizationTest, SemaphoreGrantsRequestsInFifoOrder) {
  auto& semaphore = process_.CreateComponent<Semaphore>(runtime_, 4);
  for (const int count : {3, 100, 1}) runtime_.Spawn(HoldPermit(semaphore, count, 1h));
  world_.RunFor(500ms);
  EXPECT_THAT(values_, ElementsAre(3));
  EXPECT_FALSE(semaphore.TryAcquire());
  world_.RunFor(1min);
  EXPECT_THAT(values_, ElementsAre(3, 100, 1));
  EXPECT_EQ(semaphore.GetAcquiredCount(), 0);
}

TEST_F(SynchronizationTest, ExpiredSemaphoreRequestUnblocksSmallerRequests) {
  auto& semaphore = process_.CreateComponent<Semaphore>(runtime_, 4);
  runtime_.Spawn(HoldPermit(semaphore, 3, 1h));
  runtime_.Spawn(HoldPermit(semaphore, 2, 100ms));
  runtime_.Spawn(HoldPermit(semaphore, 1, 1h));
  world_.RunFor(200ms);
  EXPECT_THAT(values_, ElementsAre(3, -2, 1));
}

TEST_F(SynchronizationTest, ShutdownReleasesHeldAndGrantedPermits) {
  auto& semaphore = process_.CreateComponent<Semaphore>(runtime_, 1);
  for (int index = 0; index < 3; ++index) runtime_.Spawn(HoldPermit(semaphore, 1, 1h));
  world_.RunFor(1ms);
  runtime_.Shutdown();
  EXPECT_EQ(semaphore.GetAcquiredCount(), 0);
}

TEST_F(SynchronizationTest, TaskGroupWaitsForCapacityAndCompletion) {
  TaskGroup group(runtime_);
  group.Spawn(RecordAfter(2s, 2));
  group.Spawn(RecordAfter(1s, 1));
  world_.RunTask(process_, group.WaitForCapacity(2));
  EXPECT_THAT(values_, ElementsAre(1));
  world_.RunTask(process_, group.Join());
  EXPECT_THAT(values_, ElementsAre(1, 2));
}

TEST_F(SynchronizationTest, WaitForAllRunsTasksConcurrentlyAndKeepsTheirOrder) {
  std::vector<Task<int>> tasks;
  tasks.push_back(ReturnAfter(3s, 1));
  tasks.push_back(ReturnAfter(2s, 2));
  EXPECT_THAT(world_.RunTask(process_, WaitForAll(runtime_, std::move(tasks)), 4s),
              ElementsAre(1, 2));
}

}  // namespace
}  // namespace rackfs
