#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/node/node_config.h"

namespace rackfs {

// Returns the number of zones that `nodes` name.
size_t CountZones(const std::vector<NodeConfig>& nodes);

// Returns a description of the first zone whose outage would leave no majority of the masters, or,
// with three or more zones, too few of them for a restart.
std::optional<std::string> DescribeZoneRisk(const std::vector<NodeConfig>& nodes);

}  // namespace rackfs
