#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include <absl/functional/any_invocable.h>

#include "common/mutex.h"
#include "runtime/linux/system_call.h"

namespace rackfs {

// Passes callbacks to an event loop from threads that can outlive it. Posting makes a system call
// only if the loop sleeps.
//
// Thread ownership: Post() is thread-safe. The other methods belong to the loop.
class CallbackQueue : public std::enable_shared_from_this<CallbackQueue> {
 public:
  CallbackQueue();

  // Destroys `callback` without running it if the queue is closed.
  void Post(absl::AnyInvocable<void()> callback);

  bool HasCallbacks() const { return has_callbacks_; }

  // Runs the callbacks that were posted before this call, in order.
  void RunCallbacks();

  // Until EndSleep(), the next Post() signals GetEventHandle(). Returns false if callbacks are
  // already queued, in which case the loop must not block.
  bool BeginSleep();
  void EndSleep() { is_sleeping_ = false; }

  // An eventfd that is never read, so it must be watched in edge-triggered mode.
  int GetEventHandle() const { return event_.GetValue(); }

  // Destroys the queued callbacks.
  void Close();

 private:
  using Callbacks = std::vector<absl::AnyInvocable<void()>>;

  FileDescriptor event_;
  Mutex mutex_;
  Callbacks callbacks_ ABSL_GUARDED_BY(mutex_);
  bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;
  // Each side sets its flag and then reads the other, so at least one sees both.
  std::atomic<bool> has_callbacks_ = false;
  std::atomic<bool> is_sleeping_ = false;
  // Swapped with `callbacks_`, so that both keep their capacity.
  Callbacks running_callbacks_;
};

}  // namespace rackfs
