#pragma once

#include <vector>

#include <absl/status/status.h>

#include "cli/local_cluster/cluster_directory.h"
#include "common/clock.h"

namespace rackfs {

// Returns true if `nodes` include a majority of the masters and chunkservers in three racks.
bool CanAcceptWrites(const std::vector<LocalNode>& nodes);

// Waits until the cluster of the running `nodes` has a leader and, if CanAcceptWrites(), three
// writable racks. Then waits a few seconds at most for the rest of `nodes` to join.
absl::Status WaitForCluster(const ClusterDirectory& directory, const std::vector<LocalNode>& nodes,
                            TimePoint deadline);

}  // namespace rackfs
