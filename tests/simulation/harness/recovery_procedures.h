#pragma once

#include <string>

#include "simulation/harness/simulated_cluster.h"

// The `master-state` procedures of docs/recovery.md on a SimulatedCluster. Each runs the world.

namespace rackfs {

// Writes the backup file `name` on the operator's host.
absl::Status CreateMasterBackup(SimulatedCluster& cluster, const std::string& name);

// Both stop all masters, seed one of them, empty the others and start all of them.
absl::Status RestoreMasterBackup(SimulatedCluster& cluster, const std::string& name,
                                 uint64_t min_restore_epoch = 0);
absl::Status RecoverMasters(SimulatedCluster& cluster, ServerNode& survivor);

}  // namespace rackfs
