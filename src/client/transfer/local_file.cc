#include "client/transfer/local_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

#include <absl/strings/str_cat.h>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

// As write(2), for a pipe or socket that poll(2) has reported as writable. O_NONBLOCK would also
// affect the other users of the descriptor.
ssize_t WriteWithoutBlocking(int descriptor, std::string_view bytes) {
  const iovec part = {const_cast<char*>(bytes.data()), bytes.size()};
  const ssize_t count = pwritev2(descriptor, &part, 1, /*offset=*/-1, RWF_NOWAIT);
  if (count >= 0 || errno != EOPNOTSUPP) return count;
  int queued_bytes = 0;
  const bool is_empty = ioctl(descriptor, FIONREAD, &queued_bytes) == 0 && queued_bytes == 0;
  const size_t free_bytes = std::max(PIPE_BUF, is_empty ? fcntl(descriptor, F_GETPIPE_SZ) : 0);
  return write(descriptor, bytes.data(), std::min(bytes.size(), free_bytes));
}

}  // namespace

absl::Status MakeStoppedError() { return absl::CancelledError("the transfer was stopped"); }

absl::Status MakeLocalError(std::string_view operation, std::string_view path) {
  const int error_number = errno;
  absl::StatusCode code = absl::ErrnoToStatusCode(error_number);
  if (IsRetryable(absl::Status(code, ""))) code = absl::StatusCode::kInternal;
  return MakeSystemError(code, error_number, operation, path);
}

bool IsAttributeRefusal(int error_number) {
  return error_number == EPERM || error_number == EOPNOTSUPP || error_number == ENOSYS;
}

int64_t ToUnixTimeNs(const timespec& time) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  constexpr int64_t kMaxSeconds = INT64_MAX / kSecondNs - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kSecondNs + time.tv_nsec;
}

timespec FromUnixTimeNs(int64_t time_ns) {
  const auto time = std::chrono::nanoseconds(time_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.count(), (time - seconds).count()};
}

std::array<timespec, 2> MakeLocalTimes(int64_t modification_time_unix_ns) {
  return {timespec{.tv_nsec = UTIME_NOW}, FromUnixTimeNs(modification_time_unix_ns)};
}

LocalFile LocalFile::FromDescriptor(int descriptor, std::stop_token stop_token) {
  return {descriptor, absl::StrCat("descriptor ", descriptor), std::move(stop_token)};
}

absl::StatusOr<struct stat> LocalFile::GetAttributes() const {
  struct stat attributes = {};
  if (fstat(descriptor_, &attributes) != 0) return MakeLocalError("cannot stat", name_);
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
      return MakeLocalError("cannot read", name_);
    }
  }
  // The memory budget counts the bytes of a slice, not those of its storage.
  if (filled_bytes < length / 2) return Buffer::CopyFrom({buffer.data(), filled_bytes});
  return buffer.Slice(0, filled_bytes);
}

absl::Status LocalFile::WriteBytes(std::string_view bytes, std::optional<uint64_t> offset) const {
  bool is_stoppable = false;
  if (!offset && stop_token_.stop_possible()) {
    ASSIGN_OR_RETURN(const struct stat attributes, GetAttributes());
    is_stoppable = S_ISFIFO(attributes.st_mode) || S_ISSOCK(attributes.st_mode);
  }
  while (!bytes.empty()) {
    if (!offset) RETURN_IF_ERROR(WaitForEvent(POLLOUT));
    const ssize_t count = offset         ? pwrite(descriptor_, bytes.data(), bytes.size(), *offset)
                          : is_stoppable ? WriteWithoutBlocking(descriptor_, bytes)
                                         : write(descriptor_, bytes.data(), bytes.size());
    if (count >= 0) {
      bytes.remove_prefix(count);
      if (offset) *offset += count;
    } else if (errno != EINTR && errno != EAGAIN) {
      return MakeLocalError("cannot write to", name_);
    }
  }
  return absl::OkStatus();
}

