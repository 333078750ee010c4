#pragma once

#include <functional>
#include <optional>

#include "master/control/leader_term.h"

namespace rackfs {

// Waits until ChunkClasses::survey_time differs from `survey_time`, which it then updates, and the
// leader may change the cluster. Returns false at the end of the term.
Task<bool> WaitForSurvey(LeaderTerm& term, std::optional<TimePoint>& survey_time);

// Awaits `visit_stripe` for each committed cold stripe, at the pace of a survey. The stripe exists
// at the start of the call.
Task<> ScanColdStripes(LeaderContext& context, std::function<Task<>(StripeId)> visit_stripe);

}  // namespace rackfs
