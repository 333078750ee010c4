#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <thread>

#include <absl/functional/any_invocable.h>
#include <absl/status/status.h>

#include "common/clock.h"
#include "common/mutex.h"
#include "rackfs/future.h"

namespace rackfs {

// Runs tasks that wait for other FUSE requests. On the limited threads of the request loop they
// could prevent those requests from being received.
//
// A task can wait for a later one, so the threads have no fixed limit. Beyond a number of them,
// tasks are queued, and a thread is added only while the queue does not advance.
//
// Thread ownership: thread-safe. Lifetime: call Stop() before the FUSE session ends.
class BackgroundTasks {
 public:
  BackgroundTasks() = default;
  BackgroundTasks(const BackgroundTasks&) = delete;
  BackgroundTasks& operator=(const BackgroundTasks&) = delete;
  ~BackgroundTasks() { Stop(); }

  // Discards `task` once Stop() has been called.
  void StartTask(absl::AnyInvocable<void()> task);

  // The same for a task that waits for the end of an outage. A number of them do not count against
  // the threads of the others.
  void StartLongTask(absl::AnyInvocable<void()> task);

  // Returns false, possibly early, once Stop() has been called.
  bool Sleep(Duration duration);

  // Returns the result of `future`, or Cancelled soon after Stop() has been called.
  template <typename Result>
  Result WaitForResult(Future<Result> future) {
    while (!IsStopping()) {
      if (future.WaitFor(kStopCheckInterval)) return future.Get();
    }
    return absl::CancelledError("the mount is ending");
  }

  bool IsStopping();
  // Returns true if tasks are waiting for threads.
  bool HasBacklog();

  // Waits for the running and queued tasks.
  void Stop();

 private:
  static constexpr Duration kStopCheckInterval = 100ms;

  // If the system refuses the thread, the supervisor tries again.
  void TryStartWorker() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunWorker();
  void RunSupervisor();

  Mutex mutex_;
  std::condition_variable stop_request_;
  std::condition_variable backlog_change_;
  std::condition_variable completion_;
  std::deque<absl::AnyInvocable<void()>> queue_ ABSL_GUARDED_BY(mutex_);
  uint64_t dequeued_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t worker_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The workers that have not taken their first task.
  size_t starting_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::atomic<size_t> long_task_count_ = 0;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::jthread supervisor_{&BackgroundTasks::RunSupervisor, this};
};

}  // namespace rackfs
