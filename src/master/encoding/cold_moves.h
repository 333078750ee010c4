#pragma once

#include <span>

#include "master/control/leader_term.h"
#include "master/control/placement/cold_layout.h"

namespace rackfs {

// Adds the members `chunk_ids` of a cold stripe to `layout`, and requests the move of one replica
// of each that does not fit. Does nothing if a member is deleted or has no healthy replica. Returns
// true if moves are under way, or wait for those of other stripes.
bool RequestColdMoves(LeaderTerm& term, ColdLayout layout, std::span<const ChunkId> chunk_ids);

}  // namespace rackfs
