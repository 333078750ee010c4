#pragma once

#include <cstdint>

#include "metadata/namespace/inode_table.h"
#include "proto/master.pb.h"

// The times by which the recovery from a --no-purge key decides what a tree had at a given time.
namespace rackfs::metadata {

// Returns when a snapshot created the directory in `slot`, or that of the file, or zero.
int64_t GetSnapshotTimeUnixNs(const InodeTable& inodes, InodeSlot slot);

// Returns the later of that time and the change time.
int64_t GetArrivalTimeUnixNs(const InodeTable& inodes, InodeSlot slot);

// Returns what the recoveries of `inode` have recorded.
proto::LinkHistory DecodeLinkHistory(const Inode& inode);

// Returns the history of the file in `slot`, which is at or below a trash entry, with the period
// that the deletion has ended. That period has its path, but nothing about a recovery.
proto::LinkHistory ExtendLinkHistory(const InodeTable& inodes, InodeSlot slot);

}  // namespace rackfs::metadata
