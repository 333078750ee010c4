#pragma once

#include <fuse_lowlevel.h>

#include <condition_variable>
#include <functional>
#include <list>

#include "common/clock.h"
#include "common/mutex.h"
#include "fuse/advisory_locks.h"

namespace rackfs {

// The blocking lock requests of one file. One thread, the poller, sends their attempts one at a
// time. They therefore occupy no other thread, and delay a release by at most one attempt.
//
// Thread ownership: thread-safe. Lifetime: `locks` must outlive it.
class LockWaiters {
 public:
  // Tries to set the lock, and returns true if it has replied to the request. The argument is the
  // time at which the attempt became due.
  using Attempt = std::function<bool(TimePoint)>;

  explicit LockWaiters(AdvisoryLocks& locks) : locks_(locks) {}

  // Returns true if the caller has become the poller. Does not block.
  bool AddWaiter(fuse_req_t request, const FileLock& lock, Attempt attempt);

  // Runs the earliest attempt if it is due, and otherwise waits for at most kMaxRetryDelay. The
  // poller must repeat this call until it returns false, which means that no waiter is left.
  bool PollOnce();

 private:
  // The delay between attempts doubles between these bounds.
  static constexpr Duration kMinRetryDelay = 2ms;
  static constexpr Duration kMaxRetryDelay = 500ms;

  struct Waiter {
    fuse_req_t request = nullptr;
    FileLock lock;
    Attempt attempt;
    TimePoint arrival_time;
    TimePoint due_time;
    Duration retry_delay = kMinRetryDelay;
    bool has_conflict = false;
  };

  // Schedules the next attempt of `refused`, and of the waiters that the masters would have refused
  // too at `attempt_time`.
  void RecordRefusal(Waiter& refused, TimePoint attempt_time) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Replies with EINTR. A signal does not end a request before that has met a conflict.
  void FailInterruptedWaiters() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  AdvisoryLocks& locks_;
  // Never held during an attempt.
  Mutex mutex_;
  std::condition_variable arrival_;
  // In the order of arrival. Only the poller changes or erases an entry.
  std::list<Waiter> waiters_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
