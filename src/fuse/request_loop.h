#pragma once

#include <fuse_lowlevel.h>

#include <condition_variable>
#include <cstdint>
#include <functional>

#include <absl/status/status.h>

#include "common/clock.h"
#include "common/constants.h"
#include "common/mutex.h"
#include "rackfs/buffer.h"
#include "rackfs/future.h"

// One thread at a time, the receiver, reads FUSE requests and runs their operations. It polls while
// requests are frequent, so that the kernel has no thread to wake. An operation must not block the
// receiver: it first passes the role to another thread, through one of the functions below. See
// journal/mount-request-path.md.

namespace rackfs {

// The session must negotiate this limit for the payload of a write.
inline constexpr size_t kMaxWriteBytes = kMiB;

// Requests are deferred while all threads of their queue are blocked or `has_capacity` is false.
// Each of the two queues keeps its order.
struct RequestAdmission {
  std::function<bool()> has_capacity;
  // Selects the queue by node id, so that writes that wait do not delay the use of other files.
  std::function<bool(uint64_t)> has_writer;
  // Selects the senders whose requests are never deferred. Their operations must not block.
  std::function<bool(pid_t)> is_exempt;
  // A request fails with EIO once it has been deferred for `timeout`, unless `get_failure_time`
  // shows that the operations before it are succeeding.
  Duration timeout;
  std::function<TimePoint()> get_failure_time;
  // While this is true, a deferred request that may fail does not start. Must not block.
  std::function<bool()> may_have_outage;
  // Called with the handle of a write that fails without its operation. Must not block.
  std::function<void(uint64_t)> on_failed_write;
  // The same with the node and the sender of a change of attributes.
  std::function<void(uint64_t, pid_t)> on_failed_attribute_change;
};

// Serves `session` until it is unmounted or fuse_session_exit() is called from a signal handler.
absl::Status ServeRequests(fuse_session* session, RequestAdmission admission);

// Returns the id that the kernel has given to the request whose operation this thread runs.
uint64_t GetRequestId();

// Returns the bytes of the write whose operation this thread runs. The loop receives them
// separately, which saves a copy, so the pointer that libfuse passes to the operation is invalid.
Buffer TakeWritePayload();

// Lets another thread receive requests. Has no effect unless the calling thread is the receiver.
void ReleaseReceiverRole();

template <typename Result>
Result WaitForResult(Future<Result> future) {
  ReleaseReceiverRole();
  return future.Get();
}

// A mutex whose holder may block. The kernel sends the parts of an asynchronous read or write
// without waiting for replies, so waiters acquire it in the order of their requests.
class ABSL_LOCKABLE FifoMutex {
 public:
  // If it must wait, releases the receiver role after it has joined the queue.
  void Lock() ABSL_EXCLUSIVE_LOCK_FUNCTION();
  bool TryLock() ABSL_EXCLUSIVE_TRYLOCK_FUNCTION(true);
  void Unlock() ABSL_UNLOCK_FUNCTION();

 private:
  Mutex mutex_;
  std::condition_variable holder_change_;
  uint64_t next_ticket_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t holder_ticket_ ABSL_GUARDED_BY(mutex_) = 0;
};

class ABSL_SCOPED_LOCKABLE BlockingLock {
 public:
  explicit BlockingLock(FifoMutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) {
    mutex_.Lock();
  }
  BlockingLock(const BlockingLock&) = delete;
  BlockingLock& operator=(const BlockingLock&) = delete;
  ~BlockingLock() ABSL_UNLOCK_FUNCTION() { mutex_.Unlock(); }

 private:
  FifoMutex& mutex_;
};

}  // namespace rackfs
