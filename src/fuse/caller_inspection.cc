#include "fuse/caller_inspection.h"

#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <string>
#include <thread>

#include <absl/strings/match.h>
#include <absl/strings/str_format.h>

#include "common/clock.h"

namespace rackfs {
namespace {

constexpr Duration kLockTimeout = 1s;

// Without "task", the counters would be those of the whole process.
std::ifstream OpenThreadFile(pid_t thread_id, const char* name) {
  return std::ifstream(absl::StrFormat("/proc/%1$d/task/%1$d/%2$s", thread_id, name));
}

std::optional<uint64_t> GetCompletedReadCount(pid_t thread_id) {
  std::ifstream counters = OpenThreadFile(thread_id, "io");
  std::string name;
  for (uint64_t value = 0; counters >> name >> value;) {
    if (name == "syscr:") return value;
  }
  return std::nullopt;
}

bool SearchMappings(pid_t thread_id, dev_t device, ino_t inode) {
  const std::string columns =
      absl::StrFormat(" %02x:%02x %d ", major(device), minor(device), inode);
  std::ifstream mappings = OpenThreadFile(thread_id, "maps");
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

std::optional<ReadCall> FindReadCall(pid_t thread_id) {
  // Thread ids are valid in /proc only if that belongs to the PID namespace of the mount.
  static const bool has_matching_ids = [] {
    std::error_code error;
    return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
  }();
  // Asynchronous I/O and splice() also send read requests, but are not counted.
  int call_number = 0;
  if (!has_matching_ids || !(OpenThreadFile(thread_id, "syscall") >> call_number) ||
      (call_number != SYS_read && call_number != SYS_pread64)) {
    return std::nullopt;
  }
  const std::optional<uint64_t> call_count = GetCompletedReadCount(thread_id);
  if (!call_count) return std::nullopt;
  return ReadCall{thread_id, *call_count};
}

bool IsInProgress(const ReadCall& call) {
  return GetCompletedReadCount(call.thread_id) == call.completed_call_count;
}

}  // namespace rackfs
