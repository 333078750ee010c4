#pragma once

#include <algorithm>
#include <cstdint>

#include "master/control/placement/disk_catalog.h"

namespace rackfs {

// Detects that earlier placements were chosen from clearly fewer disks than are writable now, as
// during a restart of the cluster.
class GrowthDetector {
 public:
  // Returns true if the number of writable disks exceeds by over a quarter the lowest one that a
  // call has seen since the previous such result.
  bool DetectGrowth(const DiskCatalog& catalog) {
    const size_t disk_count = catalog.GetWritableDisks().size();
    min_disk_count_ = std::min(min_disk_count_, disk_count);
    if (4 * disk_count <= 5 * min_disk_count_) return false;
    min_disk_count_ = disk_count;
    return true;
  }

 private:
  size_t min_disk_count_ = SIZE_MAX;
};

}  // namespace rackfs
