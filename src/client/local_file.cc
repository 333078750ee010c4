#include "client/local_file.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <cerrno>

#include "common/constants.h"
#include "common/status.h"
#include "runtime/linux/system_call.h"

namespace rackfs {

absl::Status MakeStoppedError() { return absl::CancelledError("the transfer was stopped"); }

absl::Status MakeErrnoError(std::string_view operation, std::string_view path) {
  const int error_number = errno;
  absl::StatusCode code = absl::ErrnoToStatusCode(error_number);
  if (IsRetryable(absl::Status(code, ""))) code = absl::StatusCode::kInternal;
  return MakeSystemError(code, error_number, operation, path);
}

int64_t ToUnixTimeNs(const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

absl::StatusOr<struct stat> LocalFile::GetAttributes() const {
  struct stat attributes = {};
  if (fstat(descriptor_, &attributes) != 0) return MakeErrnoError("stat", name_);
  return attributes;
}

absl::StatusOr<Buffer> LocalFile::ReadBytes(size_t length, std::optional<uint64_t> offset) const {
  const Buffer buffer = Buffer::Allocate(length);
  size_t filled_bytes = 0;
  while (filled_bytes < length) {
    if (!offset) RETURN_IF_ERROR(WaitForEvent(POLLIN));
    char* output = buffer.data() + filled_bytes;
    const ssize_t count =
        offset ? pread(descriptor_, output, length - filled_bytes, *offset + filled_bytes)
               : read(descriptor_, output, length - filled_bytes);
    if (count == 0) break;
    if (count > 0) {
      filled_bytes += count;
    } else if (errno != EINTR && errno != EAGAIN) {
      return MakeErrnoError("read", name_);
    }
  }
  // The memory budget counts the bytes of a slice, not those of its storage.
  if (filled_bytes < length / 2) return Buffer::CopyFrom({buffer.data(), filled_bytes});
  return buffer.Slice(0, filled_bytes);
}

absl::Status LocalFile::WriteBytes(std::string_view bytes, std::optional<uint64_t> offset) const {
  const MutexLock lock(write_mutex_);
  while (!bytes.empty()) {
    if (!offset) RETURN_IF_ERROR(WaitForEvent(POLLOUT));
    const ssize_t count = offset ? pwrite(descriptor_, bytes.data(), bytes.size(), *offset)
                                 : write(descriptor_, bytes.data(), bytes.size());
    if (count >= 0) {
      bytes.remove_prefix(count);
      if (offset) *offset += count;
    } else if (errno != EINTR && errno != EAGAIN) {
      return MakeErrnoError("write", name_);
    }
  }
  return absl::OkStatus();
}

void LocalFile::EnlargePipeBuffer() const {
  // Fails harmlessly for other descriptors, and above the limit of the user.
  fcntl(descriptor_, F_SETPIPE_SZ, static_cast<int>(1 * kMiB));
}

absl::Status LocalFile::WaitForEvent(short event) const {
  pollfd request = {.fd = descriptor_, .events = event};
  while (!stop_token_.stop_requested()) {
    const int ready_count = poll(&request, 1, kStopCheckInterval.count());
    if (ready_count > 0) return absl::OkStatus();
    if (ready_count < 0 && errno != EINTR) return MakeErrnoError("poll", name_);
  }
  return MakeStoppedError();
}

}  // namespace rackfs
