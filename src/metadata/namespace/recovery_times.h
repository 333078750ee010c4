#pragma once

#include <cstdint>

#include "metadata/namespace/inode_table.h"

// The times by which the recovery from a --no-purge key decides what a tree had at a given time.
namespace rackfs::metadata {

// Returns when a snapshot created the directory in `slot`, or that of the file, or zero.
int64_t GetSnapshotTimeUnixNs(const InodeTable& inodes, InodeSlot slot);

// Returns the later of that time and the change time.
int64_t GetArrivalTimeUnixNs(const InodeTable& inodes, InodeSlot slot);

// Returns the period that the trashed file in `slot` keeps after a recovery: from its first arrival
// with this content to its last deletion. That includes any earlier stay in the trash. A
// `recovery_time_unix_ms` before its last arrival extends nothing.
LinkPeriod ExtendEarlierPeriod(const InodeTable& inodes, InodeSlot slot,
                               int64_t recovery_time_unix_ms);

}  // namespace rackfs::metadata
