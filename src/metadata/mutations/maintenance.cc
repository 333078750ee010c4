#include "metadata/mutations/maintenance.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "metadata/metadata_limits.h"
#include "metadata/namespace/file_tree.h"

namespace rackfs::metadata {
namespace {

std::optional<InodeSlot> FindExpiredInode(const Tables& tables, int64_t time_unix_ms,
                                          const proto::MaintainNamespace& command) {
  const auto& trash = tables.inodes.GetIndexes().trash_expiry;
  const auto& staging = tables.inodes.GetIndexes().staging_expiry;
  const TrashLifetimes& lifetimes = tables.trash_lifetimes;
  const auto later_trash = trash.upper_bound({lifetimes.shortening_unix_ms, ~InodeSlot{0}});
  for (const auto& [entry, end, lifetime_ms] :
       {std::tuple(trash.begin(), later_trash,
                   std::max(command.trash_lifetime_ms(), lifetimes.earlier_lifetime_ms)),
        std::tuple(later_trash, trash.end(), command.trash_lifetime_ms()),
        std::tuple(staging.begin(), staging.end(), command.staging_lifetime_ms())}) {
    if (entry == end) continue;
    const auto [start_unix_ms, slot] = *entry;
    if (start_unix_ms <= time_unix_ms &&
        static_cast<uint64_t>(time_unix_ms - start_unix_ms) >= lifetime_ms) {
      return slot;
    }
  }
  return std::nullopt;
}

// The first lifetime matters only once the trash has an entry.
bool HasNewFileLifetime(const Tables& tables, const proto::MaintainNamespace& command) {
  const uint64_t lifetime_ms = tables.trash_lifetimes.file_lifetime_ms;
  return tables.cluster.HasFeatureLevel(kFeatureLevel5) &&
         command.file_trash_lifetime_ms() != lifetime_ms &&
         (lifetime_ms != 0 || !tables.inodes.GetIndexes().trash_expiry.empty());
}

void RecordFileLifetime(Tables& tables, uint64_t lifetime_ms) {
  TrashLifetimes& lifetimes = tables.trash_lifetimes;
  const uint64_t previous_lifetime_ms = std::exchange(lifetimes.file_lifetime_ms, lifetime_ms);
  const auto& trash = tables.inodes.GetIndexes().trash_expiry;
  if (lifetime_ms == 0 || lifetime_ms >= previous_lifetime_ms || trash.empty()) return;
  if (trash.begin()->first > lifetimes.shortening_unix_ms) lifetimes.earlier_lifetime_ms = 0;
  lifetimes.earlier_lifetime_ms = std::max(lifetimes.earlier_lifetime_ms, previous_lifetime_ms);
  lifetimes.shortening_unix_ms = trash.rbegin()->first;
}

// The acceptance of a restore cancels the deletions of the freeze, which would leak the replicas.
bool CanReleaseHolds(const ClusterState& cluster) {
  return cluster.GetFreezeReason().empty() || !cluster.HasFeatureLevel(kFeatureLevel3);
}

std::optional<ChunkId> FindEndedBackupHold(const Tables& tables, int64_t time_unix_ms,
                                           const proto::MaintainNamespace& command) {
  if (!CanReleaseHolds(tables.cluster)) return std::nullopt;
  return tables.cluster.GetBackupHolds().FindEndedHold(time_unix_ms, command.trash_lifetime_ms());
}

// These holds do not expire: a master can be the only survivor however long it has been down.
std::optional<ChunkId> FindEndedMemberHold(const Tables& tables, int64_t time_unix_ms,
                                           const proto::MaintainNamespace& command) {
  if (!CanReleaseHolds(tables.cluster)) return std::nullopt;
  return tables.cluster.GetMemberHolds().FindEndedHold(time_unix_ms, /*lifetime_ms=*/UINT64_MAX,
                                                       command.replicated_log_index() + 1);
}

// `slot` must be a file or an empty directory.
void FreeInode(Tables& tables, InodeSlot slot, TeamId team_id) {
  tables.inode_memory.AddBytes(team_id, -tables.inodes[slot].GetUsage().memory_bytes);
  tables.inodes.DetachInode(slot);
  if (Inode& inode = tables.inodes.GetMutable(slot); !inode.IsDirectory()) {
    tables.extents.ClearList(inode.GetFile().extents);
  }
  tables.inodes.AttachInode(slot, InodeState::kFree);
}

// Frees the files of a released directory and releases its subdirectories, while `budget` is
// positive. Returns true if no entry remains.
bool ClearDirectory(Tables& tables, InodeSlot directory, int64_t& budget) {
  std::vector<InodeSlot> entries;
  bool is_cleared = true;
  tables.inodes.GetEntries().VisitChildren(directory, "", [&](InodeSlot entry) {
    is_cleared = budget > 0;
    if (!is_cleared) return false;
    entries.push_back(entry);
    budget -= tables.inodes[entry].GetProcessingCost();
    return true;
  });
  const TeamId team_id = tables.inodes[directory].GetReleasingTeamId();
  for (const InodeSlot entry : entries) {
    tables.inodes.GetMutable(directory).GetDirectory().usage.memory_bytes -=
        tables.inodes[entry].GetUsage().memory_bytes;
    if (tables.inodes[entry].IsDirectory()) {
      tables.inodes.DetachInode(entry);
      tables.inodes.GetMutable(entry).SetField(&RareInodeFields::releasing_team_id, team_id);
      tables.inodes.AttachInode(entry, InodeState::kReleased);
    } else {
      FreeInode(tables, entry, team_id);
    }
  }
  return is_cleared;
}

void FreeReleasedInodes(Tables& tables, int64_t budget) {
  const absl::btree_set<InodeSlot>& released_slots = tables.inodes.GetIndexes().released_slots;
  for (auto entry = released_slots.begin(); budget > 0 && entry != released_slots.end();) {
    const InodeSlot slot = *entry;
    // A directory waits until tree snapshots have finished with it.
    if (!tables.inodes[slot].IsDirectory() ||
        (!tables.copier.IsCopyPending(slot) && ClearDirectory(tables, slot, budget))) {
      budget -= tables.inodes[slot].GetProcessingCost();
      FreeInode(tables, slot, tables.inodes[slot].GetReleasingTeamId());
    } else {
      --budget;
    }
    entry = released_slots.upper_bound(slot);
  }
}

void AdvanceCopies(Tables& tables, const proto::MaintainNamespace& command) {
  int64_t budget = kCopyBudget;
  if (!tables.cluster.HasFeatureLevel(kFeatureLevel2)) {
    tables.copier.AdvanceSnapshots(budget);
    return;
  }
  tables.copier.CancelPurgedCopies(budget);
  if (!command.is_copying_paused()) tables.copier.AdvanceSnapshotsEqually(budget);
}

}  // namespace

bool NeedsMaintenance(const Tables& tables, int64_t time_unix_ms,
                      const proto::MaintainNamespace& command) {
  return tables.teams.FindExpiredKey(time_unix_ms).has_value() || GetGarbageCount(tables) > 0 ||
         tables.copier.GetPendingSnapshotCount() > 0 || HasNewFileLifetime(tables, command) ||
         FindExpiredInode(tables, time_unix_ms, command).has_value() ||
         FindEndedBackupHold(tables, time_unix_ms, command).has_value() ||
         FindEndedMemberHold(tables, time_unix_ms, command).has_value();
}

void MaintainNamespace(Tables& tables, int64_t time_unix_ms,
                       const proto::MaintainNamespace& command) {
  RecordFileLifetime(tables, command.file_trash_lifetime_ms());
  FileTree tree(tables, time_unix_ms);
  for (int64_t count = 0; count < kExpiryBudget; ++count) {
    const std::optional<Principal> key = tables.teams.FindExpiredKey(time_unix_ms);
    if (!key) break;
    tables.teams.EraseKey(key->team_id, key->key_id);
  }
  for (int64_t count = 0; count < kExpiryBudget; ++count) {
    const std::optional<InodeSlot> slot = FindExpiredInode(tables, time_unix_ms, command);
    if (!slot) break;
    tree.ReleaseInode(*slot);
  }
  for (int64_t budget = kReleaseBudget; budget > 0; budget -= kChunkRemovalCost) {
    if (const auto backup_chunk_id = FindEndedBackupHold(tables, time_unix_ms, command)) {
      tables.cluster.ReleaseBackupHold(*backup_chunk_id);
    } else if (const auto member_chunk_id = FindEndedMemberHold(tables, time_unix_ms, command)) {
      tables.cluster.ReleaseMemberHold(*member_chunk_id);
    } else {
      break;
    }
  }
  AdvanceCopies(tables, command);
  CollectGarbage(tables, kReleaseBudget);
}

size_t GetGarbageCount(const Tables& tables) {
  return tables.inodes.GetIndexes().released_slots.size() + tables.extents.GetUnreferencedCount();
}

void CollectGarbage(Tables& tables, int64_t budget) {
  FreeReleasedInodes(tables, budget);
  tables.extents.ReleaseSegments(budget);
}

}  // namespace rackfs::metadata
