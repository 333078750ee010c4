#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "master/control/placement/placement_policy.h"
#include "scale/synthetic_layout.h"

namespace rackfs::scale {

// The disks of each chunk, by slot.
using ChunkPlacements = std::vector<PlacementPolicy::Placement>;

// Runs the placement policy of the masters for every chunk, on all cores.
ChunkPlacements PlaceChunks(const SyntheticLayout& layout, uint64_t scatter_width);

// The inventory file is a temporary exchange format of one build: the end position of each disk's
// list as 64-bit values, and then the lists of ascending 32-bit chunk slots.
absl::Status WriteInventories(const SyntheticLayout& layout, const ChunkPlacements& placements,
                              const std::string& path);

// Returns the slots on each disk. The file stays mapped until the process exits.
absl::StatusOr<std::vector<std::span<const uint32_t>>> MapInventories(const SyntheticLayout& layout,
                                                                      const std::string& path);

}  // namespace rackfs::scale
