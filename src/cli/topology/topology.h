#pragma once

#include <vector>

#include <absl/status/statusor.h>

#include "cli/node/node_config.h"
#include "common/config_file.h"

namespace rackfs {

// Expands a topology file into the configurations of its masters, followed by those of its
// chunkservers. Returns InvalidArgument, with the line and key, for a malformed file or for nodes
// that conflict. See ValidateLayout() for the rules about the cluster as a whole.
absl::StatusOr<std::vector<NodeConfig>> ReadTopology(ConfigFile& file);

}  // namespace rackfs
