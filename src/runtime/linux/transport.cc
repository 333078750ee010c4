#include "runtime/linux/transport.h"

#include <sys/socket.h>

#include <cerrno>

namespace rackfs {

absl::StatusOr<size_t> PlaintextTransport::ReceiveBytes(std::span<char> destination) {
  const ssize_t result = recv(descriptor_->GetValue(), destination.data(), destination.size(), 0);
  if (result > 0) return result;
  if (result == 0) return absl::UnavailableError("the peer closed the connection");
  if (errno == EAGAIN) return 0;
  return MakeSocketError("read from");
}

absl::StatusOr<bool> PlaintextTransport::SendBytes(BufferCursor& cursor) {
  while (cursor.GetRemainingBytes() > 0) {
    BufferCursor::IoVectors vectors = cursor.GetIoVectors();
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t result = sendmsg(descriptor_->GetValue(), &message, MSG_NOSIGNAL);
    if (result < 0 && errno == EAGAIN) return false;
    if (result < 0) return MakeSocketError("write to");
    cursor.ConsumeBytes(result);
  }
  return true;
}

}  // namespace rackfs
