#include "master/control/background_queue.h"

#include <algorithm>
#include <utility>

namespace rackfs {
namespace {

// A turn may last for the time since the previous one, divided by this.
constexpr int kForegroundTimeRatio = 4;
// Bounds the turn that follows a pause of the process.
constexpr Duration kMaxTimePerTurn = 10ms;

}  // namespace

Task<> BackgroundQueue::WaitForTurn(bool is_continuation) {
  static const QueueWaitMetric wait_metric("leader_background");
  const TimePoint start_time = runtime_.GetTime();
  if (!std::exchange(is_dispatching_, true)) tasks_.Spawn(DispatchSteps());
  co_await Waiter(runtime_, kNoDeadline, is_continuation ? &continuations_ : &waiters_);
  wait_metric.RecordWait(runtime_.GetTime() - start_time);
  if (!turn_end_time_) {
    const TimePoint now = runtime_.GetTime();
    const Duration time_share =
        std::min((now - yield_time_) / kForegroundTimeRatio, kMaxTimePerTurn);
    turn_end_time_ = now + std::max(time_per_turn_, time_share);
  }
  step_start_.NotifyOne();
}

Task<> BackgroundQueue::DispatchSteps() {
  while (HasWaiters()) {
    yield_time_ = runtime_.GetTime();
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
