#pragma once

#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

// Returns OK if the leader reports that every sealed chunk has parity, and nothing is degraded,
// being encoded or being converted.
absl::Status CheckIsEncoded(SimulatedCluster& cluster);

// Deletes every replica file of some members of a random stripe, if there is one: a data member,
// and at most as many as it has parity. Returns true if they are fewer. Requires CheckIsEncoded().
bool DestroyRandomMembers(SimulatedCluster& cluster);

}  // namespace rackfs
