#pragma once

#include "master/control/liveness/server_monitor.h"
#include "proto/administration.pb.h"

namespace rackfs {

// Sets the server counts, racks, faults, capacities and pending deletions of `status`, and lists
// the servers that `request` selects.
void FillServerStatus(const LeaderContext& context, const ServerMonitor& monitor,
                      const proto::GetClusterStatusRequest& request, proto::ClusterStatus& status);

// Sets the gauges that only the leader exports. An empty `status` resets them.
void PublishStatusMetrics(const proto::ClusterStatus& status);

}  // namespace rackfs
