#pragma once

#include "master/control/liveness/server_monitor.h"
#include "proto/administration.pb.h"

// The operator's commands on racks, servers and disks. ClusterController documents them.

namespace rackfs {

// `context` must outlive the call.
Task<absl::StatusOr<proto::DrainResponse>> DrainTarget(LeaderContext& context,
                                                       const ServerMonitor& monitor,
                                                       proto::DrainRequest request);
Task<absl::Status> SetTargetMaintenance(LeaderContext& context,
                                        proto::AdministrationRequest::Maintenance request);

}  // namespace rackfs
