#include "http/connection.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <vector>

#include <boost/asio/ip/tcp.hpp>
#include <openssl/err.h>

#include "common/check.h"
#include "common/constants.h"
#include "common/status.h"
#include "runtime/linux/resolver.h"

namespace rackfs::http {
namespace {

using std::chrono::steady_clock;

constexpr Duration kLingerTimeout = 5s;
constexpr Duration kProgressInterval = 1s;

// Returns the bytes that the peer has not acknowledged.
int64_t GetQueuedOutputBytes(int socket) {
  int byte_count = 0;
  return ioctl(socket, SIOCOUTQ, &byte_count) == 0 ? byte_count : 0;
}

bool HasLocalPeer(int socket) {
  boost::asio::ip::tcp::endpoint local;
  boost::asio::ip::tcp::endpoint peer;
  socklen_t local_size = local.capacity();
  socklen_t peer_size = peer.capacity();
  return getsockname(socket, local.data(), &local_size) == 0 &&
         getpeername(socket, peer.data(), &peer_size) == 0 &&
         (GetUnmappedAddress(peer).is_loopback() || peer.address() == local.address());
}

}  // namespace

Connection::Connection(FileDescriptor socket, const TlsOptions& tls, Duration timeout,
                       EventLoops& loops)
    : socket_(std::move(socket)),
      tls_(tls.context != nullptr ? SSL_new(tls.context) : nullptr, SSL_free),
      key_update_interval_bytes_(tls.key_update_interval_bytes),
      is_confidential_(tls.context != nullptr || HasLocalPeer(socket_.GetValue())),
      executor_(std::make_shared<ConnectionExecutor>(loops, socket_.GetValue())),
      timeout_(timeout),
      wait_budget_(timeout) {
  if (tls.context == nullptr) return;
  RACKFS_CHECK(tls_ != nullptr && SSL_set_fd(tls_.get(), socket_.GetValue()) == 1);
  SSL_set_mode(tls_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_set_read_ahead(tls_.get(), 1);
  SSL_set_accept_state(tls_.get());
}

void Connection::RecordProgress(int64_t byte_count) {
  wait_budget_ =
      std::min(timeout_, wait_budget_ + byte_count * (Duration(1s) / kMinBytesPerSecond));
}

absl::Status Connection::WaitForEvents(int events) {
  pollfd request{.fd = socket_.GetValue(), .events = static_cast<int16_t>(events)};
  // A socket becomes writable only after a large part of its buffer, of several MiB, has drained.
  // The bytes that the peer acknowledges meanwhile are progress too.
  const bool is_writing = events == POLLOUT;
  int result = 0;
  while (result == 0 && wait_budget_ > 0s) {
    const int64_t queued_bytes = is_writing ? GetQueuedOutputBytes(request.fd) : 0;
    const Duration interval = is_writing ? std::min(wait_budget_, kProgressInterval) : wait_budget_;
    const TimePoint start_time = steady_clock::now();
    result = poll(&request, 1, std::clamp<int64_t>(ToMilliseconds(interval), 1, INT32_MAX));
    wait_budget_ -= steady_clock::now() - start_time;
    if (is_writing && result == 0) RecordProgress(queued_bytes - GetQueuedOutputBytes(request.fd));
  }
  if (wait_budget_ > 0s) return absl::OkStatus();
  return absl::DeadlineExceededError("the HTTP peer is idle or too slow");
}

absl::StatusOr<size_t> Connection::TransferBytes(int events, absl::FunctionRef<ssize_t()> call) {
  for (;;) {
    if (tls_) ERR_clear_error();
    const ssize_t result = call();
    if (result > 0) {
      RecordProgress(result);
      return result;
    }
    bool would_block = result < 0 && (errno == EAGAIN || errno == EINTR);
    if (tls_) {
      const int error = SSL_get_error(tls_.get(), result);
      would_block = error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE;
      events = error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
    }
    if (!would_block) return absl::AbortedError("the HTTP connection is closed");
    if (!executor_->MayBlock()) return absl::Status(absl::StatusCode::kUnavailable, {});
    RETURN_IF_ERROR(WaitForEvents(events));
  }
}

absl::StatusOr<size_t> Connection::ReadSome(std::span<char> output) {
  return TransferBytes(POLLIN, [&]() -> ssize_t {
    if (tls_) return SSL_read(tls_.get(), output.data(), std::min(output.size(), kGiB));
    return read(socket_.GetValue(), output.data(), output.size());
  });
}

absl::StatusOr<size_t> Connection::WriteSome(std::string_view first, std::string_view second) {
  return TransferBytes(POLLOUT, [&]() -> ssize_t {
    if (tls_) return WriteEncrypted(first.empty() ? second : first);
    const std::array<iovec, 2> parts = {{{const_cast<char*>(first.data()), first.size()},
                                         {const_cast<char*>(second.data()), second.size()}}};
    return writev(socket_.GetValue(), parts.data(), parts.size());
  });
}

int Connection::WriteEncrypted(std::string_view bytes) {
  const int result = SSL_write(tls_.get(), bytes.data(), std::min(bytes.size(), kGiB));
  // OpenSSL refuses a key update while a write waits to be repeated.
  if (result <= 0 || SSL_version(tls_.get()) < TLS1_3_VERSION) return result;
  bytes_since_key_update_ += result;
  if (bytes_since_key_update_ >= key_update_interval_bytes_ &&
      SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    bytes_since_key_update_ = 0;
  }
  return result;
}

absl::Status Connection::WriteAll(std::string_view first, std::string_view second) {
  if (!unsent_output_.empty()) {
    return WriteAll(std::exchange(unsent_output_, {}).append(first), second);
  }
  while (!first.empty() || !second.empty()) {
    const absl::StatusOr<size_t> result = WriteSome(first, second);
    if (absl::IsUnavailable(result.status())) {
      unsent_output_.append(first).append(second);
      break;
    }
    ASSIGN_OR_RETURN(const size_t byte_count, result);
    const size_t first_count = std::min(byte_count, first.size());
    first.remove_prefix(first_count);
    second.remove_prefix(byte_count - first_count);
  }
  return absl::OkStatus();
}

Task<absl::Status> Connection::FlushOutput() {
  if (!unsent_output_.empty()) co_await executor_->AllowBlocking();
  co_return WriteAll({});
}

bool Connection::HasPeerClosed() const {
  pollfd request{.fd = socket_.GetValue(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

void Connection::CloseGracefully() {
  if (tls_) SSL_shutdown(tls_.get());
  shutdown(socket_.GetValue(), SHUT_WR);
  const TimePoint deadline = steady_clock::now() + std::min(timeout_, kLingerTimeout);
  std::vector<char> discarded_bytes(64 * kKiB);
  do {
    wait_budget_ = deadline - steady_clock::now();
  } while (WaitForEvents(POLLIN).ok() &&
           read(socket_.GetValue(), discarded_bytes.data(), discarded_bytes.size()) > 0);
}

void Connection::Interrupt() const { shutdown(socket_.GetValue(), SHUT_RDWR); }

}  // namespace rackfs::http
