#pragma once

#include "master/control/leader_term.h"

namespace rackfs {

// Returns the shape of new stripes, or an error whose message tells the operator why the servers
// cannot hold any.
absl::StatusOr<StripeShape> ChooseStripeShape(LeaderTerm& term);

}  // namespace rackfs
