#pragma once

#include <cstdint>

#include <absl/functional/function_ref.h>

#include "proto/administration.pb.h"

// The conclusions that the leader and its clients draw from a ClusterStatus.

namespace rackfs {

// The state of the Fault that names a leader whose latest snapshot has failed.
inline constexpr const char* kSnapshotFailureState = "snapshot_failed";
// The state of a Fault that names a chunkserver with a slow or blocked link, or a slow disk.
inline constexpr const char* kSlowState = "slow";
// The state of a Fault that names a live chunkserver which keeps restarting.
inline constexpr const char* kRestartingState = "restarting";

// Returns how many of its three racks the worst counted chunk lacks.
uint32_t CountKnownMissingRacks(const proto::ClusterStatus::Chunks& chunks);

// Returns a number of racks, from 0 to 3, in which every chunk has a good replica on a live server.
uint32_t CountAssuredRacks(const proto::ClusterStatus::Chunks& chunks);

// Returns the failures that all data survives. They are zero unless `is_checked` is set.
proto::ClusterStatus::FailureTolerance GetFailureTolerance(const proto::ClusterStatus& status);

// True if enough racks and zones would accept new chunks without those that `is_stopped` selects.
bool AcceptsWritesWithout(const proto::ClusterStatus& status,
                          absl::FunctionRef<bool(const proto::ClusterStatus::Rack&)> is_stopped);

// Returns true if `master` is reachable and has recovered.
bool IsVoting(const proto::ClusterStatus::Master& master);

// Returns how many more masters can fail before the group has no majority.
int CountToleratedMasterFailures(const proto::ClusterStatus& status);

// Returns a master without whose rack the group has no majority, or null.
const proto::ClusterStatus::Master* FindMasterInEssentialRack(const proto::ClusterStatus& status);

}  // namespace rackfs
