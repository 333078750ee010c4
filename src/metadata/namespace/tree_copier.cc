#include "metadata/namespace/tree_copier.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace rackfs::metadata {

InodeSlot TreeCopier::CopyInode(InodeSlot source, uint64_t sequence, bool is_by_no_purge_key) {
  Inode copy = inodes_[source];
  copy.SetField(&RareInodeFields::retain_until_unix_ms, 0);
  copy.link_sequence = sequence;
  if (copy.IsDirectory()) {
    DirectoryContent& directory = copy.GetDirectory();
    directory.team_id = kAdministratorTeamId;
    if (directory.usage.GetEntryCount() > 0) {
      directory.pending_copy =
          std::make_shared<PendingCopy>(source, sequence, "", is_by_no_purge_key);
    }
  } else {
    copy.GetFile().extents = extents_.CopyList(copy.GetFile().extents);
    copy.is_changed_by_no_purge_key |= is_by_no_purge_key;
  }
  const InodeSlot slot = inodes_.AddInode(std::move(copy), cluster_.GetEpoch());
  if (inodes_[slot].IsIncomplete()) AddPendingCopy(slot);
  return slot;
}

void TreeCopier::PreserveInode(InodeSlot slot) {
  if (copies_by_source_.empty()) return;
  absl::InlinedVector<InodeSlot, 16> ancestry;
  for (; slot != kRootSlot && inodes_[slot].state == InodeState::kLinked;
       slot = inodes_[slot].parent) {
    ancestry.push_back(slot);
  }
  // From the top down, because copying a directory makes it the source of a new pending copy.
  for (size_t index = ancestry.size(); index-- > 0;) {
    const InodeSlot parent = inodes_[ancestry[index]].parent;
    for (auto copy = copies_by_source_.lower_bound({parent, 0});
         copy != copies_by_source_.end() && copy->first == parent;) {
      const InodeSlot directory = copy->second;
      CopyEntry(directory, ancestry[index]);
      copy = copies_by_source_.upper_bound({parent, directory});
    }
  }
}

void TreeCopier::AdvanceSnapshot(uint64_t sequence, int64_t& budget) {
  while (budget > 0) {
    const auto snapshot = incomplete_directories_.find(sequence);
    if (snapshot == incomplete_directories_.end()) return;
    const InodeSlot directory = *snapshot->second.begin();
    // An incomplete source belongs to an older snapshot, which has to finish first.
    if (inodes_[inodes_[directory].GetDirectory().pending_copy->source].IsIncomplete()) return;
    AdvanceDirectory(directory, budget);
  }
}

void TreeCopier::AdvanceSnapshots(int64_t& budget) {
  for (auto snapshot = incomplete_directories_.begin();
       budget > 0 && snapshot != incomplete_directories_.end();) {
    const uint64_t sequence = snapshot->first;
    AdvanceSnapshot(sequence, budget);
    snapshot = incomplete_directories_.upper_bound(sequence);
  }
}

void TreeCopier::AdvanceSnapshotsEqually(int64_t& budget) {
  std::vector<uint64_t> sequences;
  for (const auto& [sequence, directories] : incomplete_directories_) sequences.push_back(sequence);
  const int64_t part = budget / std::max<int64_t>(std::ssize(sequences), 1);
  for (const uint64_t sequence : sequences) {
    int64_t remainder = part;
    AdvanceSnapshot(sequence, remainder);
    budget -= part - remainder;
  }
  AdvanceSnapshots(budget);
}

void TreeCopier::CancelPurgedCopies(int64_t& budget) {
  // Newest first, because a snapshot keeps the older ones that it reads from being cancelled.
  for (auto end = incomplete_directories_.end();
       budget > 0 && end != incomplete_directories_.begin();) {
    const auto snapshot = std::prev(end);
    const uint64_t sequence = snapshot->first;
    if (const InodeSlot directory = *snapshot->second.begin(); IsCancellable(directory)) {
      RemovePendingCopy(directory);
      --budget;
      end = incomplete_directories_.upper_bound(sequence);
    } else {
      end = snapshot;
    }
  }
}

