#pragma once

#include "master/control/liveness/server_monitor.h"
#include "proto/administration.pb.h"

namespace rackfs {

// Sets the server counts, racks, faults, capacities and pending deletions of `status`, and lists
// the servers if `includes_servers` is set.
void FillServerStatus(const LeaderContext& context, const ServerMonitor& monitor,
                      bool includes_servers, proto::ClusterStatus& status);

// Sets the gauges that only the leader exports. An empty `status` resets them.
void PublishStatusMetrics(const proto::ClusterStatus& status);

}  // namespace rackfs
