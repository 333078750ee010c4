#pragma once

#include "master/control/leader_context.h"
#include "proto/administration.pb.h"

// The operator's commands on racks, servers and disks. ClusterController documents them.

namespace rackfs {

// `context` must outlive the call.
Task<absl::StatusOr<proto::DrainResponse>> DrainTarget(LeaderContext& context,
                                                       proto::DrainRequest request);
Task<absl::Status> SetTargetMaintenance(LeaderContext& context,
                                        proto::AdministrationRequest::Maintenance request);

}  // namespace rackfs