size_t TreeCopier::CountPendingSnapshots(TeamId team_id) const {
  return std::ranges::count_if(incomplete_directories_, [&](const auto& snapshot) {
    return inodes_.LocateInode(*snapshot.second.begin()).team_id == team_id;
  });
}

bool TreeCopier::IsCopyPending(InodeSlot directory) const {
  const auto copy = copies_by_source_.lower_bound({directory, 0});
  return inodes_[directory].IsIncomplete() ||
         (copy != copies_by_source_.end() && copy->first == directory);
}

void TreeCopier::AddPendingCopy(InodeSlot directory) {
  const PendingCopy& copy = *inodes_[directory].GetDirectory().pending_copy;
  incomplete_directories_[copy.sequence].insert(directory);
  copies_by_source_.insert({copy.source, directory});
}

void TreeCopier::CopyEntry(InodeSlot directory, InodeSlot entry) {
  const DirectoryContent& content = inodes_[directory].GetDirectory();
  const PendingCopy& copy = *content.pending_copy;
  if (inodes_[entry].link_sequence >= copy.sequence ||
      inodes_.GetEntries().FindChild(directory, inodes_[entry].GetName())) {
    return;
  }
  const int64_t snapshot_time_unix_ns = content.snapshot_time_unix_ns;
  const InodeSlot slot = CopyInode(entry, copy.sequence, copy.is_by_no_purge_key);
  Inode& inode = inodes_.GetMutable(slot);
  inode.parent = directory;
  // The link history stays, because the usage of `directory` includes it.
  inode.SetField(&RareInodeFields::recovery_time_unix_ms, 0);
  if (inode.IsDirectory()) inode.GetDirectory().snapshot_time_unix_ns = snapshot_time_unix_ns;
  inodes_.AttachInode(slot, InodeState::kLinked);
}

void TreeCopier::AdvanceDirectory(InodeSlot directory, int64_t& budget) {
  PendingCopy copy = *inodes_[directory].GetDirectory().pending_copy;
  std::vector<InodeSlot> entries;
  bool is_complete = true;
  // No name contains a NUL, so this is the smallest key above the cursor.
  inodes_.GetEntries().VisitChildren(copy.source, copy.cursor + '\0', [&](InodeSlot entry) {
    is_complete = budget > 0;
    if (!is_complete) return false;
    entries.push_back(entry);
    budget -= inodes_[entry].GetProcessingCost();
    return true;
  });
  for (const InodeSlot entry : entries) CopyEntry(directory, entry);
  --budget;

  if (!is_complete) {
    copy.cursor = GetSortKey(inodes_[entries.back()]);
    inodes_.GetMutable(directory).GetDirectory().pending_copy =
        std::make_shared<PendingCopy>(std::move(copy));
    return;
  }
  RemovePendingCopy(directory);
}

bool TreeCopier::IsCancellable(InodeSlot directory) const {
  if (inodes_.LocateInode(directory).state != InodeState::kReleased) return false;
  const auto get_sequence = [&](InodeSlot slot) {
    return inodes_[slot].GetDirectory().pending_copy->sequence;
  };
  for (InodeSlot source = directory; source != kRootSlot; source = inodes_[source].parent) {
    for (auto copy = copies_by_source_.lower_bound({source, 0});
         copy != copies_by_source_.end() && copy->first == source; ++copy) {
      if (get_sequence(copy->second) > get_sequence(directory)) return false;
    }
  }
  return true;
}

void TreeCopier::RemovePendingCopy(InodeSlot directory) {
  const PendingCopy copy =
      *std::exchange(inodes_.GetMutable(directory).GetDirectory().pending_copy, nullptr);
  copies_by_source_.erase({copy.source, directory});
  const auto snapshot = incomplete_directories_.find(copy.sequence);
  snapshot->second.erase(directory);
  if (snapshot->second.empty()) incomplete_directories_.erase(snapshot);
}

}  // namespace rackfs::metadata
