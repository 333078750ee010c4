#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "metadata/cluster/cluster_state.h"
#include "metadata/namespace/extent_store.h"
#include "metadata/namespace/inode_table.h"

namespace rackfs::metadata {

// Copies directory trees as of one instant, in bounded steps.
//
// The copy of a directory starts with the totals of its source but no entries, and is incomplete
// until it has received them. Invariant: a source entry that has not been copied yet is unchanged
// since the snapshot, with everything below it. PreserveInode() maintains it. Nothing below an
// incomplete directory may be read or changed.
//
// Lifetime: the arguments of the constructor must outlive the copier.
class TreeCopier {
 public:
  TreeCopier(InodeTable& inodes, ExtentStore& extents, const ClusterState& cluster)
      : inodes_(inodes), extents_(extents), cluster_(cluster) {}

  // Returns a detached copy of `source` without retention locks. For a directory, it will have the
  // entries that were linked before `sequence`, which identifies the snapshot. The files of a
  // snapshot that `is_by_no_purge_key` count as changed by such a key.
  InodeSlot CopyInode(InodeSlot source, uint64_t sequence, bool is_by_no_purge_key = false);

  // Must precede every change of `slot` or of its entries. Copies the inode and its ancestors into
  // the snapshots that still need them.
  void PreserveInode(InodeSlot slot);

  // Copies entries of one snapshot, or of the oldest ones, while `budget` is positive.
  void AdvanceSnapshot(uint64_t sequence, int64_t& budget);
  void AdvanceSnapshots(int64_t& budget);
  // As AdvanceSnapshots(), but every snapshot first gets an equal part of `budget`.
  void AdvanceSnapshotsEqually(int64_t& budget);

  // Ends the copying into purged directories that no later snapshot reads, while `budget` is
  // positive. Their totals become stale.
  void CancelPurgedCopies(int64_t& budget);

  // Returns the number of incomplete snapshots whose destination is charged to `team_id`.
  size_t CountPendingSnapshots(TeamId team_id) const;

  size_t GetPendingSnapshotCount() const { return incomplete_directories_.size(); }

  // True if entries are still to be copied to or from `directory`.
  bool IsCopyPending(InodeSlot directory) const;

  // Indexes the PendingCopy of `directory`.
  void AddPendingCopy(InodeSlot directory);

 private:
  // Copies `entry` of the source of `directory` if the snapshot needs it.
  void CopyEntry(InodeSlot directory, InodeSlot entry);
  void AdvanceDirectory(InodeSlot directory, int64_t& budget);
  bool IsCancellable(InodeSlot directory) const;
  void RemovePendingCopy(InodeSlot directory);

  InodeTable& inodes_;
  ExtentStore& extents_;
  const ClusterState& cluster_;
  // By snapshot sequence.
  absl::btree_map<uint64_t, absl::btree_set<InodeSlot>> incomplete_directories_;
  // Pairs of source and incomplete directory.
  absl::btree_set<std::pair<InodeSlot, InodeSlot>> copies_by_source_;
};

}  // namespace rackfs::metadata
