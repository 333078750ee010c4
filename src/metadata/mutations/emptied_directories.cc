#include "metadata/mutations/emptied_directories.h"

#include <optional>
#include <utility>

namespace rackfs::metadata {

void EmptiedDirectories::AddDirectory(InodeSlot slot) {
  if (!IsImplicitDirectory(slot) || inodes_[slot].GetUsage().GetEntryCount() > 1) return;
  stamps_[inodes_.GetFileId(slot)] = GetStamp(slot);
  if (stamps_.size() < cleanup_size_) return;
  // IsMember() searches `stamps_`, which absl::erase_if() leaves inconsistent until it returns.
  absl::btree_map<FileId, Stamp> member_stamps;
  for (const FileId file_id : ListMembers()) member_stamps.emplace(file_id, stamps_.at(file_id));
  stamps_ = std::move(member_stamps);
  cleanup_size_ = 2 * stamps_.size();
}

bool EmptiedDirectories::AwaitsRemoval(InodeSlot slot) const {
  if (stamps_.empty() || !IsImplicitDirectory(slot)) return false;
  if (inodes_[slot].GetUsage().GetEntryCount() == 1) return IsMember(inodes_.GetFileId(slot));
  return AppearsEmpty(slot);
}

bool EmptiedDirectories::AppearsEmpty(InodeSlot slot) const {
  const Inode& directory = inodes_[slot];
  if (directory.GetUsage().file_count > 0 || directory.IsIncomplete()) return false;
  bool is_empty = true;
  inodes_.GetEntries().VisitChildren(
      slot, "", [&](InodeSlot child) { return is_empty = AwaitsRemoval(child); });
  return is_empty;
}

std::vector<FileId> EmptiedDirectories::ListMembers() const {
  std::vector<FileId> file_ids;
  for (const auto& [file_id, stamp] : stamps_) {
    if (IsMember(file_id)) file_ids.push_back(file_id);
  }
  return file_ids;
}

EmptiedDirectories::Stamp EmptiedDirectories::GetStamp(InodeSlot slot) const {
  return {inodes_[slot].link_sequence, inodes_[slot].modification_time_unix_ns};
}

bool EmptiedDirectories::IsImplicitDirectory(InodeSlot slot) const {
  const Inode& inode = inodes_[slot];
  return inode.IsDirectory() && inode.attributes == nullptr && inode.parent != kRootSlot;
}

bool EmptiedDirectories::IsMember(FileId file_id) const {
  const auto stamp = stamps_.find(file_id);
  const std::optional<InodeSlot> slot = inodes_.FindInode(file_id);
  return stamp != stamps_.end() && slot && stamp->second == GetStamp(*slot) &&
         IsImplicitDirectory(*slot) && inodes_[*slot].GetUsage().GetEntryCount() == 1 &&
         inodes_.LocateInode(*slot).state == InodeState::kLinked;
}

}  // namespace rackfs::metadata
