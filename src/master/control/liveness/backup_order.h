#pragma once

#include "metadata/cluster/cluster_state.h"
#include "proto/common.pb.h"

namespace rackfs {

// True if `stamp`, which a chunkserver has stored, names a backup that the frozen `state` lacks.
// `is_restore_pending` is true if the state comes from a restore that has not been accepted.
bool NamesLaterBackup(const proto::LeaderStamp& stamp, const ClusterState& state,
                      bool is_restore_pending);

}  // namespace rackfs
