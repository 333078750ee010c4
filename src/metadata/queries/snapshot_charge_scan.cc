#include "metadata/queries/snapshot_charge_scan.h"

#include <algorithm>

#include "metadata/metadata_limits.h"

namespace rackfs::metadata {

SnapshotChargeScan::SnapshotChargeScan(const Tables& tables, TeamId team_id)
    : team_id_(team_id), next_trash_key_(TrashKey{.team_id = team_id}) {
  const Team& team = tables.teams[team_id];
  const std::optional<InodeSlot> root =
      team_id == kAdministratorTeamId ? kRootSlot
                                      : tables.inodes.GetEntries().FindChild(kRootSlot, team.name);
  if (root) pending_inodes_.push_back({.file_id = tables.inodes.GetFileId(*root)});
  int64_t live_bytes = (team.GetActiveUsage() + team.trashed_usage).byte_count;
  for (const auto& [file_id, tree] : team.read_only_trees) {
    pending_snapshots_.emplace_back(tree.end_time_unix_ms, file_id);
    live_bytes -= tree.size;
  }
  if (team.max_bytes != 0) {
    remaining_live_bytes_ = std::max<uint64_t>(
        std::max<int64_t>(live_bytes, 0), 2 * std::min<uint64_t>(team.max_bytes, kMaxTeamBytes));
  }
  std::ranges::sort(pending_snapshots_);
}

bool SnapshotChargeScan::Advance(const Tables& tables, int64_t budget) {
  while (budget-- > 0) {
    if (pending_inodes_.empty() && !SelectNextRoot(tables)) return true;
    PendingInode position = std::move(pending_inodes_.back());
    pending_inodes_.pop_back();
    const std::optional<InodeSlot> slot = tables.inodes.FindInode(position.file_id);
    if (!slot) continue;
    if (tables.inodes[*slot].IsDirectory()) {
      ScanDirectory(tables, *slot, std::move(position), budget);
    } else {
      ScanFile(tables, *slot, std::move(position), budget);
    }
  }
  return false;
}

proto::SetSnapshotCharges SnapshotChargeScan::GetChangedCharges(const Tables& tables) const {
  const auto& trees = tables.teams[team_id_].read_only_trees;
  const bool has_change = std::ranges::any_of(charges_.charges(), [&](const auto& charge) {
    const auto tree = trees.find(charge.file_id());
    return tree == trees.end() || tree->second.is_unscanned ||
           std::cmp_not_equal(tree->second.charged_bytes, charge.bytes());
  });
  // The unchanged charges matter if their snapshots are removed before the command is applied.
  proto::SetSnapshotCharges changes = has_change ? charges_ : proto::SetSnapshotCharges();
  changes.set_team_id(team_id_);
  return changes;
}

bool SnapshotChargeScan::SelectNextRoot(const Tables& tables) {
  if (next_trash_key_) {
    const auto& trash = tables.inodes.GetIndexes().trash;
    const auto entry = trash.lower_bound(*next_trash_key_);
    if (entry != trash.end() && entry->first.team_id == team_id_) {
      next_trash_key_ = entry->first;
      ++next_trash_key_->sequence;
      pending_inodes_.push_back({.file_id = tables.inodes.GetFileId(entry->second)});
      return true;
    }
    next_trash_key_.reset();
  }
  if (pending_snapshots_.empty()) return false;
  const FileId file_id = pending_snapshots_.back().second;
  pending_snapshots_.pop_back();
  charges_.add_charges()->set_file_id(file_id);
  pending_inodes_.push_back({.file_id = file_id});
  return true;
}

void SnapshotChargeScan::ScanDirectory(const Tables& tables, InodeSlot slot, PendingInode position,
                                       int64_t& budget) {
  const auto& trees = tables.teams[team_id_].read_only_trees;
  const ptrdiff_t first_index = std::ssize(pending_inodes_);
  tables.inodes.GetEntries().VisitChildren(slot, position.sort_key, [&](InodeSlot child) {
    if (budget-- < 0) {
      // The remainder follows these entries, which bounds the stack.
      pending_inodes_.insert(pending_inodes_.begin() + first_index,
                             {position.file_id, GetSortKey(tables.inodes[child])});
      return false;
    }
    const FileId file_id = tables.inodes.GetFileId(child);
    if (!trees.contains(file_id) &&
        (slot != kRootSlot || tables.inodes.LocateInode(child).team_id == team_id_)) {
      pending_inodes_.push_back({.file_id = file_id});
    }
    return true;
  });
}

void SnapshotChargeScan::ScanFile(const Tables& tables, InodeSlot slot, PendingInode position,
                                  int64_t& budget) {
  const FileContent& file = tables.inodes[slot].GetFile();
  const bool is_in_snapshot = !charges_.charges().empty();
  if (position.offset == 0 && (is_in_snapshot || file.extents.GetSize() <= remaining_live_bytes_)) {
    const bool is_new = seen_versions_.insert(file.version).second;
    if (is_in_snapshot && !is_new) return;
  }
  uint64_t new_bytes = 0;
  const auto add_extent = [&](uint64_t offset, const Extent& extent) {
    // Each step makes progress, so only the first one has the offset zero.
    if (budget-- < 0 && offset > position.offset) {
      pending_inodes_.push_back({.file_id = position.file_id, .offset = offset});
      return false;
    }
    if (extent.IsHole()) return true;
    if (is_in_snapshot) {
      new_bytes += AddRange(extent);
    } else if (extent.GetLength() <= remaining_live_bytes_) {
      remaining_live_bytes_ -= AddRange(extent);
    }
    return true;
  };
  tables.extents.VisitExtents(file.extents, position.offset, UINT64_MAX, add_extent);
  if (!is_in_snapshot) return;
  proto::SetSnapshotCharges::Charge& charge = *charges_.mutable_charges()->rbegin();
  charge.set_bytes(charge.bytes() + new_bytes);
}

uint64_t SnapshotChargeScan::AddRange(const Extent& extent) {
  const ChunkId chunk_id = extent.GetChunkId();
  uint64_t start = extent.GetChunkOffset();
  uint64_t end = start + extent.GetLength();
  uint64_t merged_bytes = 0;
  auto range = seen_ranges_.upper_bound({chunk_id, end});
  while (range != seen_ranges_.begin()) {
    const auto [key, range_end] = *std::prev(range);
    if (key.first != chunk_id || range_end < start) break;
    if (key.second <= start && end <= range_end && merged_bytes == 0) return 0;
    merged_bytes += range_end - key.second;
    start = std::min(start, key.second);
    end = std::max(end, range_end);
    range = seen_ranges_.erase(std::prev(range));
  }
  seen_ranges_.emplace_hint(range, std::pair(chunk_id, start), end);
  return end - start - merged_bytes;
}

}  // namespace rackfs::metadata
