#pragma once

#include <absl/container/btree_set.h>

#include "master/control/leader_term.h"
#include "master/control/placement/stripe_vacancy.h"
#include "master/master_options.h"

// The rules by which stripes release their deleted members; see docs/design/parity.md.

namespace rackfs {

// Returns the time since the first member of `stripe` became vacant, or zero if none is.
Duration GetVacancyAge(const LeaderContext& context, const Stripe& stripe);

// True if `stripe` has so many or so old vacant members that it is to be replaced.
bool HasExcessVacancy(const LeaderContext& context, const Stripe& stripe);

// Removes the standard stripes whose vacant members must be freed although no replacement is
// possible, and those that cannot decode. Their other members then have no parity until they are
// encoded anew. Also aborts the pending stripes that are not in `owned_stripe_ids`. Returns after
// the end of the term. The references must outlive the call.
Task<> ReclaimStripes(LeaderTerm& term, const absl::btree_set<StripeId>& owned_stripe_ids,
                      const MasterSettings& settings);

}  // namespace rackfs
