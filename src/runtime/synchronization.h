#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/queue_wait_metric.h"
#include "runtime/runtime.h"

// Synchronization between the coroutines of one runtime. Nothing here is thread-safe.

namespace rackfs {

// A FIFO wait list. Notified coroutines resume after the notifier has suspended.
class ConditionVariable {
 public:
  explicit ConditionVariable(Runtime& runtime) : runtime_(runtime) {}

  // Awaiting the result yields false if `deadline` passed before a notification.
  Waiter Wait(TimePoint deadline = kNoDeadline) { return {runtime_, deadline, &waiters_}; }

  // Returns the final value of `predicate`, which is false only if `deadline` has passed.
  template <typename Predicate>
  Task<bool> WaitUntil(Predicate predicate, TimePoint deadline = kNoDeadline) {
    while (!predicate()) {
      if (!co_await Wait(deadline)) co_return predicate();
    }
    co_return true;
  }

  void NotifyOne() {
    if (!waiters_.empty()) waiters_.front().Wake();
  }

  void NotifyAll() {
    while (!waiters_.empty()) waiters_.front().Wake();
  }

 private:
  Runtime& runtime_;
  Waiter::List waiters_;
};

// A result that is set once. Copies share the result, so the producer may outlive the consumer.
template <typename T>
class Promise {
 public:
  explicit Promise(Runtime& runtime) : state_(std::make_shared<State>(runtime)) {}

  // Has no effect if the result is already set.
  void SetValue(T value) const {
    if (IsSet()) return;
    state_->value.emplace(std::move(value));
    state_->completion.NotifyAll();
  }

  bool IsSet() const { return state_->value.has_value(); }

  // Moves the result out, or returns nullopt at `deadline`. At most one call may get the result.
  Task<std::optional<T>> TakeValue(TimePoint deadline = kNoDeadline) const {
    return TakeSharedValue(state_, deadline);
  }

 private:
  struct State {
    explicit State(Runtime& runtime) : completion(runtime) {}

    std::optional<T> value;
    ConditionVariable completion;
  };

  static Task<std::optional<T>> TakeSharedValue(std::shared_ptr<State> state, TimePoint deadline) {
    if (!state->value) co_await state->completion.Wait(deadline);
    co_return std::move(state->value);
  }

  std::shared_ptr<State> state_;
};

// A FIFO counting semaphore, which also serves as a mutex and as a byte budget.
//
// Lifetime: must outlive its permits.
class Semaphore {
  struct Releaser {
    void operator()(Semaphore* semaphore) const { semaphore->Release(count); }
    uint64_t count;
  };

 public:
  // Returns its units on destruction. Null if the acquisition failed.
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  // `wait_metric` receives the duration of each Acquire().
  Semaphore(Runtime& runtime, uint64_t capacity, std::optional<QueueWaitMetric> wait_metric = {})
      : runtime_(runtime), capacity_(capacity), wait_metric_(wait_metric) {}

  // Waits for `count` units. A `count` above the capacity acquires the whole capacity.
  Task<Permit> Acquire(uint64_t count = 1, TimePoint deadline = kNoDeadline);
  Permit TryAcquire(uint64_t count = 1);

  uint64_t GetAcquiredCount() const { return acquired_count_; }

 private:
  struct Request : boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Request(Runtime& runtime, uint64_t requested_count) : count(requested_count), grant(runtime) {}

    uint64_t count;
    ConditionVariable grant;
    Permit permit;
  };

  void Release(uint64_t count);
  Permit CreatePermit(uint64_t count);

  Runtime& runtime_;
  uint64_t capacity_;
  std::optional<QueueWaitMetric> wait_metric_;
  uint64_t acquired_count_ = 0;
  boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>> requests_;
};

// Tracks concurrent tasks so that a coroutine can wait for them.
//
// Lifetime: await Join() before destroying the group, unless the runtime is shutting down.
class TaskGroup {
 public:
  explicit TaskGroup(Runtime& runtime) : runtime_(runtime), completion_(runtime) {}

  void Spawn(Task<> task);

  // Waits until fewer than `limit` tasks are running.
  Task<> WaitForCapacity(size_t limit);
  Task<> Join() { return WaitForCapacity(1); }

  size_t GetRunningCount() const { return running_count_; }

 private:
  Task<> RunTask(Task<> task);

  Runtime& runtime_;
  ConditionVariable completion_;
  size_t running_count_ = 0;
};

namespace synchronization_internal {

template <typename T>
Task<> FulfillPromise(Task<T> task, Promise<T> promise) {
  promise.SetValue(co_await task);
}

}  // namespace synchronization_internal

// Spawns `task` and returns its future result. If the caller does not wait for the result, `task`
// must not reference the caller's locals.
template <typename T>
Promise<T> StartTask(Runtime& runtime, Task<T> task) {
  const Promise<T> promise(runtime);
  runtime.Spawn(synchronization_internal::FulfillPromise(std::move(task), promise));
  return promise;
}

// Returns the result of `wait`, and records its duration in `metric`.
template <typename T>
Task<T> MeasureWait(Runtime& runtime, QueueWaitMetric metric, Task<T> wait) {
  const TimePoint start_time = runtime.GetTime();
  T result = co_await wait;
  metric.RecordWait(runtime.GetTime() - start_time);
  co_return result;
}

// Runs `tasks` concurrently and returns their results in order.
template <typename T>
Task<std::vector<T>> WaitForAll(Runtime& runtime, std::vector<Task<T>> tasks) {
  std::vector<Promise<T>> promises;
  promises.reserve(tasks.size());
  for (Task<T>& task : tasks) promises.push_back(StartTask(runtime, std::move(task)));
  std::vector<T> results;
  results.reserve(promises.size());
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): the wait has no deadline.
  for (const Promise<T>& promise : promises) results.push_back(*co_await promise.TakeValue());
  co_return results;
}

}  // namespace rackfs
