#include "fuse/kernel/thread_progress.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdio>
#include <string_view>
#include <tuple>

#include "runtime/linux/system_call.h"

namespace rackfs {
namespace {

using TextBuffer = std::array<char, 256>;

// Returns the start of the file, or an empty string after an error.
std::string_view ReadFileStart(pid_t thread_id, const char* name, TextBuffer& buffer) {
  std::ignore = std::snprintf(buffer.data(), buffer.size(), "/proc/%d/task/%d/%s", thread_id,
                              thread_id, name);
  const FileDescriptor file(open(buffer.data(), O_RDONLY | O_CLOEXEC));
  const ssize_t size = file.IsValid() ? read(file.GetValue(), buffer.data(), buffer.size()) : 0;
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

}  // namespace

// `stat` would need the lock of execve().
std::optional<char> GetThreadState(pid_t thread_id) {
  constexpr std::string_view kKey = "\nState:\t";
  TextBuffer buffer{};
  const std::string_view text = ReadFileStart(thread_id, "status", buffer);
  const size_t key_offset = text.find(kKey);
  if (key_offset == std::string_view::npos || key_offset + kKey.size() == text.size())
    return std::nullopt;
  return text[key_offset + kKey.size()];
}

std::optional<uint64_t> GetCpuTimeNs(pid_t thread_id) {
  TextBuffer buffer{};
  const std::string_view text = ReadFileStart(thread_id, "schedstat", buffer);
  uint64_t time_ns = 0;
  std::from_chars(text.data(), text.data() + text.size(), time_ns);
  return time_ns == 0 ? std::nullopt : std::optional(time_ns);
}

}  // namespace rackfs
