#pragma once

#include "master/control/leader_context.h"
#include "master/control/repair/rate_queue.h"

namespace rackfs {

// Keeps three racks for the bytes that the state does not list, but that another backup or a
// lagging master may need. Ends with the term of `context`. Reference parameters must outlive the
// call.
Task<> RepairRetainedChunks(LeaderContext& context, BandwidthBudget& budget, RateQueue& rate_queue);

}  // namespace rackfs
