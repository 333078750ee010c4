#include "metadata/namespace/file_tree.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "metadata/namespace/recovery_times.h"
#include "metadata/namespace/replacement_time.h"

namespace rackfs::metadata {

InodeSlot FileTree::CreateFile(ExtentList extents) {
  const uint64_t version = tables_.IssueSequence();
  return tables_.inodes.AddInode({.content = FileContent{std::move(extents), version},
                                  .modification_time_unix_ns = GetTimeUnixNs()},
                                 tables_.cluster.GetEpoch());
}

InodeSlot FileTree::CreateDirectory(TeamId team_id) {
  return tables_.inodes.AddInode({.content = DirectoryPointer({.team_id = team_id}),
                                  .modification_time_unix_ns = GetTimeUnixNs()},
                                 tables_.cluster.GetEpoch());
}

void FileTree::LinkInode(InodeSlot slot, InodeSlot parent, std::string_view name) {
  AddEntry(slot, parent, name);
  tables_.inodes.UpdatePathBounds(parent);
  PropagateRetention(slot);
}

void FileTree::LinkInodeWithParents(InodeSlot slot, InodeSlot parent,
                                    std::span<const std::string_view> names) {
  // The bounds of every new directory change with the last link, which updates all of them once.
  for (const std::string_view name : names.first(names.size() - 1)) {
    const InodeSlot directory = CreateDirectory();
    AddEntry(directory, parent, name);
    parent = directory;
  }
  LinkInode(slot, parent, names.back());
}

void FileTree::AddEntry(InodeSlot slot, InodeSlot parent, std::string_view name) {
  DetachInode(slot);
  ModifyInode(parent).modification_time_unix_ns = GetTimeUnixNs();
  Inode& inode = RecordChange(slot);
  if (inode.extras.GetFields().link_history)
    inode.SetField(&RareInodeFields::link_history, nullptr);
  inode.parent = parent;
  inode.name = InodeName(name);
  inode.link_sequence = tables_.IssueSequence();
  if (inode.GetUsage().GetEntryCount() > 1 && tables_.cluster.HasFeatureLevel(kFeatureLevel3)) {
    inode.GetDirectory().move_time_unix_ns = inode.change_time_unix_ns;
  }
  AttachInode(slot, InodeState::kLinked);
  RecordTreeChange(tables_, slot, ChangeHistory::Kind::kLinked);
}

void FileTree::StageFile(InodeSlot slot, std::string key, Detachment detachment) {
  DetachInode(slot);
  Inode& inode = tables_.inodes.GetMutable(slot);
  inode.name = InodeName(key);
  detachment.time_unix_ms = tables_.cluster.GetLatestTimeUnixMs();
  inode.SetField(&RareInodeFields::detachment, std::make_shared<Detachment>(std::move(detachment)));
  AttachInode(slot, InodeState::kStaged);
}

void FileTree::TrashInode(InodeSlot slot, std::string path, std::optional<TeamId> team_id,
                          std::string renamed_path) {
  Detachment detachment = {.team_id = team_id ? *team_id : tables_.inodes.LocateInode(slot).team_id,
                           .time_unix_ms = tables_.cluster.GetLatestTimeUnixMs(),
                           .path = std::move(path),
                           .renamed_path = std::move(renamed_path)};
  if (tables_.cluster.HasFeatureLevel(kFeatureLevel5)) {
    detachment.previous_change_time_unix_ns = GetArrivalTimeUnixNs(tables_.inodes, slot);
  }
  DetachInode(slot);
  Inode& inode = AdvanceChangeTime(slot);
  inode.SetField(&RareInodeFields::detachment, std::make_shared<Detachment>(std::move(detachment)));
  inode.link_sequence = tables_.IssueSequence();
  AttachInode(slot, InodeState::kTrashed);
}

void FileTree::ReleaseInode(InodeSlot slot) {
  const TeamId team_id = tables_.inodes.LocateInode(slot).team_id;
  DetachInode(slot);
  tables_.inodes.GetMutable(slot).SetField(&RareInodeFields::releasing_team_id, team_id);
  AttachInode(slot, InodeState::kReleased);
}

Inode& FileTree::ModifyInode(InodeSlot slot) {
  RecordTreeChange(tables_, slot, ChangeHistory::Kind::kModified);
  tables_.copier.PreserveInode(slot);
  if (tables_.inodes[slot].extras.GetFields().link_history) SetLinkHistory(slot, nullptr);
  return RecordChange(slot);
}

void FileTree::SetLinkHistory(InodeSlot slot, std::shared_ptr<const std::string> history) {
  Inode& inode = tables_.inodes.GetMutable(slot);
  const Usage old_usage = inode.GetUsage();
  inode.SetField(&RareInodeFields::link_history, std::move(history));
  AddUsage(slot, inode.GetUsage() - old_usage);
}

Inode& FileTree::RecordChange(InodeSlot slot) {
  Inode& inode = AdvanceChangeTime(slot);
  inode.is_changed_by_no_purge_key = has_no_purge_key_ && !inode.IsDirectory();
  return inode;
}

Inode& FileTree::AdvanceChangeTime(InodeSlot slot) {
  Inode& inode = tables_.inodes.GetMutable(slot);
  if (!tables_.cluster.HasFeatureLevel(kFeatureLevel2)) return inode;
  // An incremental backup misses a change whose time is too early, so this is an upper bound.
  constexpr int64_t kMaxTime = std::numeric_limits<int64_t>::max();
  inode.change_time_unix_ns = std::max(std::min(inode.change_time_unix_ns, kMaxTime - 1) + 1,
                                       ToChangeTimeUnixNs(tables_.cluster.GetLatestTimeUnixMs()));
  return inode;
}

void FileTree::SetAttributes(InodeSlot slot, std::string_view attributes) {
  Inode& inode = ModifyInode(slot);
  const Usage old_usage = inode.GetUsage();
  inode.extras.SetAttributes(attributes);
  AddUsage(slot, inode.GetUsage() - old_usage);
}

void FileTree::ChangeExtents(InodeSlot slot, absl::FunctionRef<void(ExtentList&)> change) {
  tables_.extents.SetOwner(tables_.inodes.LocateInode(slot).team_id);
  Inode& inode = tables_.inodes.GetMutable(slot);
  const Usage old_usage = inode.GetUsage();
  change(inode.GetFile().extents);
  AddUsage(slot, inode.GetUsage() - old_usage);
}

void FileTree::ModifyContent(InodeSlot slot, bool is_rewrite,
                             absl::FunctionRef<void(ExtentList&)> change) {
  if (is_rewrite) CopyHeldFile(tables_, *this, slot);
  Inode& inode = ModifyInode(slot);
  FileContent& file = inode.GetFile();
  ChangeExtents(slot, change);
  file.version = tables_.IssueSequence();
  if (is_rewrite) inode.SetField(&RareInodeFields::rewrite_version, file.version);
  inode.modification_time_unix_ns = GetTimeUnixNs();
  if (tables_.inodes[slot].state == InodeState::kStaged) TouchStagingFile(slot);
}

InodeSlot FileTree::ReissueStagingFile(InodeSlot slot) {
  Detachment detachment = *tables_.inodes[slot].GetDetachment();
  ExtentList extents;
  ChangeExtents(slot, [&](ExtentList& list) { std::swap(list, extents); });
  ReleaseInode(slot);
  const InodeSlot new_slot = CreateFile();
  const Inode& old_inode = tables_.inodes[slot];
  std::string key(old_inode.GetName());
  const std::string attributes = old_inode.extras.GetAttributes();
  Inode& new_inode = tables_.inodes.GetMutable(new_slot);
  new_inode.extras.SetAttributes(attributes);
  new_inode.GetFile().extents = std::move(extents);
  StageFile(new_slot, std::move(key), std::move(detachment));
  return new_slot;
}

void FileTree::SetStagingRole(InodeSlot slot, StagingRole role) {
  const Inode& inode = tables_.inodes[slot];
  Detachment detachment = *inode.GetDetachment();
  detachment.staging_role = role;
  StageFile(slot, std::string(inode.GetName()), std::move(detachment));
}

void FileTree::TouchStagingFile(InodeSlot slot) {
  const Inode& inode = tables_.inodes[slot];
  if (!inode.GetName().empty())
    StageFile(slot, std::string(inode.GetName()), *inode.GetDetachment());
}

void FileTree::ExtendRetention(InodeSlot slot, int64_t retain_until_unix_ms) {
  ModifyInode(slot).SetField(&RareInodeFields::retain_until_unix_ms, retain_until_unix_ms);
  PropagateRetention(slot);
}

void FileTree::DetachInode(InodeSlot slot) {
  InodeTable& inodes = tables_.inodes;
  const InodeState state = inodes[slot].state;
  if (state == InodeState::kDetached) return;
  if (state == InodeState::kTrashed) StoreReplacementTime(tables_, slot);
  const InodeSlot parent_slot = inodes[slot].parent;
  tables_.copier.PreserveInode(slot);
  RecordTreeChange(tables_, slot, ChangeHistory::Kind::kUnlinked);
  EndReadOnlyTreesBelow(slot);
  AddUsage(slot, -inodes[slot].GetUsage());
  inodes.DetachInode(slot);
  if (state != InodeState::kLinked) return;
  RecordChange(parent_slot).modification_time_unix_ns = GetTimeUnixNs();
  inodes.UpdatePathBounds(parent_slot);
}

void FileTree::AttachInode(InodeSlot slot, InodeState state) {
  tables_.inodes.AttachInode(slot, state);
  AddUsage(slot, tables_.inodes[slot].GetUsage());
}

void FileTree::AddUsage(InodeSlot slot, const Usage& change) {
  InodeTable& inodes = tables_.inodes;
  const InodeSlot changed_slot = slot;
  // The root has no total, because the sum over all teams could overflow.
  while (inodes[slot].parent != kRootSlot) {
    slot = inodes[slot].parent;
    inodes.GetMutable(slot).GetDirectory().usage += change;
  }
  const InodeLocation location = inodes.LocateInode(slot);
  if (location.state == InodeState::kDetached) return;
  if (change.byte_count != 0) EndReadOnlyTreesAbove(changed_slot, location.team_id);
  tables_.teams.AddUsage(location, change);
  tables_.inode_memory.AddBytes(location.team_id, change.memory_bytes);
}

void FileTree::EndReadOnlyTreesBelow(InodeSlot slot) {
  const InodeTable& inodes = tables_.inodes;
  // A snapshot and its ancestors keep their retention date after it has passed.
  if (inodes[slot].GetRetainUntilUnixMs() == 0) return;
  const TeamId team_id = inodes.LocateInode(slot).team_id;
  tables_.teams.RemoveReadOnlyTree(team_id, inodes.GetFileId(slot));
  if (!inodes[slot].IsDirectory()) return;
  tables_.teams.RemoveReadOnlyTrees(
      team_id, [&](FileId file_id, const ReadOnlyTree&) { return ContainsInode(slot, file_id); });
}

bool FileTree::ContainsInode(InodeSlot directory, FileId file_id) const {
  InodeSlot slot = tables_.inodes.FindInode(file_id).value_or(kRootSlot);
  while (slot != directory && slot != kRootSlot) slot = tables_.inodes[slot].parent;
  return slot == directory;
}

void FileTree::EndReadOnlyTreesAbove(InodeSlot slot, TeamId team_id) {
  if (tables_.teams[team_id].read_only_trees.empty()) return;
  for (; slot != kRootSlot; slot = tables_.inodes[slot].parent) {
    tables_.teams.RemoveReadOnlyTree(team_id, tables_.inodes.GetFileId(slot));
  }
}

void FileTree::PropagateRetention(InodeSlot slot) {
  InodeTable& inodes = tables_.inodes;
  const int64_t retain_until_unix_ms = inodes[slot].GetRetainUntilUnixMs();
  for (InodeSlot ancestor = inodes[slot].parent;
       ancestor != kRootSlot && inodes[ancestor].GetRetainUntilUnixMs() < retain_until_unix_ms;
       ancestor = inodes[ancestor].parent) {
    inodes.GetMutable(ancestor).SetField(&RareInodeFields::retain_until_unix_ms,
                                         retain_until_unix_ms);
  }
}

}  // namespace rackfs::metadata
