#pragma once

#include <cstdint>

#include "master/control/placement/disk_catalog.h"

namespace rackfs {

// A placement that may use the reserve of full disks. It is for compaction, which has to write
// before it can free space.
struct ReservePlacement {
  // In three racks, or empty.
  DiskList disks;
  // The length of the longest chunk that should be written there.
  uint64_t max_chunk_bytes = 0;
};

// Selects the disks in service with the most free space for each of their writers.
ReservePlacement FindReservePlacement(const DiskCatalog& catalog);

}  // namespace rackfs
