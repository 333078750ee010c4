#pragma once

#include "master/control/leader_term.h"
#include "master/encoding/encoding_throttle.h"
#include "master/master_options.h"

namespace rackfs {

// Adds a job to `tasks` for each pending stripe of an earlier leader that can be resumed, and
// removes the others. Call it before the term starts any job. The references must outlive `tasks`.
Task<> TakeOverPendingStripes(LeaderTerm& term, const MasterSettings& settings,
                              EncodingThrottle& throttle, TaskGroup& tasks);

}  // namespace rackfs
