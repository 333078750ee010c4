#include "runtime/linux/reactor.h"

#include <sys/timerfd.h>

#include <array>
#include <cerrno>
#include <system_error>

#include "common/check.h"

namespace rackfs {
namespace {

constexpr size_t kMaxEventsPerWait = 256;

}  // namespace

Reactor::Reactor(CallbackQueue& callback_queue)
    : callback_queue_(callback_queue),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)) {
  if (!epoll_.IsValid() || !timer_.IsValid() ||
      !ControlEpoll(EPOLL_CTL_ADD, timer_.GetValue(), EPOLLIN, nullptr) ||
      !ControlEpoll(EPOLL_CTL_ADD, callback_queue.GetEventHandle(), EPOLLIN, nullptr)) {
    throw std::system_error(errno, std::generic_category(), "epoll");
  }
}

absl::Status Reactor::AddDescriptor(int handle, Observer& observer) {
  if (ControlEpoll(EPOLL_CTL_ADD, handle, kInputEvents, &observer)) return absl::OkStatus();
  return MakeSocketError("register");
}

void Reactor::SetEvents(int handle, uint32_t events, Observer& observer) {
  RACKFS_CHECK(ControlEpoll(EPOLL_CTL_MOD, handle, events, &observer));
}

void Reactor::RemoveDescriptor(int handle) {
  RACKFS_CHECK(ControlEpoll(EPOLL_CTL_DEL, handle, 0, nullptr));
}

void Reactor::WaitForEvents(TimePoint deadline) {
  if (deadline == TimePoint::min() || callback_queue_.HasCallbacks() ||
      deadline <= std::chrono::steady_clock::now()) {
    DispatchEvents(/*timeout_ms=*/0);
    return;
  }
  polling_.WaitForWork(
      deadline,
      [this] { return DispatchEvents(/*timeout_ms=*/0) || callback_queue_.HasCallbacks(); },
      [&] { SleepUntil(deadline); });
}

bool Reactor::ControlEpoll(int operation, int handle, uint32_t events, Observer* observer) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = observer}};
  return epoll_ctl(epoll_.GetValue(), operation, handle, &event) == 0;
}

bool Reactor::DispatchEvents(int timeout_ms) {
  std::array<epoll_event, kMaxEventsPerWait> events;
  const int event_count = epoll_wait(epoll_.GetValue(), events.data(), events.size(), timeout_ms);
  RACKFS_CHECK(event_count >= 0 || errno == EINTR);
  bool has_socket_events = false;
  for (int index = 0; index < event_count; ++index) {
    if (auto* observer = static_cast<Observer*>(events[index].data.ptr)) {
      observer->HandleEvents(events[index].events);
      has_socket_events = true;
    }
  }
  return has_socket_events;
}

void Reactor::SleepUntil(TimePoint deadline) {
  // An earlier expiry only ends the sleep early, and keeping it saves a system call. The timeout of
  // epoll_wait() would instead program a kernel timer for each sleep.
  if (deadline < timer_expiry_ || timer_expiry_ <= std::chrono::steady_clock::now()) {
    timer_expiry_ = deadline;
    const Duration expiry = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {expiry / 1s, (expiry % 1s).count()}};
    RACKFS_CHECK(timerfd_settime(timer_.GetValue(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  }
  DispatchEvents(callback_queue_.BeginSleep() ? -1 : 0);
  callback_queue_.EndSleep();
}

}  // namespace rackfs
