#pragma once

#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "cli/node/node_config.h"

namespace rackfs {

// Returns InvalidArgument if a cluster of `nodes` cannot survive the loss of a rack, or if a
// running cluster of `previous_nodes` cannot become one of `nodes`. Otherwise returns warnings.
// Unless `are_masters_lost` is set, one of the previous masters must remain.
absl::StatusOr<std::vector<std::string>> ValidateLayout(
    const std::vector<NodeConfig>& nodes, const std::vector<NodeConfig>& previous_nodes,
    bool are_masters_lost);

}  // namespace rackfs
