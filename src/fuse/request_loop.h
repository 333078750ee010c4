#pragma once

#include <fuse_lowlevel.h>

#include <absl/status/status.h>

#include "common/mutex.h"
#include "rackfs/future.h"

// One thread at a time, the receiver, reads FUSE requests and runs their operations. It polls while
// requests are frequent, so that the kernel has no thread to wake. An operation must not block the
// receiver: it first passes the role to another thread, through one of the functions below. See
// journal/mount-request-path.md.

namespace rackfs {

// Serves `session` until it is unmounted or fuse_session_exit() is called from a signal handler.
absl::Status ServeRequests(fuse_session* session);

// Lets another thread receive requests. Has no effect unless the calling thread is the receiver.
void ReleaseReceiverRole();

template <typename Result>
Result WaitForResult(Future<Result> future) {
  ReleaseReceiverRole();
  return future.Get();
}

// Locks a mutex whose holder may block.
class ABSL_SCOPED_LOCKABLE BlockingLock {
 public:
  explicit BlockingLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex)
      : lock_(mutex, std::try_to_lock) {
    if (lock_.owns_lock()) return;
    ReleaseReceiverRole();
    lock_.lock();
  }
  ~BlockingLock() ABSL_UNLOCK_FUNCTION() = default;

 private:
  std::unique_lock<std::mutex> lock_;
};

}  // namespace rackfs
