#include "master/control/background_queue.h"

#include <utility>

namespace rackfs {

Task<> BackgroundQueue::WaitForTurn(bool is_continuation) {
  static const QueueWaitMetric wait_metric("leader_background");
  const TimePoint start_time = runtime_.GetTime();
  if (!std::exchange(is_dispatching_, true)) tasks_.Spawn(DispatchSteps());
  co_await Waiter(runtime_, kNoDeadline, is_continuation ? &continuations_ : &waiters_);
  wait_metric.RecordWait(runtime_.GetTime() - start_time);
  if (!turn_end_time_) turn_end_time_ = runtime_.GetTime() + time_per_turn_;
  step_start_.NotifyOne();
}

Task<> BackgroundQueue::DispatchSteps() {
  while (HasWaiters()) {
    co_await runtime_.Yield();
    turn_end_time_.reset();
    do {
      (continuations_.empty() ? waiters_ : continuations_).front().Wake();
      co_await step_start_.Wait();
    } while (HasWaiters() && runtime_.GetTime() < turn_end_time_);
  }
  is_dispatching_ = false;
}

}  // namespace rackfs
