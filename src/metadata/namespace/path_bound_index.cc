#include "metadata/namespace/path_bound_index.h"

#include <limits>

namespace rackfs::metadata {

PathBounds PathBoundIndex::GetBounds(InodeSlot directory) const {
  const Shard& shard = shards_[GetDirectoryShard(directory)];
  return {GetMaximum(shard.depth_counts, directory), GetMaximum(shard.length_counts, directory)};
}

void PathBoundIndex::ChangeCounts(const Inode& entry, int32_t change) {
  if (entry.parent == kRootSlot) return;
  const PathBounds below = entry.IsDirectory() ? entry.GetDirectory().path_bounds : PathBounds();
  Shard& shard = shards_[GetDirectoryShard(entry.parent)];
  ChangeCount(shard.depth_counts, entry.parent, below.max_depth + 1, change);
  ChangeCount(shard.length_counts, entry.parent, below.max_path_bytes + entry.GetName().size() + 1,
              change);
}

void PathBoundIndex::ChangeCount(Counts& counts, InodeSlot directory, size_t value,
                                 int32_t change) {
  const auto entry = counts.try_emplace({directory, static_cast<uint16_t>(value)}).first;
  entry->second += change;
  if (entry->second == 0) counts.erase(entry);
}

uint16_t PathBoundIndex::GetMaximum(const Counts& counts, InodeSlot directory) {
  const auto end = counts.upper_bound({directory, std::numeric_limits<uint16_t>::max()});
  if (end == counts.begin()) return 0;
  const auto [last_directory, value] = std::prev(end)->first;
  return last_directory == directory ? value : 0;
}

}  // namespace rackfs::metadata
