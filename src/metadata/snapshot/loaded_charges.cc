#include "metadata/snapshot/loaded_charges.h"

#include <algorithm>
#include <vector>

#include "metadata/metadata_limits.h"

namespace rackfs::metadata {
namespace {

// Keeps the totals of a corrupt snapshot from overflowing.
constexpr int64_t kMaxDirectoryMemoryBytes = int64_t{1} << 50;

// Sets Usage::memory_bytes of `directory`, which is `depth` levels below the first one of the walk.
// NOLINTNEXTLINE(misc-no-recursion): kMaxPathDepth bounds the depth.
void SumDirectory(InodeTable& inodes, InodeSlot directory, size_t depth,
                  std::vector<bool>& is_visited) {
  if (is_visited[directory] || depth > kMaxPathDepth) return;
  is_visited[directory] = true;
  int64_t total_bytes = 0;
  const auto add_entry = [&](InodeSlot entry) {
    if (inodes[entry].IsDirectory()) SumDirectory(inodes, entry, depth + 1, is_visited);
    total_bytes =
        std::min(total_bytes + inodes[entry].GetUsage().memory_bytes, kMaxDirectoryMemoryBytes);
    return true;
  };
  inodes.GetEntries().VisitChildren(directory, "", add_entry);
  // The source of an incomplete directory can itself be incomplete.
  for (InodeSlot target = directory; inodes[target].IsIncomplete();) {
    const PendingCopy& copy = *inodes[target].GetDirectory().pending_copy;
    inodes.GetEntries().VisitChildren(copy.source, "", [&](InodeSlot entry) {
      return inodes[entry].link_sequence >= copy.sequence ||
             inodes.GetEntries().FindChild(target, inodes[entry].GetName()) || add_entry(entry);
    });
    target = copy.source;
  }
  inodes.GetMutable(directory).GetDirectory().usage.memory_bytes = total_bytes;
}

}  // namespace

void ChargeLoadedInodes(Tables& tables) {
  InodeTable& inodes = tables.inodes;
  std::vector<bool> is_visited(inodes.GetSlotCount());
  for (InodeSlot slot = kRootSlot + 1; slot < inodes.GetSlotCount(); ++slot) {
    if (inodes[slot].state == InodeState::kFree) continue;
    const TeamId team_id = inodes.LocateInode(slot).team_id;
    if (inodes[slot].IsDirectory()) {
      SumDirectory(inodes, slot, 0, is_visited);
    } else {
      tables.extents.AssignOwner(inodes[slot].GetFile().extents, team_id);
    }
    if (inodes[slot].parent == kRootSlot) {
      tables.inode_memory.AddBytes(team_id, inodes[slot].GetUsage().memory_bytes);
    }
  }
}

}  // namespace rackfs::metadata
