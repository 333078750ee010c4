#include "client/loop_driver.h"

namespace rackfs {
namespace {

// The loop is lent after this many waits that each began within the gap after the previous one.
// An application that computes for longer is better served by a loop that runs meanwhile.
constexpr size_t kMinConsecutiveWaitCount = 8;
constexpr Duration kMaxWaitGap = 50us;

// The longest time for which a lent loop stays unattended. A notification at the end of each wait
// would cost the wakeup that lending saves.
constexpr Duration kLoanCheckInterval = 4ms;

}  // namespace

LoopDriver::LoopDriver() : thread_([this] { RunOwnThread(); }) {}

LoopDriver::~LoopDriver() { Stop(); }

void LoopDriver::WaitForResult(TimePoint deadline, absl::FunctionRef<bool()> is_ready,
                               absl::FunctionRef<void()> sleep) {
  if (!is_lending_enabled_) {
    sleep();
    return;
  }
  bool is_complete = false;
  if (BeginWait()) {
    is_complete = is_ready();
    while (!is_complete && is_lent_) {
      runtime_.RunOnce(deadline);
      is_complete = is_ready() || runtime_.GetTime() >= deadline;
    }
    const MutexLock lock(mutex_);
    ReleaseLoop();
  }
  if (!is_complete) sleep();
  const MutexLock lock(mutex_);
  --waiter_count_;
  wait_end_time_ = runtime_.GetTime();
}

void LoopDriver::DisableLending() {
  if (!is_lending_enabled_) return;
  const MutexLock lock(mutex_);
  EndLoan();
  is_lending_enabled_ = false;
}

void LoopDriver::Stop() {
  if (!thread_.joinable()) return;
  DisableLending();
  runtime_.Post([this] { is_stopped_ = true; });
  thread_.join();
}

void LoopDriver::RunOwnThread() {
  MutexLock lock(mutex_);
  while (true) {
    while (is_lent_ || runner_ != Runner::kNone) {
      state_change_.wait_for(lock, kLoanCheckInterval);
      if (waiter_count_ == 0 && runtime_.GetTime() - wait_end_time_ > kMaxWaitGap) EndLoan();
    }
    runner_ = Runner::kOwnThread;
    lock.unlock();
    while (!is_lent_ && !is_stopped_) runtime_.RunOnce(kNoDeadline);
    if (is_stopped_) break;
    lock.lock();
    runner_ = Runner::kNone;
    state_change_.notify_all();
  }
  runtime_.Shutdown();
}

bool LoopDriver::BeginWait() {
  MutexLock lock(mutex_);
  if (++waiter_count_ > 1 || runtime_.GetTime() - wait_end_time_ > kMaxWaitGap) EndLoan();
  if (++consecutive_wait_count_ < kMinConsecutiveWaitCount || !is_lending_enabled_) return false;
  is_lent_ = true;
  if (runner_ == Runner::kOwnThread) InterruptRunner();
  while (is_lent_ && runner_ != Runner::kNone) state_change_.wait(lock);
  if (!is_lent_) return false;
  runner_ = Runner::kBorrower;
  return true;
}

void LoopDriver::EndLoan() {
  consecutive_wait_count_ = 0;
  if (!is_lent_.exchange(false)) return;
  if (runner_ == Runner::kBorrower) InterruptRunner();
  state_change_.notify_all();
}

void LoopDriver::ReleaseLoop() {
  runner_ = Runner::kNone;
  if (!is_lent_) state_change_.notify_all();
}

void LoopDriver::InterruptRunner() {
  runtime_.Post([] {});
}

}  // namespace rackfs
