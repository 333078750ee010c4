#include "master/control/placement/reserve_placement.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace rackfs {

ReservePlacement FindReservePlacement(const DiskCatalog& catalog) {
  const auto get_share = [&](DiskIndex disk) {
    return catalog.GetDisk(disk).available_bytes / (1 + catalog.GetDisk(disk).open_chunk_count);
  };
  ReservePlacement placement{.max_chunk_bytes = kMaxChunkBytes};
  CopySpread spread;
  const auto get_rank = [&](DiskIndex disk) {
    return std::pair(!spread.HasZone(catalog.GetDisk(disk).GetDomain().GetZoneKey()),
                     get_share(disk));
  };
  while (!kStandardRedundancy.IsSatisfied(spread)) {
    std::optional<DiskIndex> best_disk;
    for (DiskIndex disk = 0; disk < catalog.GetDiskCount(); ++disk) {
      if (catalog.GetDisk(disk).IsInService() && !spread.HasRack(catalog.GetDisk(disk).rack) &&
          (!best_disk || get_rank(disk) > get_rank(*best_disk))) {
        best_disk = disk;
      }
    }
    if (!best_disk) return {};
    placement.disks.push_back(*best_disk);
    spread.AddCopy(catalog.GetDisk(*best_disk).GetDomain());
    placement.max_chunk_bytes =
        std::min(placement.max_chunk_bytes, catalog.GetDisk(*best_disk).available_bytes / 2);
  }
  return placement;
}

}  // namespace rackfs
