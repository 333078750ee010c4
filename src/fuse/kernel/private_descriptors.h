#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>

// After SIGKILL, the kernel ends the pending FUSE requests only when the FUSE device is closed. A
// thread that can wait for such a request must therefore not share the descriptor table that holds
// the device.

namespace rackfs {

// Gives the calling thread a table with only the standard descriptors. Returns false, and sets
// errno, after a failure.
inline bool DetachDescriptorTable() {
  return close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0;
}

// The same for a table with only `descriptors`. Does not allocate.
template <size_t kCount>
bool KeepOnlyDescriptors(std::array<int, kCount> descriptors) {
  std::ranges::sort(descriptors);
  if (close_range(descriptors.back() + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  int first = 0;
  for (const int descriptor : descriptors) {
    if (first < descriptor) close_range(first, descriptor - 1, 0);
    first = descriptor + 1;
  }
  return true;
}

// A descriptor of one thread. It bypasses open() and close(), whose ThreadSanitizer versions assume
// that all threads share one descriptor table.
class PrivateDescriptor {
 public:
  explicit PrivateDescriptor(int value) : value_(value) {}
  PrivateDescriptor(int directory, const std::string& path, int flags)
      : value_(static_cast<int>(syscall(SYS_openat, directory, path.c_str(), flags | O_CLOEXEC))) {}
  PrivateDescriptor(const PrivateDescriptor&) = delete;
  PrivateDescriptor& operator=(const PrivateDescriptor&) = delete;
  ~PrivateDescriptor() {
    if (IsValid()) syscall(SYS_close, value_);
  }

  bool IsValid() const { return value_ >= 0; }
  int GetValue() const { return value_; }

 private:
  const int value_;
};

// Reads through a PrivateDescriptor. Returns an empty string after an error.
inline std::string ReadPrivateFile(const std::string& path) {
  const PrivateDescriptor file(AT_FDCWD, path, O_RDONLY);
  std::string content;
  std::array<char, 4096> buffer{};
  while (true) {
    const int64_t size = syscall(SYS_read, file.GetValue(), buffer.data(), buffer.size());
    if (size <= 0) return content;
    content.append(buffer.data(), size);
  }
}

}  // namespace rackfs
