#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "common/mutex.h"
#include "rackfs/future.h"
#include "runtime/linux/linux_runtime.h"

namespace rackfs {

// Runs an event loop on a thread of its own, but lends it to an application thread that does
// nothing but wait for one operation after another. That saves two thread wakeups per operation.
// See journal/client-small-operations.md.
//
// Thread ownership: thread-safe. The loop runs on one thread at a time.
class LoopDriver : public FutureExecutor {
 public:
  LoopDriver();
  ~LoopDriver() override;

  Runtime& GetRuntime() { return runtime_; }

  void WaitForResult(TimePoint deadline, absl::FunctionRef<bool()> is_ready,
                     absl::FunctionRef<void()> sleep) override;
  void DisableLending() final;

  // As RuntimeThread::Stop().
  void Stop();

 private:
  enum class Runner { kNone, kOwnThread, kBorrower };

  void RunOwnThread();
  // Registers a wait. Returns true if the calling thread has become the runner.
  bool BeginWait();
  void EndLoan() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ReleaseLoop() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Makes the runner return from LinuxRuntime::RunOnce().
  void InterruptRunner();

  LinuxRuntime runtime_;
  // Belongs to the loop.
  bool is_stopped_ = false;

  Mutex mutex_;
  std::condition_variable state_change_;
  // These two change only under `mutex_`. While the loop is lent, the own thread does not run it.
  std::atomic<bool> is_lent_ = false;
  std::atomic<bool> is_lending_enabled_ = true;
  Runner runner_ ABSL_GUARDED_BY(mutex_) = Runner::kNone;
  size_t waiter_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t consecutive_wait_count_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint wait_end_time_ ABSL_GUARDED_BY(mutex_);

  std::thread thread_;
};

}  // namespace rackfs
