#include "runtime/linux/socket.h"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "common/status.h"
#include "runtime/linux/resolver.h"

namespace rackfs {

absl::StatusOr<std::shared_ptr<Socket>> Socket::Open(const EventLoop& loop, int family, int type) {
  FileDescriptor descriptor(socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsValid()) return MakeSocketError("create");
  return Adopt(loop, std::move(descriptor));
}

absl::StatusOr<std::shared_ptr<Socket>> Socket::Adopt(const EventLoop& loop,
                                                      FileDescriptor descriptor) {
  auto socket = std::make_shared<Socket>(loop, std::move(descriptor));
  if (absl::Status status = loop.reactor.AddDescriptor(socket->GetHandle(), *socket);
      !status.ok()) {
    socket->descriptor_.reset();
    return status;
  }
  return socket;
}

Socket::Socket(const EventLoop& loop, FileDescriptor descriptor)
    : reactor_(loop.reactor),
      descriptor_(std::make_shared<FileDescriptor>(std::move(descriptor))),
      input_(loop.runtime),
      output_(loop.runtime) {}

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

void Socket::DisablePacingIfLocal() const {
  Endpoint local;
  Endpoint peer;
  auto local_bytes = static_cast<socklen_t>(local.capacity());
  auto peer_bytes = static_cast<socklen_t>(peer.capacity());
  if (getsockname(GetHandle(), local.data(), &local_bytes) < 0 ||
      getpeername(GetHandle(), peer.data(), &peer_bytes) < 0 ||
      (peer.address() != local.address() && !peer.address().is_loopback())) {
    return;
  }
  // The only algorithm that every kernel has and permits to every user.
  constexpr std::string_view kAlgorithm = "reno";
  setsockopt(GetHandle(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

Task<absl::Status> Socket::WaitUntilReady(IoDirection direction, TimePoint deadline) {
  CO_RETURN_IF_ERROR(CheckOpen());
  if (direction == IoDirection::kWrite && !std::exchange(has_write_events_, true)) {
    reactor_.SetEvents(GetHandle(), Reactor::kInputEvents | EPOLLOUT, *this);
  }
  Readiness& readiness = direction == IoDirection::kRead ? input_ : output_;
  if (!readiness.is_ready && !co_await readiness.change.Wait(deadline)) {
    co_return absl::DeadlineExceededError("connection attempt timed out");
  }
  readiness.is_ready = direction == IoDirection::kRead && has_input_ended_;
  co_return CheckOpen();
}

Task<> Socket::IgnoreInputUntil(TimePoint time) {
  if (!descriptor_) co_return;
  const uint32_t output_events = has_write_events_ ? uint32_t{EPOLLOUT} : 0;
  reactor_.SetEvents(GetHandle(), output_events, *this);
  co_await input_.change.Wait(time);
  if (descriptor_) reactor_.SetEvents(GetHandle(), Reactor::kInputEvents | output_events, *this);
}

absl::Status Socket::CheckOpen() const {
  return descriptor_ ? absl::OkStatus() : absl::UnavailableError("the socket is closed");
}

void Socket::Close() {
  if (!descriptor_) return;
  // Closing would not end the registration while a worker thread shares the descriptor.
  reactor_.RemoveDescriptor(GetHandle());
  descriptor_.reset();
  input_.change.NotifyOne();
  output_.change.NotifyOne();
}

void Socket::HandleEvents(uint32_t events) {
  const bool has_failed = (events & (EPOLLERR | EPOLLHUP)) != 0;
  has_input_ended_ |= (events & (EPOLLRDHUP | EPOLLHUP)) != 0;
  if (has_failed || (events & (EPOLLIN | EPOLLRDHUP)) != 0) {
    input_.is_ready = true;
    input_.change.NotifyOne();
  }
  if (has_failed || (events & EPOLLOUT) != 0) {
    output_.is_ready = true;
    output_.change.NotifyOne();
  }
}

}  // namespace rackfs
