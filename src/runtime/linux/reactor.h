#pragma once

#include <sys/epoll.h>

#include <cstdint>

#include <absl/status/status.h>

#include "runtime/linux/adaptive_polling.h"
#include "runtime/linux/callback_queue.h"
#include "runtime/linux/system_call.h"

namespace rackfs {

// Waits for sockets, posted callbacks and a deadline with edge-triggered epoll.
//
// Thread ownership: belongs to its loop. Lifetime: `callback_queue` must outlive it.
class Reactor {
 public:
  class Observer {
   public:
    // Receives a mask of epoll events. Must not destroy an observer.
    virtual void HandleEvents(uint32_t events) = 0;

   protected:
    ~Observer() = default;
  };

  static constexpr uint32_t kInputEvents = EPOLLIN | EPOLLRDHUP;

  explicit Reactor(CallbackQueue& callback_queue);

  // Reports the input, errors and hangups of `handle` to `observer` until RemoveDescriptor().
  absl::Status AddDescriptor(int handle, Observer& observer);
  // Replaces the mask of the reported epoll events, which is kInputEvents at first.
  void SetEvents(int handle, uint32_t events, Observer& observer);
  void RemoveDescriptor(int handle);

  // Reports the pending events, after waiting until there is one, a callback is queued or
  // `deadline` has passed. Can return early.
  void WaitForEvents(TimePoint deadline);

  // The total time for which WaitForEvents() has polled or slept.
  Duration GetIdleTime() const { return polling_.GetTotalWaitTime(); }

  // Makes the loop sleep at once when it is idle, until `time`.
  void SuspendPolling(TimePoint time) { polling_.SuspendUntil(time); }

 private:
  bool ControlEpoll(int operation, int handle, uint32_t events, Observer* observer);
  // `timeout_ms` is that of epoll_wait(2). Returns whether an observer received events.
  bool DispatchEvents(int timeout_ms);
  void SleepUntil(TimePoint deadline);

  CallbackQueue& callback_queue_;
  FileDescriptor epoll_;
  FileDescriptor timer_;
  TimePoint timer_expiry_ = TimePoint::min();
  AdaptivePolling polling_;
};

}  // namespace rackfs
