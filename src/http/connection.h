#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <openssl/ssl.h>

#include "common/clock.h"
#include "http/connection_executor.h"
#include "runtime/linux/system_call.h"

namespace rackfs::http {

struct TlsOptions {
  // Null for plain TCP.
  SSL_CTX* context = nullptr;
  uint64_t key_update_interval_bytes = 0;
};

// A TCP or TLS connection, whose calls block if its executor allows that. Waiting for the peer
// consumes a time budget of at most `timeout`, and transferred bytes refill it, so a silent peer
// and a peer that is slower than kMinBytesPerSecond both get DeadlineExceeded.
//
// Thread ownership: the coroutine of its executor, whose threads must block SIGPIPE. Interrupt() is
// thread-safe.
class Connection {
 public:
  static constexpr int64_t kMinBytesPerSecond = 1024;

  // `socket` is non-blocking.
  Connection(FileDescriptor socket, const TlsOptions& tls, Duration timeout, EventLoops& loops);

  ConnectionExecutor& GetExecutor() const { return *executor_; }

  // Returns at least one byte, or an error. The end of the stream is Aborted. Returns Unavailable
  // instead of blocking an event loop.
  absl::StatusOr<size_t> ReadSome(std::span<char> output);

  // Writes `first` and then `second`. On an event loop, copies what the socket does not accept.
  absl::Status WriteAll(std::string_view first, std::string_view second = {});

  // Sends the bytes that WriteAll() has copied.
  Task<absl::Status> FlushOutput();

  bool UsesTls() const { return tls_ != nullptr; }
  // True if the connection uses TLS, or if its peer is on this host.
  bool IsConfidential() const { return is_confidential_; }

  // True once the peer has closed or reset the connection, even if input is still unread.
  bool HasPeerClosed() const;

  void ResetTimeout() { wait_budget_ = timeout_; }

  // Ends the output and discards input for a few seconds. Closing with unread input would reset the
  // connection, and the peer could lose the last response. Blocks.
  void CloseGracefully();

  // Makes pending and later calls fail.
  void Interrupt() const;

 private:
  // Repeats a call that has the result convention of read(), or of SSL_read() with TLS, until it
  // transfers bytes. `events` is what a plain socket is polled for.
  absl::StatusOr<size_t> TransferBytes(int events, absl::FunctionRef<ssize_t()> call);
  void RecordProgress(int64_t byte_count);
  absl::Status WaitForEvents(int events);
  absl::StatusOr<size_t> WriteSome(std::string_view first, std::string_view second);
  // Returns the result of SSL_write().
  int WriteEncrypted(std::string_view bytes);

  const FileDescriptor socket_;
  const std::unique_ptr<SSL, decltype(&SSL_free)> tls_;
  const uint64_t key_update_interval_bytes_;
  uint64_t bytes_since_key_update_ = 0;
  const bool is_confidential_;
  const std::shared_ptr<ConnectionExecutor> executor_;
  std::string unsent_output_;
  const Duration timeout_;
  Duration wait_budget_;
};

}  // namespace rackfs::http
