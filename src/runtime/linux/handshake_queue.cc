#include "runtime/linux/handshake_queue.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <optional>
#include <string_view>

#include "common/queue_wait_metric.h"
#include "common/server_identity.h"
#include "common/status.h"

namespace rackfs {
namespace {

// Returns whether the TLS ClientHello claims the identity of a server, or nullopt if no input has
// arrived. A false claim gains only an earlier refusal.
std::optional<bool> PeekIsServer(const Socket& socket) {
  std::array<char, 1024> bytes;
  const ssize_t length = recv(socket.GetHandle(), bytes.data(), bytes.size(), MSG_PEEK);
  if (length < 0 && errno == EAGAIN) return std::nullopt;
  return length > 0 && std::string_view(bytes.data(), length).find(kServerIdentityPrefix) !=
                           std::string_view::npos;
}

}  // namespace

void HandshakeQueue::Releaser::operator()(HandshakeQueue* queue) const {
  if (queue->waiters_.empty() || queue->running_count_ > queue->max_running_count_) {
    --queue->running_count_;
  } else {
    queue->waiters_.back().Wake();
  }
}

Task<absl::StatusOr<HandshakeQueue::Permit>> HandshakeQueue::AcquirePermit(
    std::shared_ptr<Socket> socket, TimePoint deadline) {
  CO_RETURN_IF_ERROR(socket->CheckOpen());
  std::optional<bool> is_server = PeekIsServer(*socket);
  while (!is_server.has_value()) {
    CO_RETURN_IF_ERROR(co_await socket->WaitUntilReady(IoDirection::kRead, deadline));
    is_server = PeekIsServer(*socket);
  }
  static const QueueWaitMetric wait_metric("tls_handshake");
  const TimePoint start_time = runtime_.GetTime();
  bool is_admitted = *is_server || running_count_ < max_running_count_;
  if (is_admitted) {
    ++running_count_;
  } else {
    is_admitted = co_await Waiter(runtime_, deadline, &waiters_);
  }
  wait_metric.RecordWait(runtime_.GetTime() - start_time);
  if (!is_admitted) co_return absl::DeadlineExceededError("the handshake timed out in the queue");
  Permit permit(this);
  CO_RETURN_IF_ERROR(socket->CheckOpen());
  if (socket->HasInputEnded())
    co_return absl::UnavailableError("the peer has closed the connection");
  co_return permit;
}

}  // namespace rackfs
