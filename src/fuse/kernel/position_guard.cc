#include "fuse/kernel/position_guard.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/utsname.h>

#include <cstring>
#include <utility>

#include <absl/strings/str_format.h>

#include "common/status.h"

namespace rackfs {
namespace {

// Up to Linux 6.12, only a descriptor with O_DIRECT uses fuse_direct_IO().
bool AdvancesPosition(int open_flags) {
  utsname system = {};
  return (open_flags & O_DIRECT) == 0 && uname(&system) == 0 &&
         strverscmp(system.release, "6.13") < 0;
}

}  // namespace

void PositionGuard::RecordPoll(uint32_t events) {
  // poll(), select() and epoll add other events.
  if (events == POLLIN || events == POLLOUT) is_polled_by_io_uring_ = true;
}

absl::Status PositionGuard::CheckTransfer(pid_t thread_id, int open_flags,
                                          std::optional<uint64_t> offset) {
  const BlockingLock lock(mutex_);
  if (std::exchange(thread_id_, thread_id) != thread_id) {
    is_io_worker_ = IsIoWorker(thread_id);
    descriptors_.clear();
  }
  const bool is_repetition = offset && unadvanced_position_ == offset;
  const bool uses_io_uring = is_io_worker_ || is_polled_by_io_uring_;
  // io_uring does not poll a descriptor that has O_NONBLOCK.
  if (!is_repetition && !uses_io_uring && (open_flags & O_NONBLOCK) == 0) return absl::OkStatus();
  if (!offset) return CheckRings(thread_id, open_flags);
  PositionInspection inspection = InspectPosition(thread_id, file_, *offset, descriptors_);
  descriptors_ = std::move(inspection.descriptors);
  if (!inspection.call) {
    if (is_repetition) unadvanced_position_.reset();
    return absl::OkStatus();
  }
  const TransferCall call = *inspection.call;
  if (call == TransferCall::kAtOffset) return absl::OkStatus();
  if (is_repetition) {
    return absl::InvalidArgumentError(
        absl::StrFormat("io_uring has not advanced the file position: offset=%d", *offset));
  }
  if (call == TransferCall::kAsynchronous || (call == TransferCall::kUnknown && uses_io_uring)) {
    RETURN_IF_ERROR(CheckRings(thread_id, open_flags));
    unadvanced_position_ = offset;
  } else {
    unadvanced_position_.reset();
  }
  return absl::OkStatus();
}

absl::Status PositionGuard::CheckRings(pid_t thread_id, int open_flags) const {
  if (AdvancesPosition(open_flags) || !HasIoUringTransferAtPosition(thread_id, file_)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError("io_uring would not advance the file position: offset=-1");
}

bool PositionGuard::MayBeAsynchronous(int open_flags) {
  const BlockingLock lock(mutex_);
  return is_io_worker_ || is_polled_by_io_uring_ || (open_flags & (O_DIRECT | O_NONBLOCK)) != 0;
}

}  // namespace rackfs
