#pragma once

#include "master/control/leader_term.h"

namespace rackfs {

// Returns the healthy disks with a good replica of the chunk, which must exist.
DiskList ListGoodDisks(const LeaderContext& context, ChunkId chunk_id);

// Returns the shape of new stripes, or an error whose message tells the operator why the servers
// cannot hold any.
absl::StatusOr<StripeShape> ChooseStripeShape(LeaderTerm& term);

}  // namespace rackfs