void LocalFile::EnlargePipeBuffer() const {
  // Fails harmlessly for other descriptors, and above the limit of the user.
  fcntl(descriptor_, F_SETPIPE_SZ, static_cast<int>(1 * kMiB));
}

absl::Status LocalFile::WaitForEvent(short event) const {
  // poll() would ignore it, whereas the read or write fails.
  if (descriptor_ < 0) return absl::OkStatus();
  pollfd request = {.fd = descriptor_, .events = event};
  while (!stop_token_.stop_requested()) {
    const int ready_count = poll(&request, 1, kStopCheckInterval.count());
    if (ready_count > 0) return absl::OkStatus();
    if (ready_count < 0 && errno != EINTR) return MakeLocalError("cannot poll", name_);
  }
  return MakeStoppedError();
}

absl::StatusOr<FileDescriptor> OpenLocalFile(const std::string& path, int flags, mode_t mode) {
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!descriptor.IsValid()) return MakeLocalError("cannot open local file", path);
  return descriptor;
}

absl::StatusOr<FileDescriptor> OpenLocalInput(const std::string& path) {
  if (path == "-") return FileDescriptor(dup(STDIN_FILENO));
  if (std::error_code error; std::filesystem::is_directory(path, error)) {
    return absl::InvalidArgumentError(absl::StrCat("local path ", path, " is a directory"));
  }
  return OpenLocalFile(path, O_RDONLY);
}

absl::Status ReadLocalInput(const std::string& path,
                            const std::function<absl::Status(std::string_view)>& consume_bytes) {
  ASSIGN_OR_RETURN(const FileDescriptor input, OpenLocalInput(path));
  constexpr size_t kPartBytes = 256 * kKiB;
  const LocalFile file(input.GetValue(), path);
  while (true) {
    ASSIGN_OR_RETURN(const Buffer data, file.ReadBytes(kPartBytes, std::nullopt));
    RETURN_IF_ERROR(consume_bytes(data.GetView()));
    if (data.size() < kPartBytes) return absl::OkStatus();
  }
}

absl::Status WriteAllBytes(int descriptor, std::string_view bytes, const std::string& path) {
  return LocalFile(descriptor, path).WriteBytes(bytes, std::nullopt);
}

absl::Status CheckClosingError(int descriptor, const std::string& path) {
  const int duplicate = dup(descriptor);
  if (duplicate < 0 || close(duplicate) == 0) return absl::OkStatus();
  return MakeLocalError("cannot write to", path);
}

absl::Status SyncLocalDirectory(const std::string& path) {
  ASSIGN_OR_RETURN(const FileDescriptor directory, OpenLocalFile(path, O_RDONLY | O_DIRECTORY));
  if (fsync(directory.GetValue()) != 0) return MakeLocalError("cannot sync", path);
  return absl::OkStatus();
}

absl::Status SyncParentDirectory(const std::filesystem::path& path) {
  return SyncLocalDirectory(path.parent_path() / ".");
}

absl::Status ReplaceLocalFile(const std::string& path, std::string_view content, mode_t mode) {
  const std::string temporary_path = absl::StrCat(path, ".", getpid(), ".tmp");
  ASSIGN_OR_RETURN(const FileDescriptor file,
                   OpenLocalFile(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
  absl::Status status = WriteAllBytes(file.GetValue(), content, path);
  if (status.ok() &&
      (fsync(file.GetValue()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0)) {
    status = MakeLocalError("cannot write to", path);
  }
  if (status.ok()) return SyncParentDirectory(path);
  unlink(temporary_path.c_str());
  return status;
}

absl::Status CreateLocalDirectories(const std::filesystem::path& path) {
  std::error_code error;
  if (path.empty() || std::filesystem::is_directory(path, error)) return absl::OkStatus();
  RETURN_IF_ERROR(CreateLocalDirectories(path.parent_path()));
  std::filesystem::create_directory(path, error);
  if (!error) return SyncParentDirectory(path);
  errno = error.value();
  return MakeLocalError("cannot create local directory", path.native());
}

}  // namespace rackfs
