#pragma once

#include <condition_variable>
#include <cstddef>

#include <absl/functional/any_invocable.h>
#include <absl/status/status.h>

#include "common/clock.h"
#include "common/mutex.h"
#include "rackfs/future.h"

namespace rackfs {

// Runs tasks that wait for other FUSE requests, each on a thread of its own. On the limited threads
// of the request loop they could prevent those requests from being received.
//
// Thread ownership: thread-safe. Lifetime: call Stop() before the FUSE session ends.
class BackgroundTasks {
 public:
  // Discards `task` once Stop() has been called.
  void StartTask(absl::AnyInvocable<void()> task);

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

  // Waits for the running tasks.
  void Stop();

 private:
  static constexpr Duration kStopCheckInterval = 100ms;

  Mutex mutex_;
  std::condition_variable stop_request_;
  std::condition_variable completion_;
  size_t running_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace rackfs
