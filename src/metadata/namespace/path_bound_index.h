#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/btree_map.h>

#include "metadata/namespace/inode.h"

namespace rackfs::metadata {

// Counts the entries of each directory by the depth and the length of their longest path, so that
// the maximum is still known after an entry leaves. The root is not indexed.
//
// Thread ownership: different threads may change different shards; see GetDirectoryShard().
class PathBoundIndex {
 public:
  // The parent, name and bounds of `entry` must not change between the two calls.
  void AddEntry(const Inode& entry) { ChangeCounts(entry, 1); }
  void RemoveEntry(const Inode& entry) { ChangeCounts(entry, -1); }

  PathBounds GetBounds(InodeSlot directory) const;

 private:
  // Keyed by directory and value.
  using Counts = absl::btree_map<std::pair<InodeSlot, uint16_t>, int32_t>;

  struct Shard {
    Counts depth_counts;
    Counts length_counts;
  };

  void ChangeCounts(const Inode& entry, int32_t change);
  static void ChangeCount(Counts& counts, InodeSlot directory, size_t value, int32_t change);
  static uint16_t GetMaximum(const Counts& counts, InodeSlot directory);

  std::vector<Shard> shards_{kDirectoryShardCount};
};

}  // namespace rackfs::metadata
