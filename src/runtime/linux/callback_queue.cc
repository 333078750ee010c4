#include "runtime/linux/callback_queue.h"

#include <sys/eventfd.h>

#include <cerrno>
#include <system_error>

#include "common/check.h"

namespace rackfs {

CallbackQueue::CallbackQueue() : event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  if (!event_.IsValid()) throw std::system_error(errno, std::generic_category(), "eventfd");
}

void CallbackQueue::Post(absl::AnyInvocable<void()> callback) {
  // The callback can destroy the runtime before this call returns.
  std::shared_ptr<CallbackQueue> self;
  {
    const MutexLock lock(mutex_);
    if (is_closed_) return;
    callbacks_.push_back(std::move(callback));
    if (callbacks_.size() > 1) return;
    has_callbacks_ = true;
    if (!is_sleeping_) return;
    self = shared_from_this();
  }
  RACKFS_CHECK(eventfd_write(event_.GetValue(), 1) == 0);
}

void CallbackQueue::RunCallbacks() {
  if (!has_callbacks_) return;
  {
    const MutexLock lock(mutex_);
    running_callbacks_.swap(callbacks_);
    has_callbacks_ = false;
  }
  for (absl::AnyInvocable<void()>& callback : running_callbacks_) {
    std::exchange(callback, nullptr)();
  }
  running_callbacks_.clear();
}

bool CallbackQueue::BeginSleep() {
  is_sleeping_ = true;
  return !has_callbacks_;
}

void CallbackQueue::Close() {
  // Declared before the lock, because the destructor of a callback may call Post().
  Callbacks callbacks;
  const MutexLock lock(mutex_);
  is_closed_ = true;
  callbacks.swap(callbacks_);
}

}  // namespace rackfs
