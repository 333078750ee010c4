#pragma once

#include "master/control/leader_term.h"
#include "master/master_options.h"

namespace rackfs {

// Moves members of the retired stripes that repairs have left without the spread of their class, as
// far as the other stripes of those members allow. Returns after the end of the term. The
// references must outlive the call.
Task<> SpreadRetiredStripes(LeaderTerm& term, const MasterSettings& settings);

}  // namespace rackfs
