#pragma once

#include <optional>

#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rackfs {

// The low-priority queue of the event loop. In each turn it resumes its coroutines one after
// another until a time limit, however many background tasks are runnable. The limit is
// `time_per_turn`, or a fifth of a longer turn, so that a busy loop does not starve them. See
// journal/master-background-work.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive the tasks of `tasks`.
class BackgroundQueue {
 public:
  BackgroundQueue(Runtime& runtime, TaskGroup& tasks, Duration time_per_turn)
      : runtime_(runtime), tasks_(tasks), time_per_turn_(time_per_turn), step_start_(runtime) {}

  // Calls return in order, continuations first, so that work which has started is not delayed by
  // the whole queue again. The caller's step lasts until it next suspends.
  Task<> WaitForTurn(bool is_continuation = false);

 private:
  bool HasWaiters() const { return !continuations_.empty() || !waiters_.empty(); }
  Task<> DispatchSteps();

  Runtime& runtime_;
  TaskGroup& tasks_;
  Duration time_per_turn_;
  Waiter::List continuations_;
  Waiter::List waiters_;
  ConditionVariable step_start_;
  // When the previous turn ended, or the queue ceased to be empty.
  TimePoint yield_time_;
  // Set by the first step of a turn.
  std::optional<TimePoint> turn_end_time_;
  bool is_dispatching_ = false;
};

}  // namespace rackfs
