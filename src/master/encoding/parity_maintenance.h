#pragma once

#include "master/control/cluster_controller.h"
#include "master/master_options.h"
#include "metadata/metadata_state.h"

namespace rackfs {

// In each term of `controller`, aborts the pending stripes of earlier leaders, rebuilds lost
// members, and creates, replaces and removes stripes. Never returns.
//
// Lifetime: `controller`, `state` and `settings` must outlive Runtime::Shutdown().
Task<> MaintainParity(Runtime& runtime, ClusterController& controller, const MetadataState& state,
                      const MasterSettings& settings);

}  // namespace rackfs
