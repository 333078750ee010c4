#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include <absl/container/btree_map.h>

#include "metadata/namespace/inode_table.h"

namespace rackfs::metadata {

// Below feature level 3, a removal with `removes_empty_parents` leaves the parents to later
// commands. This class knows the directories that await those, so that a tree listing can omit them
// and the leader can remove them if the client does not. It is not in snapshots and differs between
// masters, so no result of a command may depend on it.
//
// Lifetime: `inodes` must outlive it.
class EmptiedDirectories {
 public:
  explicit EmptiedDirectories(const InodeTable& inodes) : inodes_(inodes) {}

  // Called for the parent after such a removal. Ignores a directory that level 3 would keep. Any
  // later change of the directory ends its membership.
  void AddDirectory(InodeSlot slot);

  // Returns true if the removal of the members and of their empty parents would remove `slot`.
  bool AwaitsRemoval(InodeSlot slot) const;

  // Returns true if the directory `slot` has no entries but those that await removal.
  bool AppearsEmpty(InodeSlot slot) const;

  bool IsMember(FileId file_id) const;
  // In ascending order.
  std::vector<FileId> ListMembers() const;

 private:
  struct Stamp {
    bool operator==(const Stamp&) const = default;

    uint64_t link_sequence = 0;
    int64_t modification_time_unix_ns = 0;
  };

  Stamp GetStamp(InodeSlot slot) const;
  bool IsImplicitDirectory(InodeSlot slot) const;

  const InodeTable& inodes_;
  // Includes former members, which AddDirectory() erases at `cleanup_size_`.
  absl::btree_map<FileId, Stamp> stamps_;
  size_t cleanup_size_ = 0;
};

}  // namespace rackfs::metadata
