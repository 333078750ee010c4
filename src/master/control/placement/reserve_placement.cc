#include "master/control/placement/reserve_placement.h"

#include <algorithm>
#include <optional>

namespace rackfs {

ReservePlacement FindReservePlacement(const DiskCatalog& catalog) {
  const auto get_rack = [&](DiskIndex disk) { return catalog.GetDisk(disk).rack; };
  const auto get_share = [&](DiskIndex disk) {
    return catalog.GetDisk(disk).available_bytes / (1 + catalog.GetDisk(disk).open_chunk_count);
  };
  ReservePlacement placement{.max_chunk_bytes = kMaxChunkBytes};
  while (placement.disks.size() < kReplicaCount) {
    std::optional<DiskIndex> best_disk;
    for (DiskIndex disk = 0; disk < catalog.GetDiskCount(); ++disk) {
      if (catalog.GetDisk(disk).IsInService() &&
          std::ranges::count(placement.disks, get_rack(disk), get_rack) == 0 &&
          (!best_disk || get_share(disk) > get_share(*best_disk))) {
        best_disk = disk;
      }
    }
    if (!best_disk) return {};
    placement.disks.push_back(*best_disk);
    placement.max_chunk_bytes =
        std::min(placement.max_chunk_bytes, catalog.GetDisk(*best_disk).available_bytes / 2);
  }
  return placement;
}

}  // namespace rackfs
