#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "fuse/background_tasks.h"
#include "fuse/kernel/kernel_directories.h"
#include "fuse/request_loop.h"
#include "rackfs/client.h"

namespace rackfs {

// Holds the delegation of the mounted tree, and applies other clients' renames and removals of
// directories to the kernel before they are acknowledged. It does nothing before Start().
//
// Thread ownership: thread-safe. Lifetime: owned by a shared_ptr. The constructor's arguments must
// live until Stop() has returned.
class DirectoryTracker : public std::enable_shared_from_this<DirectoryTracker> {
 public:
  // An element of the list of the changes that have been received. The last one is empty.
  struct ChangeBatch {
    DirectoryChanges changes;
    std::shared_ptr<ChangeBatch> next;
  };

  DirectoryTracker(Client& client, NodeTable& nodes, KernelDirectories& kernel, KernelProbe& probe,
                   BackgroundTasks& tasks, RollbackCounter count_rollbacks)
      : client_(client),
        nodes_(nodes),
        kernel_(kernel),
        probe_(probe),
        tasks_(tasks),
        count_rollbacks_(std::move(count_rollbacks)) {}

  // Must precede the first lookup. `device` is the st_dev of the mount.
  absl::Status Start(dev_t device);
  // Must follow BackgroundTasks::Stop().
  void Stop();

  // The result of a query can arrive after the change that outdates it. A lookup therefore gets the
  // end of the list before its query, and repeats the query if HasChanged() after adding its node.
  std::shared_ptr<const ChangeBatch> WatchChanges();
  bool HasChanged(const ChangeBatch& watch, uint64_t directory_id);

  // While kProbeDirectoryName is cached, a probe does not need the lock of the root directory.
  void CacheProbeDirectory();
  void RecordProbeDirectoryEviction() { has_probe_directory_ = false; }
  // Returns true while that lookup runs, unless it is older than `max_age`.
  bool IsCachingProbeDirectory(Duration max_age) const;

  // Checks the location of every directory, after a change with an unknown outcome.
  void RequestFullCheck();

  // Fails for a revoked directory, and for one that `thread_id` may have reached through an
  // outdated
  // "..". Blocks only during an expiry of the delegation and shortly after it.
  absl::Status CheckNode(uint64_t node_id, pid_t thread_id);

 private:
  // A directory that the kernel holds at a wrong location.
  struct Mismatch {
    std::vector<NodeTable::Node> nodes;
    bool is_removed = false;
    // The entries below the root of the mount. Empty if the directory has left the mounted tree.
    std::vector<FileInfo> path;
  };

  // The nodes that an outdated ".." can reach, and the directories from which it can.
  struct Fence {
    std::set<uint64_t> ancestor_node_ids;
    std::set<uint64_t> moved_file_ids;
  };

  uint64_t GetRootId() const { return nodes_.GetFileId(NodeTable::kRootNodeId); }
  // Serves the directory that now has the path of the mount. An S3 delete purges an emptied one,
  // and the next put creates it again.
  absl::Status ReplacePurgedRoot();

  absl::Status AcquireDelegation();
  bool HasExpired();
  bool HasExpiredLocked() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunMaintenance();
  void RequestUpdate();
  absl::Status ApplyChanges();
  // Returns false if a move must be repeated.
  bool CorrectMismatch(Mismatch& mismatch, TimePoint deadline);

  std::set<uint64_t> GetChangedIds(const DirectoryChanges& changes) const;
  absl::StatusOr<std::vector<Mismatch>> FindMismatches(const std::set<uint64_t>& file_ids);
  Fence BuildFence(std::span<const Mismatch> mismatches) const;
  // After an expiry, makes CheckNode() apply `fence` for a limited time.
  void ActivateFence(const Fence& fence) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Passes the previous `pending_fence_` to ActivateFence().
  void ReplacePendingFence(Fence fence);
  bool IsFenced(uint64_t node_id, pid_t thread_id, TimePoint start_time);
  std::set<uint64_t> ListFormerAncestors(const Mismatch& mismatch) const;

  Client& client_;
  NodeTable& nodes_;
  KernelDirectories& kernel_;
  KernelProbe& probe_;
  BackgroundTasks& tasks_;
  const RollbackCounter count_rollbacks_;
  dev_t device_ = 0;

  // The kernel has all changes up to this version.
  std::atomic<uint64_t> applied_version_ = 0;
  std::atomic<uint64_t> applied_rollback_count_ = 0;
  // The calls of RequestUpdate() that no task has answered yet.
  std::atomic<uint64_t> update_count_ = 0;
  std::atomic<bool> needs_full_check_ = false;
  std::atomic<bool> has_probe_directory_ = false;
  // TimePoint::min() once the lookup of CacheProbeDirectory() has ended.
  std::atomic<TimePoint> caching_start_time_ = TimePoint::min();
  // Bounds the queries of CheckNode().
  FifoMutex expiry_check_mutex_;

  Mutex mutex_;
  std::shared_ptr<ReadDelegation> delegation_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<ChangeBatch> last_batch_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<ChangeBatch>();
  // For the corrections in progress, which FindMismatches() does not see because the NodeTable
  // changes before the kernel does. It applies while the delegation has expired.
  Fence pending_fence_ ABSL_GUARDED_BY(mutex_);
  Fence active_fence_ ABSL_GUARDED_BY(mutex_);
  TimePoint fence_end_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
