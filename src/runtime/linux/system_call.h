#pragma once

#include <string_view>
#include <utility>

#include <absl/status/status.h>

namespace rackfs {

// Owns a file descriptor. Negative values denote none.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(other.ReleaseValue()) {}
  FileDescriptor& operator=(FileDescriptor&&) = delete;
  ~FileDescriptor();

  int GetValue() const { return value_; }
  bool IsValid() const { return value_ >= 0; }
  int ReleaseValue() { return std::exchange(value_, -1); }

 private:
  int value_;
};

// Returns "`operation` `subject`: <description of `error_number`>" with ErrorDetail::kErrno.
absl::Status MakeSystemError(absl::StatusCode code, int error_number, std::string_view operation,
                             std::string_view subject);

// Returns errno as an Unavailable error.
absl::Status MakeSocketError(std::string_view operation, std::string_view subject = "socket");

// Returns the number of cores in the affinity mask of the calling thread.
size_t GetAvailableCoreCount();

}  // namespace rackfs
