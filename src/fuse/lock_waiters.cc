#include "fuse/lock_waiters.h"

#include <algorithm>
#include <cerrno>
#include <iterator>
#include <utility>
#include <vector>

namespace rackfs {
namespace {

bool HasSameModeAndRange(const FileLock& first, const FileLock& second) {
  return first.mode == second.mode && first.is_flock == second.is_flock &&
         first.first_byte == second.first_byte && first.last_byte == second.last_byte;
}

}  // namespace

bool LockWaiters::AddWaiter(fuse_req_t request, const FileLock& lock, Attempt attempt) {
  const MutexLock mutex_lock(mutex_);
  const TimePoint now = TimePoint::clock::now();
  waiters_.push_back({request, lock, std::move(attempt), now, now});
  arrival_.notify_one();
  return waiters_.size() == 1;
}

bool LockWaiters::PollOnce() {
  MutexLock mutex_lock(mutex_);
  const auto waiter = std::ranges::min_element(waiters_, {}, &Waiter::due_time);
  const TimePoint now = TimePoint::clock::now();
  if (waiter->due_time > now) {
    arrival_.wait_for(mutex_lock, waiter->due_time - now);
  } else {
    mutex_lock.unlock();
    const bool has_replied = waiter->attempt(waiter->due_time);
    mutex_lock.lock();
    if (has_replied) {
      waiters_.erase(waiter);
    } else {
      RecordRefusal(*waiter, now);
    }
  }
  FailInterruptedWaiters();
  return !waiters_.empty();
}

void LockWaiters::RecordRefusal(Waiter& refused, TimePoint attempt_time) {
  // Otherwise the refusals of several owners with locks would postpone the other waiters forever.
  const bool is_shared = !locks_.HasOwnerReference(refused.lock);
  std::vector<Waiter*> group;
  for (Waiter& waiter : waiters_) {
    // An owner with locks needs its own attempt, because the conflicting lock can be one of them.
    if (&waiter == &refused || (is_shared && waiter.arrival_time <= attempt_time &&
                                HasSameModeAndRange(waiter.lock, refused.lock) &&
                                !locks_.HasOwnerReference(waiter.lock))) {
      group.push_back(&waiter);
    }
  }
  // A group detects a release as early as its members would with separate attempts.
  const Duration delay = refused.retry_delay;
  const TimePoint due_time =
      TimePoint::clock::now() + std::max<Duration>(delay / std::ssize(group), kMinRetryDelay);
  for (Waiter* waiter : group) {
    waiter->due_time = due_time;
    waiter->retry_delay = std::min(2 * delay, kMaxRetryDelay);
    waiter->has_conflict = true;
  }
}

void LockWaiters::FailInterruptedWaiters() {
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    if (waiter->has_conflict && fuse_req_interrupted(waiter->request) != 0) {
      fuse_reply_err(waiter->request, EINTR);
      waiter = waiters_.erase(waiter);
    } else {
      ++waiter;
    }
  }
}

}  // namespace rackfs
