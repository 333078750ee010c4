#include "metadata/snapshot/state_validation.h"

#include <array>
#include <functional>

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

bool IsWithinLimits(const Usage& usage) {
  return usage.byte_count <= kMaxTeamBytes &&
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

// Runs before anything follows a parent or source slot.
absl::Status ValidateLinks(const InodeTable& inodes) {
  for (InodeSlot slot = 0; slot < inodes.GetSlotCount(); ++slot) {
    const Inode& inode = inodes[slot];
    if (!IsDirectorySlot(inodes, inode.parent)) {
      return MakeSnapshotError("a parent must be a directory");
    }
    if (inode.IsIncomplete()) {
      const PendingCopy& copy = *inode.GetDirectory().pending_copy;
      if (!IsDirectorySlot(inodes, copy.source) || copy.source == kRootSlot ||
          (inodes[copy.source].IsIncomplete() &&
           inodes[copy.source].GetDirectory().pending_copy->sequence >= copy.sequence)) {
        return MakeSnapshotError("the source of a pending copy must be an older directory");
      }
    }
  }
  for (InodeSlot slot = 0; slot < inodes.GetSlotCount(); ++slot) {
    if (!inodes[slot].IsDirectory()) continue;
    size_t depth = 0;
    for (InodeSlot ancestor = slot; ancestor != kRootSlot; ancestor = inodes[ancestor].parent) {
      if (++depth > kMaxPathDepth) return MakeSnapshotError("a path is too deep or has a cycle");
    }
  }
  return absl::OkStatus();
}

// Purged directories keep stale totals, and incomplete ones count entries that they lack.
absl::Status ValidateTotals(const InodeTable& inodes) {
  for (InodeSlot slot = kRootSlot + 1; slot < inodes.GetSlotCount(); ++slot) {
    const Inode& inode = inodes[slot];
    if (!inode.IsDirectory() || inode.IsIncomplete() ||
        inodes.LocateInode(slot).state == InodeState::kReleased) {
      continue;
    }
    Usage total;
    inodes.GetEntries().VisitChildren(slot, "", [&](InodeSlot entry) {
      total += inodes[entry].GetUsage();
      return IsWithinLimits(total);
    });
    // ChargeLoadedInodes() derives this part later.
    total.memory_bytes = 0;
    if (total != inode.GetDirectory().usage ||
        inodes.GetPathBounds().GetBounds(slot) != inode.GetDirectory().path_bounds) {
      return MakeSnapshotError("the totals of a directory must be those of its entries");
    }
  }
  return absl::OkStatus();
}

// Compares a weighted sum of the extents with that of the chunks, which needs no random access.
absl::Status ValidateChunkReferences(const Tables& tables) {
  const auto get_weight = [](ChunkId chunk_id) { return absl::HashOf(chunk_id) | 1; };
  uint64_t difference = 0;
  const ExtentStore::Segments& segments = tables.extents.GetSegments();
  for (size_t slot = 0; slot < segments.GetSize(); ++slot) {
    for (const Extent& extent : segments[slot].extents.GetView()) {
      if (!extent.IsHole()) difference += get_weight(extent.GetChunkId()) * extent.GetLength();
    }
  }
  const ChunkTable& chunks = tables.cluster.GetChunks();
  for (ChunkSlot slot = 0; slot < chunks.GetRecords().GetSize(); ++slot) {
    const ChunkRecord& chunk = chunks.GetRecords()[slot];
    if (!chunk.IsFree()) difference -= get_weight(chunks.GetChunkId(slot)) * chunk.referenced_bytes;
  }
  if (difference == 0) return absl::OkStatus();
  return MakeSnapshotError("the references of the chunks must be those of the extents");
}

absl::Status RebuildTeamUsage(Tables& tables) {
  for (InodeSlot slot = kRootSlot + 1; slot < tables.inodes.GetSlotCount(); ++slot) {
    const Inode& inode = tables.inodes[slot];
    if (inode.IsIncomplete()) tables.copier.AddPendingCopy(slot);
    if (inode.parent != kRootSlot) continue;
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
  RETURN_IF_ERROR(ValidateLinks(tables.inodes));
  tables.extents.FinishLoading();
  if (!tables.inodes.RebuildIndexes()) return MakeSnapshotError("names and keys must be unique");
  RETURN_IF_ERROR(ValidateTotals(tables.inodes));
  ChargeLoadedInodes(tables);
  return RebuildTeamUsage(tables);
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
