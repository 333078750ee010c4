#include "fuse/caller_inspection.h"

#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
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

bool IsTransferAtPosition(const io_uring_sqe& entry) {
  constexpr std::array kOpcodes = {IORING_OP_READ,  IORING_OP_READV,  IORING_OP_READ_FIXED,
                                   IORING_OP_WRITE, IORING_OP_WRITEV, IORING_OP_WRITE_FIXED};
  return static_cast<int64_t>(entry.off) == -1 && std::ranges::count(kOpcodes, entry.opcode) > 0;
}

bool SearchSubmissionQueues(pid_t thread_id, ino_t inode) {
  const std::string offset_column = absl::StrFormat(" %08x ", IORING_OFF_SQES);
  std::ifstream mappings(GetThreadFilePath(thread_id, "maps"));
  for (std::string line; std::getline(mappings, line);) {
    if (!line.ends_with(":[io_uring]") || !absl::StrContains(line, offset_column)) continue;
    std::streamoff address = 0;
    std::streamoff end_address = 0;
    (std::istringstream(line) >> std::hex >> address).ignore() >> end_address;
    std::ifstream memory(GetThreadFilePath(thread_id, "mem"));
    memory.seekg(address);
    for (io_uring_sqe entry = {};
         address < end_address && memory.read(reinterpret_cast<char*>(&entry), sizeof(entry));
         address += sizeof(entry)) {
      if (IsTransferAtPosition(entry) &&
          ((entry.flags & IOSQE_FIXED_FILE) != 0 || GetFilePosition(thread_id, entry.fd, inode))) {
        return true;
      }
    }
  }
  return false;
}

// Returns nullopt if the lock of the address space delays `search`.
template <typename... Arguments>
std::optional<bool> RunWithLockTimeout(bool (*search)(Arguments...), Arguments... arguments) {
  std::packaged_task task(search);
  std::future<bool> result = task.get_future();
  std::thread(std::move(task), arguments...).detach();
  if (result.wait_for(kLockTimeout) == std::future_status::timeout) return std::nullopt;
  return result.get();
}

}  // namespace

bool HasMappedFile(pid_t thread_id, dev_t device, ino_t inode) {
  return RunWithLockTimeout(SearchMappings, thread_id, device, inode).value_or(true);
}

bool HasIoUringTransferAtPosition(pid_t thread_id, ino_t inode) {
  ReleaseReceiverRole();
  return RunWithLockTimeout(SearchSubmissionQueues, thread_id, inode).value_or(false);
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
