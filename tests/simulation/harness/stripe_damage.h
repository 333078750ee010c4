#pragma once

#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

// Returns OK if the leader reports that every sealed chunk has parity, and nothing is degraded or
// being encoded.
absl::Status CheckIsEncoded(SimulatedCluster& cluster);

// Deletes every replica file of `member_count` members of a random stripe, if there is one. One of
// them is a data member. Requires CheckIsEncoded().
void DestroyRandomMembers(SimulatedCluster& cluster, size_t member_count);

}  // namespace rackfs
