#include "http/connection_executor.h"

namespace rackfs::http {
namespace {

// Below this concurrency, a thread that blocks has the lower latency.
constexpr size_t kMinWaitCountForLoop = 4;
// Bounds a wait for input on the loop.
constexpr Duration kRecallPeriod = 250ms;

}  // namespace

void ConnectionExecutor::RunTask(Task<> task) {
  bool is_complete = false;
  Task<> root = RunAndSetFlag(std::move(task), is_complete);
  root.await_suspend(std::noop_coroutine()).resume();
  // NOLINTNEXTLINE(bugprone-infinite-loop): the coroutine sets the flag.
  while (!is_complete) {
    MutexLock lock(mutex_);
    if (!returned_coroutine_) handoff_.wait_for(lock, kRecallPeriod);
    const std::coroutine_handle<> coroutine = std::exchange(returned_coroutine_, nullptr);
    lock.unlock();
    if (coroutine) {
      coroutine.resume();
    } else {
      loop_->callbacks->Post([self = shared_from_this()] {
        if (auto waiter = std::exchange(self->input_waiter_, nullptr)) {
          self->ResumeOnOwnThread(waiter);
        }
      });
    }
  }
}

Task<> ConnectionExecutor::RunAndSetFlag(Task<> task, bool& is_complete) {
  co_await task;
  co_await AllowBlocking();
  is_complete = true;
}

Task<> ConnectionExecutor::AllowBlocking() {
  if (MayBlock()) co_return;
  co_await Suspend([this](std::coroutine_handle<> coroutine) { ResumeOnOwnThread(coroutine); });
}

Task<> ConnectionExecutor::WaitForInput() {
  co_await Suspend([this](std::coroutine_handle<> coroutine) { input_waiter_ = coroutine; });
}

bool ConnectionExecutor::ShouldWaitOnLoop(size_t other_wait_count) const {
  return other_wait_count >= (is_on_loop_ ? 1 : kMinWaitCountForLoop);
}

absl::AnyInvocable<void()> ConnectionExecutor::PrepareResumption(
    std::coroutine_handle<> coroutine) {
  if (loop_ == nullptr) loop_ = &loops_.ChooseLoop();
  return [this, coroutine, callbacks = loop_->callbacks] {
    callbacks->Post([this, coroutine] {
      // Without the registration, WaitForInput() still ends after kRecallPeriod.
      if (!std::exchange(is_on_loop_, true)) {
        is_registered_ = loop_->reactor.AddDescriptor(socket_, *this).ok();
      }
      coroutine.resume();
    });
  };
}

void ConnectionExecutor::ResumeOnOwnThread(std::coroutine_handle<> coroutine) {
  if (is_registered_) loop_->reactor.RemoveDescriptor(socket_);
  is_on_loop_ = false;
  const MutexLock lock(mutex_);
  returned_coroutine_ = coroutine;
  handoff_.notify_one();
}

void ConnectionExecutor::HandleEvents(uint32_t /*events*/) {
  if (input_waiter_) loop_->ready_coroutines.push_back(std::exchange(input_waiter_, nullptr));
}

}  // namespace rackfs::http
