#include "fuse/directory_table.h"

#include "common/constants.h"
#include "common/status.h"
#include "fuse/posix_mapping.h"

namespace rackfs {

absl::StatusOr<std::string> DirectoryTable::GetPath(uint64_t inode) const {
  const MutexLock lock(mutex_);
  std::string path;
  // Renames by other clients can leave a cycle in the table, hence the bound.
  for (size_t depth = 0; inode != kRootInode; ++depth) {
    const auto directory = directories_.find(inode);
    if (directory == directories_.end() || depth > kMaxPathDepth) {
      return absl::NotFoundError("directory was removed");
    }
    path.insert(0, "/" + directory->second.link.second);
    inode = directory->second.link.first;
  }
  return root_path_ + path;
}

absl::StatusOr<std::string> DirectoryTable::GetPath(const Link& link) const {
  ASSIGN_OR_RETURN(const std::string parent_path, GetPath(link.first));
  return parent_path + "/" + link.second;
}

void DirectoryTable::AddLookup(uint64_t inode, const Link& link) {
  const MutexLock lock(mutex_);
  ++directories_[inode].lookup_count;
  SetLink(inode, link);
}

void DirectoryTable::ForgetLookups(uint64_t inode, uint64_t lookup_count) {
  const MutexLock lock(mutex_);
  const auto directory = directories_.find(inode);
  if (directory == directories_.end()) return;
  directory->second.lookup_count -= lookup_count;
  if (directory->second.lookup_count != 0) return;
  inodes_.erase(directory->second.link);
  directories_.erase(directory);
}

void DirectoryTable::RemoveLink(const Link& link) {
  const MutexLock lock(mutex_);
  DetachLink(link);
}

void DirectoryTable::MoveLink(const Link& source, const Link& destination) {
  const MutexLock lock(mutex_);
  if (const uint64_t inode = DetachLink(source); inode != 0) SetLink(inode, destination);
}

void DirectoryTable::SetLink(uint64_t inode, const Link& link) {
  Directory& directory = directories_[inode];
  if (directory.link == link) return;
  inodes_.erase(directory.link);
  DetachLink(link);
  directory.link = link;
  inodes_[link] = inode;
}

uint64_t DirectoryTable::DetachLink(const Link& link) {
  const auto entry = inodes_.extract(link);
  if (entry.empty()) return 0;
  directories_[entry.mapped()].link = {};
  return entry.mapped();
}

}  // namespace rackfs
