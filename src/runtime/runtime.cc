#include "runtime/runtime.h"

#include "common/check.h"

namespace rackfs {
namespace {

// Bounds the time for which a chain of wakeups can delay I/O and timers.
constexpr int kMaxResumptionsPerRun = 1024;

}  // namespace

void Waiter::await_suspend(std::coroutine_handle<> coroutine) {
  coroutine_ = coroutine;
  runtime_.Suspend(*this);
}

void Waiter::Wake() {
  is_woken_ = true;
  runtime_.MakeReady(*this);
}

// The eager coroutine at the bottom of a spawned task. It frees itself on completion.
struct Runtime::RootTask {
  struct promise_type : RootNode {
    promise_type(Runtime& runtime, Task<>& /*task*/) {
      coroutine = std::coroutine_handle<promise_type>::from_promise(*this);
      runtime.root_tasks_.push_back(*this);
    }
    static RootTask get_return_object() { return {}; }
    static std::suspend_never initial_suspend() noexcept { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    static void return_void() {}
    static void unhandled_exception() { std::terminate(); }
  };
};

Runtime::~Runtime() { RACKFS_CHECK(root_tasks_.empty()); }

Runtime::RootTask Runtime::RunRootTask(Runtime& runtime, Task<> task) {
  runtime.ScheduleWakeup(TimePoint::min());
  co_await Waiter(runtime, kNoDeadline, &runtime.ready_waiters_);
  co_await task;
}

void Runtime::Spawn(Task<> task) {
  if (!is_shut_down_) RunRootTask(*this, std::move(task));
}

Duration Runtime::AddJitter(Duration duration) {
  return duration / 2 + Duration(GetRandomBelow(duration.count() + 1));
}

void Runtime::Shutdown() {
  is_shut_down_ = true;
  while (!root_tasks_.empty()) root_tasks_.back().coroutine.destroy();
}

void Runtime::RunPending() {
  if (is_shut_down_) return;
  // Suppresses wakeup requests until the end of this run.
  requested_wakeup_ = TimePoint::min();
  ready_waiters_.splice(ready_waiters_.end(), yielded_waiters_);
  const TimePoint now = GetTime();
  while (!timers_.empty() && timers_.begin()->deadline_ <= now) MakeReady(*timers_.begin());

  for (int count = 0; count < kMaxResumptionsPerRun && !ready_waiters_.empty(); ++count) {
    const std::coroutine_handle<> coroutine = ready_waiters_.front().coroutine_;
    ready_waiters_.pop_front();
    coroutine.resume();
  }

  requested_wakeup_ = kNoDeadline;
  if (!ready_waiters_.empty() || !yielded_waiters_.empty()) {
    ScheduleWakeup(TimePoint::min());
  } else if (!timers_.empty()) {
    ScheduleWakeup(timers_.begin()->deadline_);
  }
}

void Runtime::Suspend(Waiter& waiter) {
  if (waiter.wait_list_ != nullptr) waiter.wait_list_->push_back(waiter);
  if (waiter.deadline_ == kNoDeadline) return;
  if (waiter.deadline_ == TimePoint::min() && waiter.wait_list_ == nullptr) {
    yielded_waiters_.push_back(waiter);
  } else {
    timers_.insert(waiter);
  }
  ScheduleWakeup(waiter.deadline_);
}

void Runtime::MakeReady(Waiter& waiter) {
  waiter.list_hook_.unlink();
  waiter.timer_hook_.unlink();
  ready_waiters_.push_back(waiter);
  ScheduleWakeup(TimePoint::min());
}

void Runtime::ScheduleWakeup(TimePoint time) {
  if (is_shut_down_ || time >= requested_wakeup_) return;
  requested_wakeup_ = time;
  RequestWakeup(time);
}

}  // namespace rackfs
