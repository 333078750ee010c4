#include "metadata/snapshot/state_validation.h"

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <span>
#include <vector>

#include <absl/hash/hash.h>

#include "common/parallel_ranges.h"
#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/snapshot/loaded_charges.h"

namespace rackfs::metadata {
namespace {

bool IsDirectorySlot(const InodeTable& inodes, InodeSlot slot) {
  return slot < inodes.GetSlotCount() && inodes[slot].IsDirectory();
}

// Only keeps sums from overflowing. A team can exceed kMaxTeamBytes by the copy for a hold, and
// below level 5 by a step of a concatenation, and a state that the log has reached must load.
bool IsWithinLimits(const Usage& usage) {
  return usage.byte_count < 2 * kMaxTeamBytes &&
         usage.GetEntryCount() <= kMaxEntryCount + static_cast<int64_t>(kMaxTeamCount);
}

absl::Status ValidateRoot(const Tables& tables) {
  if (tables.teams.GetTeamCount() > 0 && IsDirectorySlot(tables.inodes, kRootSlot)) {
    const Inode& root = tables.inodes[kRootSlot];
    if (root.state == InodeState::kLinked && root.parent == kRootSlot && !root.IsIncomplete() &&
        root.GetDirectory().team_id == kAdministratorTeamId) {
      return absl::OkStatus();
    }
  }
  return MakeSnapshotError("the administrator and the root directory must exist");
}

// Returns true if `predicate` holds for all indexes below `count`. Uses all cores if they are many.
bool HoldsForAll(size_t count, size_t min_range_size, absl::FunctionRef<bool(size_t)> predicate) {
  const auto check_range = [&](size_t begin, size_t end) {
    while (begin < end && predicate(begin)) ++begin;
    return begin == end;
  };
  return std::ranges::all_of(MapParallelRanges(count, min_range_size, check_range),
                             std::identity());
}

// Runs before anything follows a parent or source slot.
absl::Status ValidateLinks(const InodeTable& inodes, std::span<const InodeSlot> directories) {
  if (!HoldsForAll(inodes.GetSlotCount(), kMinParallelElementCount,
                   [&](size_t slot) { return IsDirectorySlot(inodes, inodes[slot].parent); })) {
    return MakeSnapshotError("a parent must be a directory");
  }
  const auto has_valid_source = [&](size_t index) {
    const PendingCopy* copy = inodes[directories[index]].GetDirectory().pending_copy.get();
    return copy == nullptr ||
           (IsDirectorySlot(inodes, copy->source) && copy->source != kRootSlot &&
            (!inodes[copy->source].IsIncomplete() ||
             inodes[copy->source].GetDirectory().pending_copy->sequence < copy->sequence));
  };
  if (!HoldsForAll(directories.size(), kMinParallelElementCount, has_valid_source)) {
    return MakeSnapshotError("the source of a pending copy must be an older directory");
  }
  const auto has_valid_depth = [&](size_t index) {
    size_t depth = 0;
    for (InodeSlot slot = directories[index]; slot != kRootSlot; slot = inodes[slot].parent) {
      if (++depth > kMaxPathDepth) return false;
    }
    return true;
  };
  if (HoldsForAll(directories.size(), kMinParallelElementCount, has_valid_depth))
    return absl::OkStatus();
  return MakeSnapshotError("a path is too deep or has a cycle");
}

// Purged directories keep stale totals, and incomplete ones count entries that they lack.
absl::Status ValidateTotals(const InodeTable& inodes, std::span<const InodeSlot> directories) {
  const auto has_valid_totals = [&](size_t index) {
    const InodeSlot slot = directories[index];
    const Inode& inode = inodes[slot];
    if (slot == kRootSlot || inode.IsIncomplete() ||
        inodes.LocateInode(slot).state == InodeState::kReleased) {
      return true;
    }
    Usage total;
    inodes.GetEntries().VisitChildren(slot, "", [&](InodeSlot entry) {
      total += inodes[entry].GetUsage();
      return IsWithinLimits(total);
    });
    // ChargeLoadedInodes() derives this part later.
    total.memory_bytes = 0;
    return total == inode.GetDirectory().usage &&
           inodes.GetPathBounds().GetBounds(slot) == inode.GetDirectory().path_bounds;
  };
  if (HoldsForAll(directories.size(), GetMinDirectoryRangeSize(inodes, directories),
                  has_valid_totals)) {
    return absl::OkStatus();
  }
  return MakeSnapshotError("the totals of a directory must be those of its entries");
}

// Compares a weighted sum of the extents with that of the chunks, which needs no random access.
absl::Status ValidateChunkReferences(const Tables& tables) {
  const auto get_weight = [](ChunkId chunk_id) { return absl::HashOf(chunk_id) | 1; };
  const ExtentStore::Segments& segments = tables.extents.GetSegments();
  const auto sum_extents = [&](size_t begin, size_t end) {
    uint64_t sum = 0;
    for (size_t slot = begin; slot < end; ++slot) {
      for (const Extent& extent : segments[slot].extents.GetView()) {
        if (!extent.IsHole()) sum += get_weight(extent.GetChunkId()) * extent.GetLength();
      }
    }
    return sum;
  };
  const auto sums = MapParallelRanges(segments.GetSize(), kMinParallelElementCount, sum_extents);
  uint64_t difference = std::reduce(sums.begin(), sums.end());
  const ChunkTable& chunks = tables.cluster.GetChunks();
  for (ChunkSlot slot = 0; slot < chunks.GetRecords().GetSize(); ++slot) {
    const ChunkRecord& chunk = chunks.GetRecords()[slot];
    if (!chunk.IsFree()) difference -= get_weight(chunks.GetChunkId(slot)) * chunk.referenced_bytes;
  }
  if (difference == 0) return absl::OkStatus();
  return MakeSnapshotError("the references of the chunks must be those of the extents");
}

absl::Status RebuildTeamUsage(Tables& tables, std::span<const InodeSlot> top_slots) {
  for (const InodeSlot slot : top_slots) {
    const Inode& inode = tables.inodes[slot];
    const InodeLocation location = tables.inodes.LocateInode(slot);
    tables.teams.AddUsage(location, inode.GetUsage());
    const Team& team = tables.teams[location.team_id];
    if (!IsWithinLimits(team.GetActiveUsage() + team.trashed_usage)) {
      return MakeSnapshotError("the usage of a team exceeds the limits");
    }
  }
  return absl::OkStatus();
}

absl::Status FinishNamespace(Tables& tables) {
  RETURN_IF_ERROR(ValidateRoot(tables));
  const InodeTable& inodes = tables.inodes;
  const std::vector<InodeSlot> directories = SelectIndexesInParallel(
      inodes.GetSlotCount(), [&](InodeSlot slot) { return inodes[slot].IsDirectory(); });
  RETURN_IF_ERROR(ValidateLinks(inodes, directories));
  if (!tables.inodes.RebuildIndexes()) return MakeSnapshotError("names and keys must be unique");
  RETURN_IF_ERROR(ValidateTotals(inodes, directories));
  for (const InodeSlot slot : directories) {
    if (inodes[slot].IsIncomplete()) tables.copier.AddPendingCopy(slot);
  }
  const std::vector<InodeSlot> top_slots =
      SelectIndexesInParallel(inodes.GetSlotCount(), [&](InodeSlot slot) {
        return slot != kRootSlot && inodes[slot].parent == kRootSlot &&
               inodes[slot].state != InodeState::kFree;
      });
  ChargeLoadedInodes(tables, directories, top_slots);
  tables.extents.FinishLoading();
  return RebuildTeamUsage(tables, top_slots);
}

}  // namespace

absl::Status MakeSnapshotError(std::string_view invariant) {
  return absl::DataLossError(absl::StrFormat("invalid metadata snapshot: %s", invariant));
}

absl::Status FinishLoading(Tables& tables) {
  constexpr size_t kMinParallelInodeCount = 65536;
  // No step reads what another one writes.
  const std::array<std::function<absl::Status()>, 3> steps = {
      [&] { return tables.cluster.FinishLoading(); },
      [&] { return ValidateChunkReferences(tables); }, [&] { return FinishNamespace(tables); }};
  std::array<absl::Status, steps.size()> results;
  const bool is_large = tables.inodes.GetSlotCount() >= kMinParallelInodeCount;
  RunParallelRanges(steps.size(), is_large ? 1 : steps.size(), [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) results[index] = steps[index]();
  });
  for (const absl::Status& result : results) RETURN_IF_ERROR(result);
  return absl::OkStatus();
}

}  // namespace rackfs::metadata
