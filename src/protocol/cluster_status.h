#pragma once

#include <cstdint>

#include "proto/administration.pb.h"

// The conclusions that the leader and its clients draw from a ClusterStatus.

namespace rackfs {

// Returns how many of its three racks the worst counted chunk lacks.
uint32_t CountKnownMissingRacks(const proto::ClusterStatus::Chunks& chunks);

// Returns a number of racks, from 0 to 3, in which every chunk has a good replica on a live server.
uint32_t CountAssuredRacks(const proto::ClusterStatus::Chunks& chunks);

// Returns true if `master` is reachable and has recovered.
bool IsVoting(const proto::ClusterStatus::Master& master);

// Returns how many more masters can fail before the group has no majority.
int CountToleratedMasterFailures(const proto::ClusterStatus& status);

}  // namespace rackfs
