#include "metadata/namespace/inode_table.h"

#include <algorithm>
#include <array>

#include "common/parallel_ranges.h"

namespace rackfs::metadata {
namespace {

// The high 8 bits of a generation are the epoch. A slot is retired when the rest is exhausted.
constexpr int kEpochShift = 24;
constexpr uint32_t kCounterMask = (uint32_t{1} << kEpochShift) - 1;

TrashKey MakeTrashKey(const Inode& inode) {
  return {inode.GetDetachment()->team_id, inode.GetDetachment()->path + "/", inode.link_sequence};
}

std::array<TeamId, 3> GetViewingTeams(const Detachment& staging) {
  return {staging.creator_team_id, staging.team_id, kAdministratorTeamId};
}

}  // namespace

std::optional<InodeSlot> InodeTable::FindInode(FileId file_id) const {
  const auto slot = static_cast<InodeSlot>(file_id);
  if (slot >= inodes_.GetSize() || inodes_[slot].state == InodeState::kFree ||
      GetFileId(slot) != file_id) {
    return std::nullopt;
  }
  return slot;
}

InodeLocation InodeTable::LocateInode(InodeSlot slot) const {
  InodeLocation location;
  const Inode* inode = &inodes_[slot];
  while (inode->state == InodeState::kLinked && inode->parent != kRootSlot) {
    inode = &inodes_[inode->parent];
    location.has_incomplete_ancestor |= inode->IsIncomplete();
  }
  location.state = inode->state;
  if (inode->GetDetachment()) {
    location.team_id = inode->GetDetachment()->team_id;
    location.staging_role = inode->GetDetachment()->staging_role;
  } else if (inode->state == InodeState::kReleased) {
    location.team_id = inode->GetReleasingTeamId();
  } else if (inode->IsDirectory()) {
    location.team_id = inode->GetDirectory().team_id;
  }
  return location;
}

InodeSlot InodeTable::AddInode(Inode inode, uint32_t epoch) {
  absl::btree_set<InodeSlot>& free_slots = indexes_.free_slots;
  const InodeSlot slot = free_slots.empty() ? static_cast<InodeSlot>(inodes_.AddElement())
                                            : free_slots.extract(free_slots.begin()).value();
  inode.generation = std::max(inodes_[slot].generation + 1, epoch << kEpochShift);
  inode.state = InodeState::kDetached;
  inodes_.GetMutable(slot) = std::move(inode);
  return slot;
}

void InodeTable::AttachInode(InodeSlot slot, InodeState state) {
  Inode& inode = inodes_.GetMutable(slot);
  if (state == InodeState::kFree) inode = {.generation = inode.generation};
  inode.state = state;
  if (state != InodeState::kLinked) {
    IndexInode(slot);
  } else if (slot != kRootSlot) {
    entries_.AddEntry(slot);
    path_bounds_.AddEntry(inode);
  }
}

void InodeTable::DetachInode(InodeSlot slot) {
  Inode& inode = inodes_.GetMutable(slot);
  if (inode.state == InodeState::kStaged) {
    for (const TeamId team_id : GetViewingTeams(*inode.GetDetachment())) {
      indexes_.visible_staging.erase({team_id, slot});
    }
  }
  if (inode.state == InodeState::kLinked) {
    entries_.RemoveEntry(slot);
    path_bounds_.RemoveEntry(inode);
  } else if (inode.state == InodeState::kReleased) {
    indexes_.released_slots.erase(slot);
  } else if (inode.state == InodeState::kTrashed) {
    indexes_.trash.erase(MakeTrashKey(inode));
    indexes_.trash_expiry.erase({inode.GetDetachment()->time_unix_ms, slot});
  } else if (inode.GetName().empty()) {
    const auto session = indexes_.session_staging.find(inode.GetDetachment()->session_id);
    session->second.erase(slot);
    if (session->second.empty()) indexes_.session_staging.erase(session);
  } else {
    indexes_.keyed_staging.erase(
        {inode.GetDetachment()->creator_team_id, std::string(inode.GetName())});
    indexes_.staging_expiry.erase({inode.GetDetachment()->time_unix_ms, slot});
  }
  inode.state = InodeState::kDetached;
  inode.parent = kRootSlot;
  inode.SetField(&RareInodeFields::detachment, nullptr);
}

void InodeTable::UpdatePathBounds(InodeSlot directory) {
  for (; directory != kRootSlot; directory = inodes_[directory].parent) {
    const PathBounds bounds = path_bounds_.GetBounds(directory);
    if (bounds == inodes_[directory].GetDirectory().path_bounds) return;
    Inode& inode = inodes_.GetMutable(directory);
    path_bounds_.RemoveEntry(inode);
    inode.GetDirectory().path_bounds = bounds;
    path_bounds_.AddEntry(inode);
  }
}

bool InodeTable::RebuildIndexes() {
  const auto is_unlinked = [&](InodeSlot slot) {
    return inodes_[slot].state != InodeState::kLinked;
  };
  for (const InodeSlot slot : SelectIndexesInParallel(inodes_.GetSize(), is_unlinked)) {
    if (!IndexInode(slot)) return false;
  }
  return entries_.Rebuild([&](const Inode& entry) { path_bounds_.AddEntry(entry); });
}

bool InodeTable::IndexInode(InodeSlot slot) {
  const Inode& inode = inodes_[slot];
  if (inode.state == InodeState::kFree) {
    if ((inode.generation & kCounterMask) != kCounterMask) indexes_.free_slots.insert(slot);
    return true;
  }
  if (inode.state == InodeState::kReleased) return indexes_.released_slots.insert(slot).second;

  const Detachment& detachment = *inode.GetDetachment();
  if (inode.state == InodeState::kTrashed) {
    indexes_.trash_expiry.insert({detachment.time_unix_ms, slot});
    return indexes_.trash.insert({MakeTrashKey(inode), slot}).second;
  }
  for (const TeamId team_id : GetViewingTeams(detachment)) {
    indexes_.visible_staging.insert({team_id, slot});
  }
  if (inode.GetName().empty()) {
    return indexes_.session_staging[detachment.session_id].insert(slot).second;
  }
  indexes_.staging_expiry.insert({detachment.time_unix_ms, slot});
  return indexes_.keyed_staging
      .insert({{detachment.creator_team_id, std::string(inode.GetName())}, slot})
      .second;
}

}  // namespace rackfs::metadata
