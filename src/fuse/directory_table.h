#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <unordered_map>
#include <utility>

#include <absl/status/statusor.h>

#include "common/mutex.h"

namespace rackfs {

// Maps the directory inodes that the kernel holds to paths, by which the cluster names directories.
//
// Thread ownership: thread-safe.
class DirectoryTable {
 public:
  // A name in the directory with the inode `first`.
  using Link = std::pair<uint64_t, std::string>;

  explicit DirectoryTable(std::string root_path) : root_path_(std::move(root_path)) {}

  // Returns NotFound if the directory or an ancestor has been removed or replaced.
  absl::StatusOr<std::string> GetPath(uint64_t inode) const;
  absl::StatusOr<std::string> GetPath(const Link& link) const;

  // Records that a lookup found the directory `inode` at `link`.
  void AddLookup(uint64_t inode, const Link& link);

  // Ignores an inode that is not in the table.
  void ForgetLookups(uint64_t inode, uint64_t lookup_count);

  // These ignore links that do not name a directory in the table.
  void RemoveLink(const Link& link);
  void MoveLink(const Link& source, const Link& destination);

 private:
  struct Directory {
    // The parent is zero after removal.
    Link link;
    uint64_t lookup_count = 0;
  };

  void SetLink(uint64_t inode, const Link& link) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  // Returns the inode that `link` named, or zero.
  uint64_t DetachLink(const Link& link) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::string root_path_;
  mutable Mutex mutex_;
  std::unordered_map<uint64_t, Directory> directories_ ABSL_GUARDED_BY(mutex_);
  std::map<Link, uint64_t> inodes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
