#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "common/clock.h"
#include "fuse/kernel/kernel_probe.h"
#include "fuse/kernel/kernel_sizes.h"
#include "fuse/node_table.h"

namespace rackfs {

// Changes the kernel's dentries of directories, from which it answers getcwd() and ".." without a
// request. Probes look up paths, and the mount answers them from the NodeTable: a directory that is
// found under another name moves there, and one that is not found is unlinked.
//
// FUSE_NOTIFY_INVAL_ENTRY cannot move a dentry. It also waits uninterruptibly for the parent's
// lock while it holds the FUSE device, so a killed mount might never exit.
//
// Thread ownership: thread-safe; MoveNode(), RetireNode() and RevokeOtherNodes() may block.
// Lifetime: the constructor's arguments must outlive it.
class KernelDirectories {
 public:
  KernelDirectories(NodeTable& nodes, KernelSizes& sizes, KernelProbe& probe)
      : nodes_(nodes), sizes_(sizes), probe_(probe) {}

  // Keep the result during a rename or removal, which holds locks while it waits for other mounts.
  std::shared_ptr<void> BeginOwnChange();

  // `path` has the entries below the root of the mount. Returns false if the kernel still holds the
  // node elsewhere.
  bool MoveNode(const NodeTable::Node& node, std::span<const FileInfo> path, TimePoint deadline);

  // Gives `state` to the node, revokes those below it, and makes getcwd() fail in all of them. With
  // kRevoked, ".." of the node fails too, for which the call waits until `revocation_deadline`.
  void RetireNode(uint64_t node_id, NodeTable::State state, TimePoint deadline,
                  TimePoint revocation_deadline);

  // A lookup during another client's rename gives a directory a second node. This mount's own
  // rename or removal changes only `node_id`, and holds the locks that a move of the others needs.
  void RevokeOtherNodes(uint64_t node_id);

  // A lookup of the former name of a directory can get its negative reply after the dentry has
  // moved. The kernel then unlinks that dentry, so that getcwd() fails, and looks the name up once
  // more. Call RelinkMovedDirectory() for every lookup but those of probes, to undo that.
  void RecordMove(uint64_t node_id, const NodeTable::Link& former_link);
  void RelinkMovedDirectory(const NodeTable::Link& link);

  // Ends the current and future waits for lookups.
  void Cancel() { is_cancelled_ = true; }

 private:
  struct Move {
    uint64_t node_id = 0;
    TimePoint expiry_time;
  };

  // Looks up the node's path, and again if that has changed or another call has come meanwhile.
  void StartRelinking(uint64_t node_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the path of the node's dentry from the root of the mount.
  std::string GetDentryPath(uint64_t node_id) const;
  void UnlinkDentry(const NodeTable::Node& node, TimePoint deadline);
  // With kNoDeadline, also waits while no path leads to the mount.
  void RevokeInode(const NodeTable::Node& node, TimePoint deadline);

  // Looks up `path` on behalf of `node`, whose dentry is at `dentry_path`. Returns DeadlineExceeded
  // if the lookup is still pending at `deadline`, or when the kernel has forgotten the node.
  absl::Status LookUpPath(const std::string& path, const NodeTable::Node& node,
                          const std::string& dentry_path, TimePoint deadline);

  NodeTable& nodes_;
  KernelSizes& sizes_;
  KernelProbe& probe_;
  std::atomic<int> own_change_count_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  Mutex mutex_;
  std::multimap<NodeTable::Link, Move> moves_ ABSL_GUARDED_BY(mutex_);
  // For each node that is being relinked, whether that must be repeated.
  std::map<uint64_t, bool> repetitions_by_node_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
