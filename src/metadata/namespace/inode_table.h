#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "metadata/namespace/directory_index.h"
#include "metadata/namespace/inode.h"
#include "metadata/namespace/path_bound_index.h"

namespace rackfs::metadata {

struct TrashKey {
  bool operator<(const TrashKey& other) const {
    return std::tie(team_id, path, sequence) < std::tie(other.team_id, other.path, other.sequence);
  }

  TeamId team_id = kAdministratorTeamId;
  // Ends with "/", so that the entries at or below a path share a prefix.
  std::string path;
  uint64_t sequence = 0;
};

// Ordered by Detachment::time_unix_ms.
using ExpiryQueue = absl::btree_set<std::pair<int64_t, InodeSlot>>;

// Derived from the inodes that are not linked.
struct InodeIndexes {
  absl::btree_set<InodeSlot> free_slots;
  absl::btree_set<InodeSlot> released_slots;
  absl::btree_map<TrashKey, InodeSlot> trash;
  ExpiryQueue trash_expiry;
  // By creator and key.
  absl::btree_map<std::pair<TeamId, std::string>, InodeSlot> keyed_staging;
  ExpiryQueue staging_expiry;
  absl::btree_map<SessionId, absl::btree_set<InodeSlot>> session_staging;
  // Each staging file under its creator, the team that is charged for it, and the administrator.
  absl::btree_set<std::pair<TeamId, InodeSlot>> visible_staging;
};

// Where the top of the tree that contains an inode is.
struct InodeLocation {
  // kLinked for the namespace.
  InodeState state = InodeState::kLinked;
  // The team to whose quota the inode is charged.
  TeamId team_id = kAdministratorTeamId;
  bool has_incomplete_ancestor = false;
  StagingRole staging_role = StagingRole::kFile;
};

// All files and directories, with indexes by state. It does no accounting; FileTree does.
class InodeTable {
 public:
  InodeTable() = default;
  InodeTable(const InodeTable&) = delete;
  InodeTable& operator=(const InodeTable&) = delete;

  size_t GetSlotCount() const { return inodes_.GetSize(); }

  // Any change of the table invalidates the reference.
  const Inode& operator[](InodeSlot slot) const { return inodes_[slot]; }

  // The state, parent, name and detachment may change only while the inode is detached.
  Inode& GetMutable(InodeSlot slot) { return inodes_.GetMutable(slot); }

  FileId GetFileId(InodeSlot slot) const { return FileId{inodes_[slot].generation} << 32 | slot; }

  // Returns nullopt if the inode has been freed, but not if it has only been released.
  std::optional<InodeSlot> FindInode(FileId file_id) const;

  // Takes time proportional to the depth of the inode.
  InodeLocation LocateInode(InodeSlot slot) const;

  const DirectoryIndex& GetEntries() const { return entries_; }
  const PathBoundIndex& GetPathBounds() const { return path_bounds_; }
  const InodeIndexes& GetIndexes() const { return indexes_; }

  // Stores `inode` as detached. Its id differs from all that were issued up to `epoch`, even from
  // those that a restore of an older state has forgotten.
  InodeSlot AddInode(Inode inode, uint32_t epoch);

  // Move an inode from kDetached to `state` and back. kFree also erases its fields.
  void AttachInode(InodeSlot slot, InodeState state);
  void DetachInode(InodeSlot slot);

  // Recomputes the path bounds of a complete `directory` and its ancestors from their entries.
  void UpdatePathBounds(InodeSlot directory);

  Inodes::Capture CaptureInodes() { return inodes_.CaptureElements(); }

  // Appends the next slots of a snapshot. RebuildIndexes() must follow the last ones.
  void LoadInodes(Inodes::Fragment inodes) { inodes_.AppendFragment(std::move(inodes)); }

  // Uses all cores for a large table. Returns false if two inodes have the same key in an index.
  bool RebuildIndexes();

 private:
  // Returns false if the key of the inode was already present.
  bool IndexInode(InodeSlot slot);

  Inodes inodes_;
  DirectoryIndex entries_{inodes_};
  PathBoundIndex path_bounds_;
  InodeIndexes indexes_;
};

}  // namespace rackfs::metadata
