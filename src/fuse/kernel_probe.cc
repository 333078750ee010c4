#include "fuse/kernel_probe.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include <absl/strings/str_format.h>

#include "fuse/private_descriptors.h"

namespace rackfs {
namespace {

absl::Status MakeProbeError(const char* call_name) {
  return absl::InternalError(absl::StrFormat(
      "cannot update the kernel's cache: %s failed with errno %d", call_name, errno));
}

}  // namespace

std::string KernelProbe::GetNodePath(uint64_t node_id) {
  return absl::StrFormat("/%s/%d", kProbeDirectoryName, node_id);
}

void KernelProbe::StartProbe(const std::string& path, ProbeCall call,
                             std::function<void(absl::StatusOr<uint64_t>)> callback) {
  tasks_.StartTask([=, this, callback = std::move(callback)] {
    {
      const MutexLock lock(mutex_);
      thread_ids_.insert(gettid());
    }
    callback(ReadSize(path, call));
    const MutexLock lock(mutex_);
    thread_ids_.erase(gettid());
  });
}

bool KernelProbe::IsProbeThread(pid_t thread_id) {
  const MutexLock lock(mutex_);
  return thread_ids_.contains(thread_id);
}

absl::StatusOr<uint64_t> KernelProbe::ReadSize(const std::string& relative_path,
                                               ProbeCall call) const {
  if (!DetachDescriptorTable()) return MakeProbeError("close_range");
  // Together, the two paths can exceed PATH_MAX.
  const PrivateDescriptor root(AT_FDCWD, mount_path_, O_PATH);
  if (!root.IsValid()) return MakeProbeError("open");
  const std::string path = relative_path.substr(relative_path.empty() ? 0 : 1);
  if (call == ProbeCall::kLookUp) {
    struct statx attributes = {};
    if (statx(root.GetValue(), path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &attributes) != 0) {
      return MakeProbeError("statx");
    }
    return attributes.stx_size;
  }
  const bool drops_pages = call == ProbeCall::kDropPages;
  const PrivateDescriptor file(root.GetValue(), path,
                               O_RDONLY | (drops_pages ? kDropPagesFlag : 0));
  if (!file.IsValid()) return MakeProbeError("open");
  if (drops_pages) return 0;
  const off_t size = lseek(file.GetValue(), 0, SEEK_END);
  if (size < 0) return MakeProbeError("lseek");
  return size;
}

}  // namespace rackfs
