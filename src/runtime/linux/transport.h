#pragma once

#include <span>

#include <absl/status/statusor.h>

#include "runtime/linux/buffer_cursor.h"
#include "runtime/linux/socket.h"

namespace rackfs {

// Non-blocking transfers on a connected socket. Every error is Unavailable.
//
// Thread ownership: one ReceiveBytes() and one SendBytes() may run concurrently, on any threads.
class Transport {
 public:
  virtual ~Transport() = default;

  // Returns the number of bytes received, which is below the size of `destination` only if the
  // socket has no more. The end of the stream is an error.
  virtual absl::StatusOr<size_t> ReceiveBytes(std::span<char> destination) = 0;

  // Advances `cursor`. Returns false if the call must be repeated once the socket is writable.
  virtual absl::StatusOr<bool> SendBytes(BufferCursor& cursor) = 0;
};

class PlaintextTransport : public Transport {
 public:
  explicit PlaintextTransport(SharedDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  absl::StatusOr<size_t> ReceiveBytes(std::span<char> destination) override;
  absl::StatusOr<bool> SendBytes(BufferCursor& cursor) override;

 private:
  SharedDescriptor descriptor_;
};

}  // namespace rackfs
