#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <set>
#include <string>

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

  void Stop() { tasks_.Stop(); }

 private:
  absl::StatusOr<uint64_t> ReadSize(const std::string& relative_path, ProbeCall call);
  std::string GetMountPath();

  dev_t device_ = 0;
  std::atomic<bool> is_mount_reachable_ = true;
  Mutex mutex_;
  std::set<pid_t> thread_ids_ ABSL_GUARDED_BY(mutex_);
  std::string mount_path_ ABSL_GUARDED_BY(mutex_);
  BackgroundTasks tasks_;
};

}  // namespace rackfs
