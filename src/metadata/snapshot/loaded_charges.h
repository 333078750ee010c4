#pragma once

#include <cstddef>
#include <span>

#include "metadata/tables.h"

namespace rackfs::metadata {

// Returns how many of `directories` have, on average, enough entries to pay for a thread.
size_t GetMinDirectoryRangeSize(const InodeTable& inodes, std::span<const InodeSlot> directories);

// Derives the memory charges of the inodes and the owners of their segments, which a snapshot does
// not store. Requires valid links and rebuilt indexes. `directories` lists all directories, and
// `top_slots` all other inodes than the root that are in use and have no parent below it.
void ChargeLoadedInodes(Tables& tables, std::span<const InodeSlot> directories,
                        std::span<const InodeSlot> top_slots);

}  // namespace rackfs::metadata
