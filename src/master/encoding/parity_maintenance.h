#pragma once

#include "master/control/cluster_controller.h"

namespace rackfs {

// In each term of `controller`, aborts the pending stripes of earlier leaders and rebuilds lost
// members. Unless `encoding_interval` is zero, it also creates stripes. Never returns.
//
// Lifetime: `controller` must outlive Runtime::Shutdown().
Task<> MaintainParity(Runtime& runtime, ClusterController& controller, Duration encoding_interval);

}  // namespace rackfs
