#include "fuse/caller_inspection.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <climits>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <future>
#include <initializer_list>
#include <sstream>
#include <string>
#include <thread>

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include "common/clock.h"
#include "fuse/request_loop.h"

namespace rackfs {
namespace {

constexpr Duration kLockTimeout = 1s;
// A count instead of a deadline, so that a stall of the whole machine does not end the wait.
constexpr int kMaxPollCount = 5000;
constexpr Duration kPollPeriod = 200us;

std::string GetThreadFilePath(pid_t thread_id, const char* name) {
  return absl::StrFormat("/proc/%1$d/task/%1$d/%2$s", thread_id, name);
}

struct SystemCall {
  // The number of the call in which the thread is blocked, "-1" if it is blocked outside of one,
  // "running", or empty if this process may not attach to it with ptrace.
  std::string state;
  std::array<uint64_t, 4> arguments{};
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

SystemCall WaitForBlockedCall(pid_t thread_id) {
  SystemCall call = GetSystemCall(thread_id);
  for (int poll_count = 0; call.state == "running" && poll_count < kMaxPollCount; ++poll_count) {
    // A sender usually blocks within microseconds.
    if (poll_count > 0) {
      ReleaseReceiverRole();
      std::this_thread::sleep_for(kPollPeriod);
    }
    call = GetSystemCall(thread_id);
  }
  return call;
}

bool IsSpliceCall(const SystemCall& call) {
  return IsAnyCall(call.state, {SYS_sendfile, SYS_splice, SYS_copy_file_range});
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

// Returns an empty string for an invalid `address`, and nullopt without ptrace permission.
std::optional<std::string> ReadPathArgument(pid_t thread_id, uint64_t address) {
  std::array<char, PATH_MAX + 1> text{};
  const iovec local = {text.data(), PATH_MAX};
  const iovec remote = {std::bit_cast<void*>(address), PATH_MAX};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) < 0 && errno != EFAULT)
    return std::nullopt;
  return text.data();
}

// Appends the node id of the target of the /proc link `path`, if that is a directory on `device`.
// Sends no FUSE request.
void AddDirectoryNode(const std::string& path, dev_t device, std::vector<uint64_t>& node_ids) {
  struct statx attributes = {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &attributes) != 0 ||
      !S_ISDIR(attributes.stx_mode) ||
      makedev(attributes.stx_dev_major, attributes.stx_dev_minor) != device) {
    return;
  }
  // A FUSE file handle holds the high and low half of the node id, and the generation.
  std::array<uint32_t, 3> words{};
  alignas(file_handle) std::array<char, sizeof(file_handle) + sizeof(words)> storage{};
  auto* handle = reinterpret_cast<file_handle*>(storage.data());
  handle->handle_bytes = sizeof(words);
  int mount_id = 0;
  if (name_to_handle_at(AT_FDCWD, path.c_str(), handle, &mount_id, AT_SYMLINK_FOLLOW) != 0) return;
  std::memcpy(words.data(), storage.data() + sizeof(file_handle), sizeof(words));
  node_ids.push_back(uint64_t{words[0]} << 32 | words[1]);
}

std::vector<uint64_t> ListDirectoryNodes(pid_t thread_id, dev_t device) {
  std::vector<uint64_t> node_ids;
  AddDirectoryNode(GetThreadFilePath(thread_id, "cwd"), device, node_ids);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(GetThreadFilePath(thread_id, "fd"), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    AddDirectoryNode(entry->path(), device, node_ids);
  }
  return node_ids;
}

}  // namespace

bool HasParentComponent(std::string_view path) {
  return absl::StrContains(absl::StrFormat("/%s/", path), "/../");
}

std::vector<uint64_t> ListParentTraversalOrigins(pid_t thread_id, dev_t device) {
  // Reading the caller's memory can wait for a thread in mmap(), which waits for a request.
  ReleaseReceiverRole();
  const SystemCall call = WaitForBlockedCall(thread_id);
  if (call.state.empty() || call.state == "running" || IsIoWorker(thread_id)) {
    return ListDirectoryNodes(thread_id, device);
  }
  // A path is among the first four arguments, directly after its directory descriptor if it has
  // one. Treating any other argument as a path can only add an origin.
  std::vector<uint64_t> node_ids;
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    const std::optional<std::string> path = ReadPathArgument(thread_id, call.arguments[index]);
    if (path && !HasParentComponent(*path)) continue;
    // An absolute path can reach any of the directories through /proc.
    if (!path || path->starts_with('/')) return ListDirectoryNodes(thread_id, device);
    AddDirectoryNode(GetThreadFilePath(thread_id, "cwd"), device, node_ids);
    if (index == 0) continue;
    const auto descriptor = static_cast<int>(call.arguments[index - 1]);
    AddDirectoryNode(GetThreadFilePath(thread_id, "fd/") + std::to_string(descriptor), device,
                     node_ids);
  }
  return node_ids;
}

bool HasMappedFile(pid_t thread_id, dev_t device, ino_t inode) {
  std::packaged_task search(SearchMappings);
  std::future<bool> result = search.get_future();
  std::thread(std::move(search), thread_id, device, inode).detach();
  return result.wait_for(kLockTimeout) == std::future_status::timeout || result.get();
}

bool IsInSpliceCall(pid_t thread_id) { return IsSpliceCall(WaitForBlockedCall(thread_id)); }

bool IsIoWorker(pid_t thread_id) {
  // PF_IO_WORKER, in the seventh field after the name.
  constexpr uint64_t kIoWorkerFlag = 0x10;
  std::string text;
  std::getline(std::ifstream(GetThreadFilePath(thread_id, "stat")), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int index = 0; index < 6; ++index) fields >> text;
  uint64_t flags = 0;
  fields >> flags;
  return (flags & kIoWorkerFlag) != 0;
}

std::optional<uint64_t> GetFilePosition(pid_t thread_id, int descriptor, ino_t inode) {
  std::ifstream fields(GetThreadFilePath(thread_id, "fdinfo/") + std::to_string(descriptor));
  std::optional<uint64_t> position;
  uint64_t value = 0;
  for (std::string key; fields >> key >> value;) {
    if (key == "pos:") position = value;
    if (key == "ino:" && value == inode) return position;
  }
  return std::nullopt;
}

std::vector<int> ListDescriptors(pid_t thread_id, ino_t inode) {
  std::vector<int> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(GetThreadFilePath(thread_id, "fdinfo"), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (int descriptor = 0; absl::SimpleAtoi(entry->path().filename().string(), &descriptor) &&
                            GetFilePosition(thread_id, descriptor, inode)) {
      descriptors.push_back(descriptor);
    }
  }
  return descriptors;
}

TransferCall GetTransferCall(pid_t thread_id, ino_t inode) {
  const SystemCall call = WaitForBlockedCall(thread_id);
  if (call.state.empty()) return TransferCall::kUnknown;
  if (IsSpliceCall(call)) return TransferCall::kAtPosition;
  if (IsAnyCall(call.state, {SYS_io_submit, SYS_io_getevents})) return TransferCall::kAtOffset;
  const bool has_offset = IsAnyCall(
      call.state, {SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2});
  if (!(has_offset || IsAnyCall(call.state, {SYS_read, SYS_write, SYS_readv, SYS_writev})) ||
      !GetFilePosition(thread_id, static_cast<int>(call.arguments[0]), inode)) {
    return TransferCall::kAsynchronous;
  }
  return has_offset && static_cast<int64_t>(call.arguments[3]) != -1 ? TransferCall::kAtOffset
                                                                     : TransferCall::kAtPosition;
}

}  // namespace rackfs
