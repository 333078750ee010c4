#pragma once

#include <sys/stat.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "common/mutex.h"
#include "rackfs/buffer.h"

namespace rackfs {

// Returns errno as an error with the corresponding code, or Internal if that code is retryable.
absl::Status MakeErrnoError(std::string_view operation, std::string_view path);

int64_t ToUnixTimeNs(const timespec& time);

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
  LocalFile(int descriptor, std::string name, std::stop_token stop_token)
      : descriptor_(descriptor), name_(std::move(name)), stop_token_(std::move(stop_token)) {}

  int GetDescriptor() const { return descriptor_; }
  const std::string& GetName() const { return name_; }
  absl::StatusOr<struct stat> GetAttributes() const;

  // Returns fewer than `length` bytes only at the end of the input.
  absl::StatusOr<Buffer> ReadBytes(size_t length, std::optional<uint64_t> offset) const;
  absl::Status WriteBytes(std::string_view bytes, std::optional<uint64_t> offset) const;

  // If the descriptor is a pipe, enlarges its buffer to reduce the number of context switches.
  void EnlargePipeBuffer() const;

 private:
  absl::Status WaitForEvent(short event) const;

  int descriptor_;
  std::string name_;
  std::stop_token stop_token_;
  // The kernel serializes buffered writes to one file too, but its waiters spin.
  mutable Mutex write_mutex_;
};

}  // namespace rackfs
