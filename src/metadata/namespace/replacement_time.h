#pragma once

#include <cstdint>

#include "metadata/tables.h"

// Feature level 1 records no change time, so a file can appear older than the one that it replaced.
// The deletion time of that one then serves as its change time.
namespace rackfs::metadata {

// Returns that time for the inode in `slot`, or zero if it needs none or the trash has none.
int64_t FindReplacementTimeUnixNs(const Tables& tables, InodeSlot slot);

// Call before `trash_slot` leaves the trash. From feature level 4 on, stores the replacement time
// of the file at its path, which could not be derived afterwards.
void StoreReplacementTime(Tables& tables, InodeSlot trash_slot);

}  // namespace rackfs::metadata
