#pragma once

#include <algorithm>
#include <cstdint>

#include "metadata/changes/directory_history.h"
#include "metadata/changes/removal_history.h"
#include "metadata/changes/tree_tracking.h"
#include "metadata/cluster/cluster_state.h"
#include "metadata/namespace/extent_store.h"
#include "metadata/namespace/inode_table.h"
#include "metadata/namespace/lock_table.h"
#include "metadata/namespace/tree_copier.h"
#include "metadata/teams/session_table.h"
#include "metadata/teams/team_table.h"

namespace rackfs::metadata {

// From feature level 5 on. Nobody confirms a shorter `trash.lifetime` in the configuration files,
// so that applies only to later deletions.
struct TrashLifetimes {
  // The last proto::MaintainNamespace.file_trash_lifetime_ms.
  uint64_t file_lifetime_ms = 0;
  // The entries that were deleted up to this time stay for at least `earlier_lifetime_ms`.
  int64_t shortening_unix_ms = 0;
  uint64_t earlier_lifetime_ms = 0;
};

// The whole replicated state. Its members refer to each other, so it cannot be moved.
struct Tables {
  // Returns a number above all earlier ones, even those that a restore of an older state has
  // forgotten. Session ids, key ids, file versions and link sequences are such numbers.
  uint64_t IssueSequence() {
    return last_sequence = std::max(last_sequence + 1, GetEpochStartSequence());
  }

  uint64_t GetEpochStartSequence() const {
    uint64_t min_sequence = uint64_t{cluster.GetEpoch()} << 55;
    // Two restores of one state can have the same epoch, but not the same time in seconds. The time
    // leaves half of the range below kReadOnlyKeyFlag for counting.
    if (cluster.HasFeatureLevel(kFeatureLevel3)) {
      min_sequence |= (cluster.GetRestoreEpoch() << 21) % (kReadOnlyKeyFlag / 2);
    }
    return min_sequence;
  }

  ClusterState cluster;
  TeamTable teams{cluster};
  SessionTable sessions;
  LockTable locks{sessions};
  // See proto::UpdateDelegationGroups.
  absl::btree_set<uint32_t> delegation_groups;
  DirectoryHistory directory_history;
  RemovalHistory removal_history;
  TreeTracking tree_tracking;
  ExtentStore extents{cluster};
  InodeTable inodes;
  // Includes released inodes, and those that tree snapshots have yet to copy.
  MemoryLedger inode_memory;
  TreeCopier copier{inodes, extents, cluster};
  uint64_t last_sequence = kInitialAdministratorKeyId;
  // The sequence of the last SetStorageClass, or zero.
  uint64_t storage_rule_version = 0;
  TrashLifetimes trash_lifetimes;
};

}  // namespace rackfs::metadata
