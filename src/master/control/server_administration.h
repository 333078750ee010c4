#pragma once

#include "master/control/inventory/deletion_checker.h"
#include "master/control/liveness/server_monitor.h"
#include "master/control/repair/redundancy_tracker.h"
#include "proto/administration.pb.h"

// The operator's commands on racks, servers and disks. ClusterController documents them.

namespace rackfs {

// `context` must outlive the call.
Task<absl::StatusOr<proto::DrainResponse>> DrainTarget(LeaderContext& context,
                                                       const ServerMonitor& monitor,
                                                       const RedundancyTracker& tracker,
                                                       DeletionChecker& deletion_checker,
                                                       proto::DrainRequest request);
Task<absl::Status> RemoveDrainedServer(LeaderContext& context, const RedundancyTracker& tracker,
                                       DeletionChecker& deletion_checker,
                                       proto::RemoveServer request);
Task<absl::Status> SetTargetMaintenance(LeaderContext& context,
                                        proto::AdministrationRequest::Maintenance request);

}  // namespace rackfs
