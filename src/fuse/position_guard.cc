#include "fuse/position_guard.h"

#include <fcntl.h>
#include <poll.h>

#include <utility>

#include <absl/strings/str_format.h>

#include "fuse/caller_inspection.h"

namespace rackfs {

void PositionGuard::RecordPoll(uint32_t events) {
  // poll(), select() and epoll add other events.
  if (events == POLLIN || events == POLLOUT) is_polled_by_io_uring_ = true;
}

absl::Status PositionGuard::CheckTransfer(pid_t thread_id, int open_flags, uint64_t offset) {
  const BlockingLock lock(mutex_);
  if (std::exchange(thread_id_, thread_id) != thread_id) {
    is_io_worker_ = IsIoWorker(thread_id);
    descriptors_.clear();
  }
  const bool is_repetition = unadvanced_position_ == offset;
  const bool uses_io_uring = is_io_worker_ || is_polled_by_io_uring_;
  // io_uring does not poll a descriptor that has O_NONBLOCK.
  if (!is_repetition && !uses_io_uring && (open_flags & O_NONBLOCK) == 0) return absl::OkStatus();
  if (!MayBePosition(thread_id, offset)) {
    if (is_repetition) unadvanced_position_.reset();
    return absl::OkStatus();
  }
  const TransferCall call =
      is_io_worker_ ? TransferCall::kAsynchronous : GetTransferCall(thread_id, file_id_);
  if (call == TransferCall::kAtOffset) return absl::OkStatus();
  if (is_repetition) {
    return absl::InvalidArgumentError(
        absl::StrFormat("io_uring has not advanced the file position: offset=%d", offset));
  }
  if (call == TransferCall::kAsynchronous || (call == TransferCall::kUnknown && uses_io_uring)) {
    unadvanced_position_ = offset;
  } else {
    unadvanced_position_.reset();
  }
  return absl::OkStatus();
}

bool PositionGuard::MayBePosition(pid_t thread_id, uint64_t offset) {
  for (const bool is_cached : {true, false}) {
    if (!is_cached) descriptors_ = ListDescriptors(thread_id, file_id_);
    bool has_descriptor = false;
    for (const int descriptor : descriptors_) {
      const std::optional<uint64_t> position = GetFilePosition(thread_id, descriptor, file_id_);
      if (position == offset) return true;
      has_descriptor |= position.has_value();
    }
    if (has_descriptor) return false;
  }
  return true;
}

}  // namespace rackfs
