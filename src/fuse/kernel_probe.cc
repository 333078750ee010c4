#include "fuse/kernel_probe.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_format.h>

namespace rackfs {
namespace {

absl::Status MakeProbeError(const char* call_name) {
  return absl::InternalError(absl::StrFormat(
      "cannot update the kernel's file size: %s failed with errno %d", call_name, errno));
}

}  // namespace

std::string KernelProbe::GetNodePath(uint64_t node_id) {
  return absl::StrFormat("/%s/%d", kProbeDirectoryName, node_id);
}

void KernelProbe::StartProbe(const std::string& path, bool locks_inode,
                             std::function<void(absl::StatusOr<uint64_t>)> callback) {
  tasks_.StartTask([=, this, callback = std::move(callback)] {
    {
      const MutexLock lock(mutex_);
      thread_ids_.insert(gettid());
    }
    callback(ReadSize(path, locks_inode));
    const MutexLock lock(mutex_);
    thread_ids_.erase(gettid());
  });
}

bool KernelProbe::IsProbeThread(pid_t thread_id) {
  const MutexLock lock(mutex_);
  return thread_ids_.contains(thread_id);
}

absl::StatusOr<uint64_t> KernelProbe::ReadSize(const std::string& relative_path,
                                               bool locks_inode) const {
  // After SIGKILL, the request of this thread ends only when the FUSE device is closed. The thread
  // must therefore not share the descriptor table that holds the device.
  if (close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) {
    return MakeProbeError("close_range");
  }
  // Together, the two paths can exceed PATH_MAX. ThreadSanitizer's open() and close() assume that
  // all threads share one descriptor table.
  const auto root = static_cast<int>(syscall(SYS_openat, AT_FDCWD, mount_path_.c_str(), O_PATH));
  if (root < 0) return MakeProbeError("open");
  const absl::Cleanup close_root = [root] { syscall(SYS_close, root); };
  const std::string path = relative_path.substr(relative_path.empty() ? 0 : 1);
  if (!locks_inode) {
    struct statx attributes = {};
    if (statx(root, path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &attributes) != 0) {
      return MakeProbeError("statx");
    }
    return attributes.stx_size;
  }
  const auto descriptor = static_cast<int>(syscall(SYS_openat, root, path.c_str(), O_RDONLY));
  if (descriptor < 0) return MakeProbeError("open");
  const absl::Cleanup close_descriptor = [descriptor] { syscall(SYS_close, descriptor); };
  const off_t size = lseek(descriptor, 0, SEEK_END);
  if (size < 0) return MakeProbeError("lseek");
  return size;
}

}  // namespace rackfs
