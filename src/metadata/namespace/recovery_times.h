#pragma once

#include <cstdint>

#include "metadata/namespace/inode_table.h"

// The times by which the recovery from a --no-purge key decides what a tree had at a given time.
namespace rackfs::metadata {

// Returns when a snapshot created the directory in `slot`, or that of the file, or zero.
int64_t GetSnapshotTimeUnixNs(const InodeTable& inodes, InodeSlot slot);

// Returns the later of that time and the change time.
int64_t GetArrivalTimeUnixNs(const InodeTable& inodes, InodeSlot slot);

// Returns the period that the trashed file in `slot` keeps after a recovery to
// `recovery_time_unix_ms`: that of an earlier recovery, unless the last one includes that time.
LinkPeriod SelectEarlierPeriod(const InodeTable& inodes, InodeSlot slot,
                               int64_t recovery_time_unix_ms);

}  // namespace rackfs::metadata
