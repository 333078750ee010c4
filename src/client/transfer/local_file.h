#pragma once

#include <sys/stat.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "rackfs/buffer.h"
#include "runtime/linux/system_call.h"

// Blocking operations on the local file system.

namespace rackfs {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kPublicFileMode = 0666;

// Returns errno as an error with the corresponding code, or Internal if that code is retryable.
absl::Status MakeLocalError(std::string_view operation, std::string_view path);

// True if setting a mode or time has failed with `error_number` because another user owns the
// entry, or the file system does not store that attribute. A copy goes on without it.
bool IsAttributeRefusal(int error_number);

// Saturates outside the years 1678 to 2261.
int64_t ToUnixTimeNs(const timespec& time);
timespec FromUnixTimeNs(int64_t time_ns);

// Returns the argument of futimens(2) that sets the modification time. It sets the access time too,
// because libfuse 2 ignores a request with UTIME_OMIT.
std::array<timespec, 2> MakeLocalTimes(int64_t modification_time_unix_ns);

// The delay with which a blocked transfer notices a stop request, and the error that it returns.
inline constexpr std::chrono::milliseconds kStopCheckInterval{100};
absl::Status MakeStoppedError();

// Blocking I/O on a descriptor that it does not own. Without an offset, calls use and advance the
// position of the descriptor, which may then be a pipe.
//
// Thread ownership: calls with an offset may be concurrent.
class LocalFile {
 public:
  // `name` appears in errors. A stop request ends a wait for a pipe with Cancelled.
  LocalFile(int descriptor, std::string name, std::stop_token stop_token = {})
      : descriptor_(descriptor), name_(std::move(name)), stop_token_(std::move(stop_token)) {}

  // For a descriptor without a path, whose number then appears in errors.
  static LocalFile FromDescriptor(int descriptor, std::stop_token stop_token);

  int GetDescriptor() const { return descriptor_; }
  const std::string& GetName() const { return name_; }
  absl::StatusOr<struct stat> GetAttributes() const;

  // Returns fewer than `length` bytes only at the end of the input.
  absl::StatusOr<Buffer> ReadBytes(size_t length, std::optional<uint64_t> offset) const;
  absl::Status WriteBytes(std::string_view bytes, std::optional<uint64_t> offset) const;

  // If the descriptor is a pipe, enlarges its buffer to reduce the number of context switches.
  void EnlargePipeBuffer() const;

  // Waits until poll(2) reports `event`, or returns Cancelled after a stop request.
  absl::Status WaitForEvent(short event) const;

 private:
  int descriptor_;
  std::string name_;
  std::stop_token stop_token_;
};

// Adds O_CLOEXEC to `flags`.
absl::StatusOr<FileDescriptor> OpenLocalFile(const std::string& path, int flags,
                                             mode_t mode = kPublicFileMode);

// Opens a file or pipe for reading. "-" is standard input.
absl::StatusOr<FileDescriptor> OpenLocalInput(const std::string& path);

// Passes the content of OpenLocalInput(`path`) to `consume_bytes` in parts. Its error ends the
// read.
absl::Status ReadLocalInput(const std::string& path,
                            const std::function<absl::Status(std::string_view)>& consume_bytes);

// Writes all of `bytes`. `path` is used only in errors.
absl::Status WriteAllBytes(int descriptor, std::string_view bytes, const std::string& path);

// Returns the write error that a network or FUSE file system reports only when a descriptor is
// closed. `descriptor` stays open.
absl::Status CheckClosingError(int descriptor, const std::string& path);

// Makes the entries of the directory `path` durable.
absl::Status SyncLocalDirectory(const std::string& path);
// Makes the directory entry of `path` durable.
absl::Status SyncParentDirectory(const std::filesystem::path& path);

// Durably and atomically replaces the file `path`.
absl::Status ReplaceLocalFile(const std::string& path, std::string_view content, mode_t mode);

// Durably creates the directory `path` and its missing parents.
absl::Status CreateLocalDirectories(const std::filesystem::path& path);

}  // namespace rackfs
