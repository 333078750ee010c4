#include "fuse/kernel/caller_inspection.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/io_uring.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <filesystem>
#include <future>
#include <initializer_list>
#include <memory>
#include <sstream>
#include <string>
#include <system_error>
#include <thread>

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include "common/clock.h"
#include "common/detached_thread.h"
#include "fuse/kernel/private_descriptors.h"
#include "fuse/request_loop.h"

namespace rackfs {
namespace {

// Counts instead of deadlines, so that a stall of the whole machine does not end a wait.
constexpr int kMaxResultPollCount = 200;
constexpr Duration kResultPollPeriod = 10ms;
constexpr int kMaxCallPollCount = 2500;
constexpr Duration kCallPollPeriod = 200us;

constexpr size_t kReadBytes = 4096;
// The system call of Linux 6.6.
constexpr int kFchmodat2Number = 452;

// Returns nullopt after a timeout, or if no thread can be started. `inspect` can outlive the call.
template <typename Inspection>
auto RunInspection(Inspection inspect) -> std::optional<decltype(inspect())> {
  ReleaseReceiverRole();
  const auto promise = std::make_shared<std::promise<decltype(inspect())>>();
  auto result = promise->get_future();
  try {
    StartDetachedThread([promise, inspect = std::move(inspect)] {
      if (DetachDescriptorTable()) promise->set_value(inspect());
    });
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  for (int poll_count = 0; poll_count < kMaxResultPollCount; ++poll_count) {
    if (result.wait_for(kResultPollPeriod) == std::future_status::ready) return result.get();
  }
  return std::nullopt;
}

// Returns the empty path, which no call accepts, if /proc would show another thread.
std::string GetThreadFilePath(pid_t thread_id, const std::string& name) {
  if (!HasMatchingThreadIds()) return "";
  return absl::StrFormat("/proc/%1$d/task/%1$d/%2$s", thread_id, name);
}

// Returns an empty string after an error.
std::string ReadThreadFile(pid_t thread_id, const std::string& name) {
  return ReadPrivateFile(GetThreadFilePath(thread_id, name));
}

// Follows a link of /proc. AT_STATX_DONT_SYNC sends no request to the file system of its target.
// Sets errno if it returns nullopt.
std::optional<FileIdentity> IdentifyTarget(pid_t thread_id, const std::string& link_name) {
  struct statx attributes = {};
  if (statx(AT_FDCWD, GetThreadFilePath(thread_id, link_name).c_str(), AT_STATX_DONT_SYNC,
            STATX_INO, &attributes) != 0) {
    return std::nullopt;
  }
  return FileIdentity{makedev(attributes.stx_dev_major, attributes.stx_dev_minor),
                      attributes.stx_ino};
}

bool IsDescriptorOf(pid_t thread_id, int descriptor, FileIdentity file) {
  return IdentifyTarget(thread_id, "fd/" + std::to_string(descriptor)) == file;
}

// Returns nullopt unless `descriptor` of the thread is `file`.
std::optional<uint64_t> GetFilePosition(pid_t thread_id, int descriptor, FileIdentity file) {
  if (!IsDescriptorOf(thread_id, descriptor, file)) return std::nullopt;
  std::istringstream fields(ReadThreadFile(thread_id, "fdinfo/" + std::to_string(descriptor)));
  std::string key;
  uint64_t position = 0;
  return fields >> key >> position && key == "pos:" ? std::optional(position) : std::nullopt;
}

// An overlay reports the inode number of the lower file, with the layer in the high bits if it has
// the option xino. The link of a pipe, socket or anonymous inode is not an absolute path.
bool HasLowerInodeNumber(pid_t thread_id, int descriptor, FileIdentity lower_file) {
  constexpr uint64_t kLowerInodeMask = (uint64_t{1} << 48) - 1;
  const std::string link_name = "fd/" + std::to_string(descriptor);
  const std::optional<FileIdentity> target = IdentifyTarget(thread_id, link_name);
  if (!target || ((target->inode ^ lower_file.inode) & kLowerInodeMask) != 0) return false;
  const std::string link_path = GetThreadFilePath(thread_id, link_name);
  std::error_code error;
  return std::filesystem::read_symlink(link_path, error).is_absolute();
}

// Avoids statfs(), which an overlay can forward to this mount.
bool IsOverlayDescriptor(pid_t thread_id, int descriptor, FileIdentity lower_file) {
  std::istringstream fields(ReadThreadFile(thread_id, "fdinfo/" + std::to_string(descriptor)));
  std::string mount_id;
  for (std::string key; mount_id.empty() && fields >> key;) {
    if (key == "mnt_id:") fields >> mount_id;
  }
  const std::string prefix = mount_id + " ";
  std::istringstream mounts(ReadThreadFile(thread_id, "mountinfo"));
  for (std::string line; std::getline(mounts, line);) {
    if (line.starts_with(prefix)) return absl::StrContains(line, " - overlay ");
  }
  // mountinfo omits a mount that is detached, in another namespace, or above the thread's root.
  return HasLowerInodeNumber(thread_id, descriptor, lower_file);
}

std::vector<int> ListAllDescriptors(pid_t thread_id) {
  const PrivateDescriptor directory(AT_FDCWD, GetThreadFilePath(thread_id, "fd"), O_RDONLY);
  std::vector<int> descriptors;
  alignas(dirent64) std::array<char, kReadBytes + sizeof(dirent64)> buffer{};
  while (true) {
    const int64_t size = syscall(SYS_getdents64, directory.GetValue(), buffer.data(), kReadBytes);
    if (size <= 0) return descriptors;
    for (int64_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      offset += entry->d_reclen;
      if (int descriptor = 0; absl::SimpleAtoi(entry->d_name, &descriptor)) {
        descriptors.push_back(descriptor);
      }
    }
  }
}

std::vector<int> ListDescriptors(pid_t thread_id, FileIdentity file) {
  std::vector<int> descriptors = ListAllDescriptors(thread_id);
  std::erase_if(descriptors,
                [&](int descriptor) { return !IsDescriptorOf(thread_id, descriptor, file); });
  return descriptors;
}

struct SystemCall {
  bool IsAnyOf(std::initializer_list<int> call_numbers) const {
    return std::ranges::any_of(call_numbers,
                               [&](int number) { return state == std::to_string(number); });
  }
  bool IsSplice() const { return IsAnyOf({SYS_sendfile, SYS_splice, SYS_copy_file_range}); }
  // Within these calls, overlayfs copies a file of a lower directory up.
  bool MayCopyUp() const {
    return IsAnyOf({SYS_openat,       SYS_openat2,      SYS_truncate,  SYS_fchmod,
                    SYS_fchmodat,     kFchmodat2Number, SYS_fchown,    SYS_fchownat,
                    SYS_utimensat,    SYS_renameat,     SYS_renameat2, SYS_linkat,
                    SYS_setxattr,     SYS_lsetxattr,    SYS_fsetxattr, SYS_removexattr,
                    SYS_lremovexattr, SYS_fremovexattr, SYS_open,      SYS_creat,
                    SYS_chmod,        SYS_chown,        SYS_lchown,    SYS_utime,
                    SYS_utimes,       SYS_rename,       SYS_link});
  }
  int GetDescriptor() const { return static_cast<int>(arguments[0]); }

  // The number of the call in which the thread is blocked, "-1" if it is blocked outside of one,
  // "running", or empty if this process may not attach to it with ptrace.
  std::string state;
  std::array<uint64_t, 6> arguments{};
};

SystemCall GetSystemCall(pid_t thread_id) {
  SystemCall call;
  std::istringstream fields(ReadThreadFile(thread_id, "syscall"));
  fields >> call.state >> std::hex;
  for (uint64_t& argument : call.arguments) fields >> argument;
  return call;
}

// Waits at least half a second for a running thread to block.
SystemCall WaitForBlockedCall(pid_t thread_id) {
  SystemCall call = GetSystemCall(thread_id);
  for (int count = 0; call.state == "running" && count < kMaxCallPollCount; ++count) {
    // A sender usually blocks within microseconds.
    if (count > 0) std::this_thread::sleep_for(kCallPollPeriod);
    call = GetSystemCall(thread_id);
  }
  return call;
}

bool SearchMappings(pid_t thread_id, FileIdentity file) {
  const std::string columns =
      absl::StrFormat(" %02x:%02x %d ", major(file.device), minor(file.device), file.inode);
  std::istringstream mappings(ReadThreadFile(thread_id, "maps"));
  for (std::string line; std::getline(mappings, line);) {
    if (absl::StrContains(line.substr(0, line.find('/')), columns)) return true;
  }
  return false;
}

bool IsTransferAtPosition(const io_uring_sqe& entry) {
  constexpr std::array kOpcodes = {IORING_OP_READ,  IORING_OP_READV,  IORING_OP_READ_FIXED,
                                   IORING_OP_WRITE, IORING_OP_WRITEV, IORING_OP_WRITE_FIXED};
  return static_cast<int64_t>(entry.off) == -1 && std::ranges::count(kOpcodes, entry.opcode) > 0;
}

bool SearchSubmissionQueues(pid_t thread_id, FileIdentity file) {
  const std::string offset_column = absl::StrFormat(" %08x ", IORING_OFF_SQES);
  std::istringstream mappings(ReadThreadFile(thread_id, "maps"));
  for (std::string line; std::getline(mappings, line);) {
    if (!line.ends_with(":[io_uring]") || !absl::StrContains(line, offset_column)) continue;
    uint64_t address = 0;
    uint64_t end_address = 0;
    (std::istringstream(line) >> std::hex >> address).ignore() >> end_address;
    const PrivateDescriptor memory(AT_FDCWD, GetThreadFilePath(thread_id, "mem"), O_RDONLY);
    std::vector<io_uring_sqe> entries((end_address - address) / sizeof(io_uring_sqe));
    syscall(SYS_pread64, memory.GetValue(), entries.data(), entries.size() * sizeof(io_uring_sqe),
            address);
    for (const io_uring_sqe& entry : entries) {
      if (IsTransferAtPosition(entry) &&
          ((entry.flags & IOSQE_FIXED_FILE) != 0 || IsDescriptorOf(thread_id, entry.fd, file))) {
        return true;
      }
    }
  }
  return false;
}

// Returns false only if /proc shows descriptors of `file`, and none is at `offset`.
bool MayBePosition(pid_t thread_id, FileIdentity file, uint64_t offset,
                   std::vector<int>& descriptors) {
  for (const bool is_cached : {true, false}) {
    if (!is_cached) descriptors = ListDescriptors(thread_id, file);
    bool has_descriptor = false;
    for (const int descriptor : descriptors) {
      const std::optional<uint64_t> position = GetFilePosition(thread_id, descriptor, file);
      if (position == offset) return true;
      has_descriptor |= position.has_value();
    }
    if (has_descriptor) return false;
  }
  return true;
}

TransferCall GetTransferCall(pid_t thread_id, FileIdentity file, bool has_descriptor) {
  if (IsIoWorker(thread_id)) return TransferCall::kAsynchronous;
  const SystemCall call = WaitForBlockedCall(thread_id);
  if (call.state.empty()) return TransferCall::kUnknown;
  if (call.IsSplice()) return TransferCall::kAtPosition;
  if (call.IsAnyOf({SYS_io_submit, SYS_io_getevents})) return TransferCall::kAtOffset;
  const bool has_offset =
      call.IsAnyOf({SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2});
  if (!(has_offset || call.IsAnyOf({SYS_read, SYS_write, SYS_readv, SYS_writev}))) {
    return TransferCall::kAsynchronous;
  }
  // A descriptor that was opened through an overlay does not show the identity of `file`.
  const bool is_call_on_file = has_descriptor
                                   ? IsDescriptorOf(thread_id, call.GetDescriptor(), file)
                                   : IsOverlayDescriptor(thread_id, call.GetDescriptor(), file);
  if (!is_call_on_file) return TransferCall::kAsynchronous;
  return has_offset && static_cast<int64_t>(call.arguments[3]) != -1 ? TransferCall::kAtOffset
                                                                     : TransferCall::kAtPosition;
}

// Returns the call of the thread if that is one of `call_numbers` with a descriptor of `file`.
std::optional<SystemCall> FindCall(pid_t thread_id, FileIdentity file,
                                   std::initializer_list<int> call_numbers) {
  if (IsIoWorker(thread_id)) return std::nullopt;
  SystemCall call = WaitForBlockedCall(thread_id);
  if (!call.IsAnyOf(call_numbers) || !IsDescriptorOf(thread_id, call.GetDescriptor(), file)) {
    return std::nullopt;
  }
  return call;
}

}  // namespace

bool HasMatchingThreadIds() {
  static const bool has_matching_ids = [] {
    std::error_code error;
    return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
  }();
  return has_matching_ids;
}

// The flags in `stat` would need the lock of execve(); the name needs none.
bool IsIoWorker(pid_t thread_id) { return ReadThreadFile(thread_id, "comm").starts_with("iou-"); }

// The kernel converts a fatal signal to a pending SIGKILL of each thread.
bool HasFatalSignal(pid_t thread_id) {
  std::istringstream lines(ReadThreadFile(thread_id, "status"));
  for (std::string line; std::getline(lines, line);) {
    std::string key;
    uint64_t signal_mask = 0;
    std::istringstream(line) >> key >> std::hex >> signal_mask;
    if (key == "SigPnd:") return ((signal_mask >> (SIGKILL - 1)) & 1) != 0;
  }
  return false;
}

std::optional<bool> IsReadingMapping(pid_t thread_id, FileIdentity file) {
  const auto inspect = [=]() -> std::optional<bool> {
    if (!PrivateDescriptor(AT_FDCWD, GetThreadFilePath(thread_id, "maps"), O_RDONLY).IsValid()) {
      return std::nullopt;
    }
    const bool is_listed = SearchMappings(thread_id, file);
    const SystemCall call = WaitForBlockedCall(thread_id);
    // The mappings show the device of an overlay instead, but only a page fault blocks outside of
    // a system call.
    return is_listed
               ? !call.IsSplice()
               : call.state == "-1" || call.IsAnyOf({SYS_execve, SYS_execveat}) || call.MayCopyUp();
  };
  return RunInspection(inspect).value_or(std::optional(true));
}

bool HasIoUringTransferAtPosition(pid_t thread_id, FileIdentity file) {
  return RunInspection([=] { return SearchSubmissionQueues(thread_id, file); }).value_or(false);
}

bool HasDescriptor(pid_t thread_id, FileIdentity file) {
  return RunInspection([=] { return !ListDescriptors(thread_id, file).empty(); }).value_or(false);
}

bool MayHoldDirectory(pid_t thread_id, dev_t device, std::set<uint64_t> inodes) {
  const auto inspect = [=, inodes = std::move(inodes)] {
    const auto is_listed = [&](const std::optional<FileIdentity>& file) {
      return file && file->device == device && inodes.contains(file->inode);
    };
    const std::optional<FileIdentity> current_directory = IdentifyTarget(thread_id, "cwd");
    return !current_directory || is_listed(current_directory) ||
           std::ranges::any_of(ListAllDescriptors(thread_id), [&](int descriptor) {
             const auto target = IdentifyTarget(thread_id, "fd/" + std::to_string(descriptor));
             // The directory can have been revoked since the caller has left it through "..".
             return target ? is_listed(target) : errno == EIO;
           });
  };
  return RunInspection(inspect).value_or(true);
}

PositionInspection InspectPosition(pid_t thread_id, FileIdentity file, uint64_t offset,
                                   std::vector<int> descriptors) {
  const auto inspect = [=, descriptors = std::move(descriptors)] {
    PositionInspection result = {.descriptors = descriptors};
    if (MayBePosition(thread_id, file, offset, result.descriptors)) {
      result.call = GetTransferCall(thread_id, file, !result.descriptors.empty());
    }
    return result;
  };
  return RunInspection(inspect).value_or(PositionInspection{TransferCall::kAsynchronous});
}

std::optional<WriteCall> GetWriteCall(pid_t thread_id, FileIdentity file) {
  const auto inspect = [=]() -> std::optional<WriteCall> {
    const std::optional<SystemCall> call =
        FindCall(thread_id, file, {SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2});
    if (!call) return std::nullopt;
    return WriteCall{.flags = call->IsAnyOf({SYS_pwritev2}) ? call->arguments[5] : 0,
                     .uses_position = call->IsAnyOf({SYS_write, SYS_writev}) ||
                                      static_cast<int64_t>(call->arguments[3]) == -1};
  };
  return RunInspection(inspect).value_or(std::nullopt);
}

}  // namespace rackfs
