#pragma once

#include <span>
#include <vector>

#include <absl/container/btree_set.h>

#include "master/control/leader_term.h"
#include "master/master_options.h"

// Proposes every command by which a committed stripe leaves the table; see docs/design/stripes.md.
// The references must outlive the calls.

namespace rackfs {

// Returns what the log needs to release the data members of `stripes` that are not in
// `kept_chunk_ids`. Fails if one of them does not pass ValidateRelease(), or if the stripe of the
// other class that is to protect it lacks a member or its spread.
absl::StatusOr<proto::MemberRelease> PrepareRelease(LeaderTerm& term,
                                                    std::span<const Stripe* const> stripes,
                                                    const absl::btree_set<ChunkId>& kept_chunk_ids,
                                                    bool allows_no_parity = false);

// Removes a committed stripe if PrepareRelease() allows it. Returns true if it has.
Task<bool> RemoveCommittedStripe(LeaderTerm& term, const MasterSettings& settings,
                                 StripeId stripe_id, bool allows_no_parity = false);

// Commits verified stripes of one class if PrepareRelease() allows it. From feature level 5 on,
// that is atomic. After an error, none of its proposals can still be applied in this term.
Task<absl::Status> CommitStripes(LeaderTerm& term, const MasterSettings& settings,
                                 std::vector<proto::CommitStripe> commits);

}  // namespace rackfs
