#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "fuse/background_tasks.h"

namespace rackfs {

// The directory in the root of the mount whose entries are the nodes by id. Its name is not UTF-8,
// so no file of the cluster has it.
inline constexpr const char* kProbeDirectoryName = "\xff";

// Marks the open() of ProbeCall::kDropPages, whose reply must not have FOPEN_KEEP_CACHE.
inline constexpr int kDropPagesFlag = O_NONBLOCK;

enum class ProbeCall {
  kLookUp,
  // Reads the size after the kernel has completed the writes and truncations that were in progress.
  kLockInode,
  // Like kLockInode, but the mount keeps the lock during an outage.
  kHoldInode,
  // Opens the file, which drops its cached pages. The result is zero.
  kDropPages,
};

// FUSE has no notification that sets the size of an inode or moves a dentry. A probe looks up a
// path through the mount, whose reply does that, and then reads back the size that the kernel kept.
//
// Thread ownership: thread-safe. Lifetime: call Stop() after the unmount, which ends every probe.
class KernelProbe {
 public:
  // Must precede the first probe. `mount_path` is absolute, and `device` is its st_dev.
  void SetMount(std::string mount_path, dev_t device);

  // With CAP_SYS_ADMIN or the permission to create a user namespace, keeps a detached clone of the
  // mount, through which probes reach it after it has been covered or lazily unmounted. Unlike a
  // descriptor of the mount, the clone does not make an unmount fail, but the session does not end
  // before its release. That follows once the mount has left the mount table and `is_needed`
  // returns false, or when `tasks` stop. Their threads must share the descriptors of the process.
  // Through the clone, it also keeps the probe directory from being evicted.
  void KeepClone(BackgroundTasks& tasks, std::function<bool()> is_needed);

  // The paths of this class begin with "/", which is the root of the mount.
  static std::string GetNodePath(uint64_t node_id);

  // `callback` runs on a thread that has no file descriptors.
  void StartProbe(const std::string& path, ProbeCall call,
                  std::function<void(absl::StatusOr<uint64_t>)> callback);
  void StartLookup(const std::string& path) {
    StartProbe(path, ProbeCall::kLookUp, [](const absl::StatusOr<uint64_t>& /*size*/) {});
  }

  bool IsProbeThread(pid_t thread_id);

  // Returns false if the last probe has found no path to the mount.
  bool IsMountReachable() const { return is_mount_reachable_; }
  // Returns true if probes are waiting for threads.
  bool HasBacklog() { return tasks_.HasBacklog(); }

  // While the kernel has not cached the probe directory, probes wait for the lock of the root.
  void SetDirectoryCached(bool is_cached) { is_directory_cached_ = is_cached; }
  bool IsDirectoryCached() const { return is_directory_cached_; }

  void Stop() { tasks_.Stop(); }

 private:
  void RunAsProbe(absl::FunctionRef<void()> call);
  // Returns once the clone is released.
  void PinDirectory(int clone_descriptor);
  absl::StatusOr<uint64_t> ReadSize(const std::string& relative_path, ProbeCall call);
  std::string GetMountPath();
  // Returns the paths that may lead to the mount if the last one does not.
  std::vector<std::string> ListOtherPaths() const;

  dev_t device_ = 0;
  std::atomic<bool> is_mount_reachable_ = true;
  std::atomic<bool> is_directory_cached_ = false;
  std::atomic<int> clone_descriptor_ = -1;
  Mutex mutex_;
  std::set<pid_t> thread_ids_ ABSL_GUARDED_BY(mutex_);
  std::string mount_path_ ABSL_GUARDED_BY(mutex_);
  BackgroundTasks tasks_;
};

}  // namespace rackfs
