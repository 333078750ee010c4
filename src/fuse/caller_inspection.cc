#include "fuse/caller_inspection.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <filesystem>
#include <fstream>
#include <future>
#include <initializer_list>
#include <string>
#include <thread>

#include <absl/strings/match.h>
#include <absl/strings/str_format.h>

#include "common/clock.h"

namespace rackfs {
namespace {

constexpr Duration kLockTimeout = 1s;
// A count instead of a deadline, so that a stall of the whole machine does not end the wait.
constexpr int kMaxPollCount = 5000;
constexpr Duration kPollPeriod = 200us;

// Without "task", the counters would be those of the whole process.
std::string GetThreadFilePath(pid_t thread_id, const char* name) {
  return absl::StrFormat("/proc/%1$d/task/%1$d/%2$s", thread_id, name);
}

struct SystemCall {
  // The number of the call in which the thread is blocked, "-1" if it is blocked outside of one,
  // "running", or empty if this process may not attach to it with ptrace.
  std::string state;
  std::array<uint64_t, 3> arguments{};
};

SystemCall GetSystemCall(pid_t thread_id) {
  // Thread ids are valid in /proc only if that belongs to the PID namespace of the mount.
  static const bool has_matching_ids = [] {
    std::error_code error;
    return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
  }();
  SystemCall call;
  if (!has_matching_ids) return call;
  std::ifstream fields(GetThreadFilePath(thread_id, "syscall"));
  fields >> call.state >> std::hex;
  for (uint64_t& argument : call.arguments) fields >> argument;
  return call;
}

bool IsAnyCall(const std::string& state, std::initializer_list<int> call_numbers) {
  return std::ranges::any_of(call_numbers,
                             [&](int number) { return state == std::to_string(number); });
}

std::optional<uint64_t> GetCompletedReadCount(const FileDescriptor& counters) {
  constexpr std::string_view kLabel = "syscr: ";
  std::array<char, 256> bytes{};
  const ssize_t size = pread(counters.GetValue(), bytes.data(), bytes.size(), /*offset=*/0);
  const std::string_view text(bytes.data(), std::max<ssize_t>(size, 0));
  const size_t label_offset = text.find(kLabel);
  if (label_offset == std::string_view::npos) return std::nullopt;
  uint64_t count = 0;
  std::from_chars(text.data() + label_offset + kLabel.size(), text.data() + text.size(), count);
  return count;
}

bool SearchMappings(pid_t thread_id, dev_t device, ino_t inode) {
  const std::string columns =
      absl::StrFormat(" %02x:%02x %d ", major(device), minor(device), inode);
  std::ifstream mappings(GetThreadFilePath(thread_id, "maps"));
  for (std::string line; std::getline(mappings, line);) {
    if (absl::StrContains(line.substr(0, line.find('/')), columns)) return true;
  }
  return false;
}

}  // namespace

bool HasMappedFile(pid_t thread_id, dev_t device, ino_t inode) {
  std::packaged_task search(SearchMappings);
  std::future<bool> result = search.get_future();
  std::thread(std::move(search), thread_id, device, inode).detach();
  return result.wait_for(kLockTimeout) == std::future_status::timeout || result.get();
}

bool IsInSpliceCall(pid_t thread_id) {
  std::string state = GetSystemCall(thread_id).state;
  for (int poll_count = 0; state == "running" && poll_count < kMaxPollCount; ++poll_count) {
    std::this_thread::sleep_for(kPollPeriod);
    state = GetSystemCall(thread_id).state;
  }
  return IsAnyCall(state, {SYS_sendfile, SYS_splice, SYS_copy_file_range});
}

std::optional<ReadCall> FindReadCall(pid_t thread_id) {
  // The count is read first, so that the return of the call that is found exceeds it.
  FileDescriptor counters(open(GetThreadFilePath(thread_id, "io").c_str(), O_RDONLY | O_CLOEXEC));
  const std::optional<uint64_t> call_count = GetCompletedReadCount(counters);
  const SystemCall call = GetSystemCall(thread_id);
  // Asynchronous I/O and splice() also send read requests, but are not counted.
  if (!call_count || !IsAnyCall(call.state, {SYS_read, SYS_pread64})) return std::nullopt;
  return ReadCall{thread_id, std::move(counters), *call_count, call.arguments[2]};
}

bool IsInProgress(const ReadCall& call) {
  return GetCompletedReadCount(call.counters) == call.completed_call_count;
}

}  // namespace rackfs
