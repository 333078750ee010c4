#pragma once

#include <cstdint>
#include <vector>

#include "master/control/leader_context.h"

namespace rackfs {

struct SlotRange {
  ChunkSlot first_slot = 0;
  ChunkSlot last_slot = UINT32_MAX;
};

// The replicas that the chunk table lists in each range of FindDifferingRanges().
inline constexpr uint32_t kReplicasPerRange = 256;

// Returns the ranges in which `disk` has replicas of other slots than the chunk table lists. It
// reads no chunk record, so it misses a replica that differs only in its length or generation.
// Needs feature level 4.
//
// Lifetime: `context` must outlive the call.
Task<absl::StatusOr<std::vector<SlotRange>>> FindDifferingRanges(LeaderContext& context,
                                                                 DiskIndex disk);

}  // namespace rackfs
