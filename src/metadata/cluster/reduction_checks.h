#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/status/statusor.h>

#include "metadata/cluster/cluster_state.h"

// The conditions of ReduceCopies. The leader tests them too, before it reads any replica.

namespace rackfs {

// Returns what a recovery of the masters would lack to know the committed `stripe`, as a phrase for
// the operator, or nullopt. The last two arguments are those of proto::ReduceCopies.
std::optional<const char*> FindRecoveryObstacle(const ClusterState& state, const Stripe& stripe,
                                                int64_t time_unix_ms, LogIndex replicated_log_index,
                                                uint64_t backup_lifetime_ms);

// Returns the disk that each member of the stripe keeps, or the error that refuses `command`.
absl::StatusOr<std::vector<DiskIndex>> ValidateReduction(const ClusterState& state,
                                                         const proto::ReduceCopies& command,
                                                         int64_t time_unix_ms);

}  // namespace rackfs
