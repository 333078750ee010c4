#pragma once

#include <cstdint>
#include <vector>

#include "master/control/leader_term.h"
#include "master/encoding/stripe_planner.h"

// Decides how far the members of a stripe are spread, and where its parity is stored.

namespace rackfs {

// Returns the servers of `disks`, which must be three.
ServerSet GetServerSet(const DiskCatalog& catalog, const DiskList& disks);

// Returns the healthy disks with a good replica of the chunk, which must exist.
DiskList ListGoodDisks(const LeaderContext& context, ChunkId chunk_id);

// Returns the rules for new stripes, or an error whose message tells the operator why the writable
// servers cannot hold any.
absl::StatusOr<StripePlanner::Options> ChooseStripeOptions(const LeaderContext& context);

// Returns the disks for one more parity member of a stripe whose members are on `member_servers`.
absl::StatusOr<DiskList> PlaceParityMember(LeaderTerm& term, const StripePlanner::Options& options,
                                           const std::vector<ServerSet>& member_servers);

}  // namespace rackfs
