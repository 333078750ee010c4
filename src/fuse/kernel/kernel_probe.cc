#include "fuse/kernel/kernel_probe.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <optional>
#include <vector>

#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include "fuse/kernel/private_descriptors.h"
#include "runtime/linux/system_call.h"

namespace rackfs {
namespace {

constexpr Duration kMountTableCheckInterval = 100ms;

absl::Status MakeProbeError(const char* call_name) {
  return absl::InternalError(absl::StrFormat(
      "cannot update the kernel's cache: %s failed with errno %d", call_name, errno));
}

bool IsOnDevice(const PrivateDescriptor& directory, dev_t device) {
  struct statx attributes = {};
  return statx(directory.GetValue(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, /*mask=*/0,
               &attributes) == 0 &&
         makedev(attributes.stx_dev_major, attributes.stx_dev_minor) == device;
}

// Returns the mount points of the root directory of `device`.
std::vector<std::string> ListMountPaths(dev_t device) {
  const std::string device_field = absl::StrFormat("%d:%d", major(device), minor(device));
  const std::string table = ReadPrivateFile("/proc/thread-self/mountinfo");
  std::vector<std::string> paths;
  for (const auto line : absl::StrSplit(table, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    std::string path;
    if (fields.size() > 4 && fields[2] == device_field && fields[3] == "/" &&
        absl::CUnescape(fields[4], &path)) {
      paths.push_back(std::move(path));
    }
  }
  return paths;
}

// Without CAP_SYS_ADMIN, a child makes the clone in a user namespace of its own.
FileDescriptor CloneMount(const std::string& path) {
  constexpr unsigned kFlags = OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC;
  if (const int descriptor = open_tree(AT_FDCWD, path.c_str(), kFlags); descriptor >= 0) {
    return FileDescriptor(descriptor);
  }
  // The child shares the descriptor table, and replaces this entry.
  FileDescriptor clone(open("/", O_PATH | O_CLOEXEC));
  const auto child_id = static_cast<pid_t>(
      syscall(SYS_clone, CLONE_NEWUSER | CLONE_NEWNS | CLONE_FILES | SIGCHLD, 0, 0, 0, 0));
  if (child_id == 0) {
    const int descriptor = open_tree(AT_FDCWD, path.c_str(), kFlags);
    const bool has_failed = syscall(SYS_dup3, descriptor, clone.GetValue(), O_CLOEXEC) < 0;
    syscall(SYS_close, descriptor);
    syscall(SYS_exit, has_failed);
  }
  int status = 1;
  while (child_id > 0 && waitpid(child_id, &status, 0) < 0 && errno == EINTR) {
  }
  return status == 0 ? std::move(clone) : FileDescriptor(-1);
}

// This link belongs to the descriptor table of the main thread.
std::string GetClonePath(int descriptor) { return absl::StrFormat("/proc/self/fd/%d", descriptor); }

}  // namespace

std::string KernelProbe::GetNodePath(uint64_t node_id) {
  return absl::StrFormat("/%s/%d", kProbeDirectoryName, node_id);
}

void KernelProbe::StartProbe(const std::string& path, ProbeCall call,
                             std::function<void(absl::StatusOr<uint64_t>)> callback) {
  auto task = [=, this, callback = std::move(callback)] {
    RunAsProbe([&] { callback(ReadSize(path, call)); });
  };
  if (call == ProbeCall::kHoldInode) {
    tasks_.StartLongTask(std::move(task));
  } else {
    tasks_.StartTask(std::move(task));
  }
}

void KernelProbe::RunAsProbe(absl::FunctionRef<void()> call) {
  {
    const MutexLock lock(mutex_);
    thread_ids_.insert(gettid());
  }
  call();
  const MutexLock lock(mutex_);
  thread_ids_.erase(gettid());
}

void KernelProbe::PinDirectory(int clone_descriptor) {
  if (!DetachDescriptorTable()) return;
  const PrivateDescriptor directory(
      AT_FDCWD, GetClonePath(clone_descriptor) + "/" + kProbeDirectoryName, O_PATH);
  while (clone_descriptor_ >= 0 && tasks_.Sleep(kMountTableCheckInterval)) {
  }
}

bool KernelProbe::IsProbeThread(pid_t thread_id) {
  const MutexLock lock(mutex_);
  return thread_ids_.contains(thread_id);
}

void KernelProbe::SetMount(std::string mount_path, dev_t device) {
  const MutexLock lock(mutex_);
  mount_path_ = std::move(mount_path);
  device_ = device;
}

void KernelProbe::KeepClone(BackgroundTasks& tasks, std::function<bool()> is_needed) {
  FileDescriptor table(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  FileDescriptor clone = CloneMount(GetMountPath());
  if (!table.IsValid() || !clone.IsValid()) return;
  clone_descriptor_ = clone.GetValue();
  tasks_.StartLongTask(
      [this, descriptor = clone.GetValue()] { RunAsProbe([&] { PinDirectory(descriptor); }); });
  tasks.StartTask([this, &tasks, table = std::move(table), clone = std::move(clone),
                   is_needed = std::move(is_needed)] {
    bool is_mounted = !ListMountPaths(device_).empty();
    while ((is_mounted || is_needed()) && tasks.Sleep(kMountTableCheckInterval)) {
      pollfd change = {.fd = table.GetValue(), .events = POLLPRI};
      if (poll(&change, 1, /*timeout=*/0) > 0) is_mounted = !ListMountPaths(device_).empty();
    }
    clone_descriptor_ = -1;
  });
}

std::vector<std::string> KernelProbe::ListOtherPaths() const {
  std::vector<std::string> paths = ListMountPaths(device_);
  if (const int clone = clone_descriptor_; clone >= 0) paths.push_back(GetClonePath(clone));
  return paths;
}

std::string KernelProbe::GetMountPath() {
  const MutexLock lock(mutex_);
  return mount_path_;
}

absl::StatusOr<uint64_t> KernelProbe::ReadSize(const std::string& relative_path, ProbeCall call) {
  if (!DetachDescriptorTable()) return MakeProbeError("close_range");
  // Together, the two paths can exceed PATH_MAX.
  std::optional<PrivateDescriptor> root(std::in_place, AT_FDCWD, GetMountPath(), O_PATH);
  if (!IsOnDevice(*root, device_)) {
    for (const std::string& mount_path : ListOtherPaths()) {
      if (!IsOnDevice(root.emplace(AT_FDCWD, mount_path, O_PATH), device_)) continue;
      const MutexLock lock(mutex_);
      mount_path_ = mount_path;
      break;
    }
    if (!IsOnDevice(*root, device_)) {
      is_mount_reachable_ = false;
      return absl::InternalError("cannot update the kernel's cache: no path leads to the mount");
    }
  }
  is_mount_reachable_ = true;
  const std::string path = relative_path.substr(relative_path.empty() ? 0 : 1);
  if (call == ProbeCall::kLookUp) {
    struct statx attributes = {};
    if (statx(root->GetValue(), path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &attributes) != 0) {
      return MakeProbeError("statx");
    }
    return attributes.stx_size;
  }
  const bool drops_pages = call == ProbeCall::kDropPages;
  const PrivateDescriptor file(root->GetValue(), path,
                               O_RDONLY | (drops_pages ? kDropPagesFlag : 0));
  if (!file.IsValid()) return MakeProbeError("open");
  if (drops_pages) return 0;
  const off_t size = lseek(file.GetValue(), 0, SEEK_END);
  if (size < 0) return MakeProbeError("lseek");
  return size;
}

}  // namespace rackfs
