#include "runtime/linux/socket.h"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "common/status.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Pending Asio handlers share this state, because they can outlive the socket and its coroutines.
struct Socket::Watcher {
  using Registration =
      boost::asio::posix::basic_stream_descriptor<boost::asio::io_context::executor_type>;

  explicit Watcher(const EventLoop& loop)
      : registration(loop.io_context), readable(loop.runtime), writable(loop.runtime) {}

  ConditionVariable& GetCondition(IoDirection direction) {
    return direction == IoDirection::kRead ? readable : writable;
  }

  Registration registration;
  ConditionVariable readable;
  ConditionVariable writable;
};

absl::StatusOr<std::shared_ptr<Socket>> Socket::Open(const EventLoop& loop, int family, int type) {
  FileDescriptor descriptor(socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsValid()) return MakeSocketError("create");
  return Adopt(loop, std::move(descriptor));
}

absl::StatusOr<std::shared_ptr<Socket>> Socket::Adopt(const EventLoop& loop,
                                                      FileDescriptor descriptor) {
  auto watcher = std::make_shared<Watcher>(loop);
  boost::system::error_code error;
  if (watcher->registration.assign(descriptor.GetValue(), error)) {
    return MakeSystemError(absl::StatusCode::kUnavailable, error.value(), "register", "socket");
  }
  return std::make_shared<Socket>(std::make_shared<FileDescriptor>(std::move(descriptor)),
                                  std::move(watcher));
}

Socket::Socket(SharedDescriptor descriptor, std::shared_ptr<Watcher> watcher)
    : descriptor_(std::move(descriptor)), watcher_(std::move(watcher)) {}

void Socket::SetOption(int level, int name, int value) const {
  setsockopt(GetHandle(), level, name, &value, sizeof(value));
}

void Socket::SetTrafficClass(TrafficClass traffic_class) const {
  const int type_of_service = traffic_class == TrafficClass::kAssured ? IPTOS_DSCP_AF11 : 0;
  SetOption(IPPROTO_IP, IP_TOS, type_of_service);
  SetOption(IPPROTO_IPV6, IPV6_TCLASS, type_of_service);
  // AF11 has selected the band of pfifo_fast that waits for all other traffic.
  SetOption(SOL_SOCKET, SO_PRIORITY, 0);
}

Task<absl::Status> Socket::WaitUntilReady(IoDirection direction, TimePoint deadline) {
  CO_RETURN_IF_ERROR(CheckOpen());
  watcher_->registration.async_wait(
      direction == IoDirection::kRead ? Watcher::Registration::wait_read
                                      : Watcher::Registration::wait_write,
      [watcher = watcher_, direction](boost::system::error_code /*error*/) {
        watcher->GetCondition(direction).NotifyOne();
      });
  if (!co_await watcher_->GetCondition(direction).Wait(deadline)) {
    co_return absl::DeadlineExceededError("connection attempt timed out");
  }
  co_return CheckOpen();
}

absl::Status Socket::CheckOpen() const {
  return descriptor_ ? absl::OkStatus() : absl::UnavailableError("the socket is closed");
}

void Socket::Close() {
  if (!descriptor_) return;
  // Cancels the waits without closing the descriptor.
  watcher_->registration.release();
  descriptor_.reset();
}

}  // namespace rackfs
