#pragma once

#include <cstdint>
#include <functional>

#include "master/control/leader_term.h"

namespace rackfs {

// Waits until ChunkClasses::GetVersion() differs from `version`, which it then updates, and the
// leader may change the cluster. Returns false at the end of the term.
Task<bool> WaitForSurvey(LeaderTerm& term, uint64_t& version);

// Awaits `visit_stripe` for each committed cold stripe, at the pace of a survey. The stripe exists
// at the start of the call.
Task<> ScanColdStripes(LeaderContext& context, std::function<Task<>(StripeId)> visit_stripe);

}  // namespace rackfs
