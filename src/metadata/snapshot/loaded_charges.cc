#include "metadata/snapshot/loaded_charges.h"

#include <algorithm>
#include <vector>

#include "common/parallel_ranges.h"
#include "metadata/metadata_limits.h"

namespace rackfs::metadata {
namespace {

// Keeps the totals of a corrupt snapshot from overflowing.
constexpr int64_t kMaxDirectoryMemoryBytes = int64_t{1} << 50;

// Sets Usage::memory_bytes of `directory` to that of its files, and charges their segments.
void ChargeFiles(Tables& tables, InodeSlot directory) {
  InodeTable& inodes = tables.inodes;
  const TeamId team_id = inodes.LocateInode(directory).team_id;
  int64_t total_bytes = 0;
  inodes.GetEntries().VisitChildren(directory, "", [&](InodeSlot entry) {
    if (inodes[entry].IsDirectory()) return true;
    tables.extents.AssignOwner(inodes[entry].GetFile().extents, team_id);
    total_bytes = std::min(total_bytes + inodes[entry].GetMemoryBytes(), kMaxDirectoryMemoryBytes);
    return true;
  });
  inodes.GetMutable(directory).GetDirectory().usage.memory_bytes = total_bytes;
}

// Adds the subdirectories and the entries that are yet to be copied to the result of ChargeFiles().
class DirectorySummer {
 public:
  DirectorySummer(InodeTable& inodes, std::span<const InodeSlot> directories)
      : inodes_(inodes), is_visited_(inodes.GetSlotCount()) {
    for (const InodeSlot slot : directories) links_.push_back({inodes[slot].parent, slot});
    std::ranges::sort(links_, {}, &Link::parent);
  }

  // `directory` is `depth` levels below the first one of the walk.
  // NOLINTNEXTLINE(misc-no-recursion): kMaxPathDepth bounds the depth.
  void SumDirectory(InodeSlot directory, size_t depth) {
    if (is_visited_[directory] || depth > kMaxPathDepth) return;
    is_visited_[directory] = true;
    int64_t total_bytes = inodes_[directory].GetDirectory().usage.memory_bytes;
    // NOLINTNEXTLINE(misc-no-recursion): as above.
    const auto add_entry = [&](InodeSlot entry) {
      if (inodes_[entry].IsDirectory()) SumDirectory(entry, depth + 1);
      total_bytes =
          std::min(total_bytes + inodes_[entry].GetUsage().memory_bytes, kMaxDirectoryMemoryBytes);
      return true;
    };
    for (const Link& link : std::ranges::equal_range(links_, directory, {}, &Link::parent)) {
      add_entry(link.slot);
    }
    // The source of an incomplete directory can itself be incomplete.
    for (InodeSlot target = directory; inodes_[target].IsIncomplete();) {
      const PendingCopy& copy = *inodes_[target].GetDirectory().pending_copy;
      inodes_.GetEntries().VisitChildren(copy.source, "", [&](InodeSlot entry) {
        return inodes_[entry].link_sequence >= copy.sequence ||
               inodes_.GetEntries().FindChild(target, inodes_[entry].GetName()) || add_entry(entry);
      });
      target = copy.source;
    }
    inodes_.GetMutable(directory).GetDirectory().usage.memory_bytes = total_bytes;
  }

 private:
  struct Link {
    InodeSlot parent;
    InodeSlot slot;
  };

  InodeTable& inodes_;
  // Of all directories, sorted by parent.
  std::vector<Link> links_;
  std::vector<bool> is_visited_;
};

}  // namespace

size_t GetMinDirectoryRangeSize(const InodeTable& inodes, std::span<const InodeSlot> directories) {
  return kMinParallelElementCount * directories.size() / inodes.GetSlotCount() + 1;
}

void ChargeLoadedInodes(Tables& tables, std::span<const InodeSlot> directories,
                        std::span<const InodeSlot> top_slots) {
  InodeTable& inodes = tables.inodes;
  // The root, which comes first, has no total.
  directories = directories.subspan(1);
  RunParallelRanges(directories.size(), GetMinDirectoryRangeSize(inodes, directories),
                    [&](size_t begin, size_t end) {
                      for (; begin < end; ++begin) ChargeFiles(tables, directories[begin]);
                    });
  DirectorySummer summer(inodes, directories);
  for (const InodeSlot slot : directories) summer.SumDirectory(slot, 0);
  for (const InodeSlot slot : top_slots) {
    const TeamId team_id = inodes.LocateInode(slot).team_id;
    if (!inodes[slot].IsDirectory()) {
      tables.extents.AssignOwner(inodes[slot].GetFile().extents, team_id);
    }
    tables.inode_memory.AddBytes(team_id, inodes[slot].GetUsage().memory_bytes);
  }
}

}  // namespace rackfs::metadata
