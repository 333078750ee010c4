#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "cli/node/node_config.h"

// The output of `rackfs init`. Each hosts/HOST/ is the content of /etc/rackfs on that host.
//
//   cluster.key   client.toml   prometheus-targets.json
//   hosts/HOST/cluster.key   hosts/HOST/NODE.toml

namespace rackfs {

// Node names.
struct DeploymentChanges {
  std::vector<std::string> added_nodes;
  // Nodes whose configuration or key file differs, and which therefore need a restart.
  std::vector<std::string> changed_nodes;
  std::vector<std::string> removed_nodes;
};

// Returns no nodes if `directory` holds no deployment.
absl::StatusOr<std::vector<NodeConfig>> LoadDeployment(const std::filesystem::path& directory);

// Updates `directory` from `previous_nodes`, the result of LoadDeployment(), to `nodes`. Never
// replaces an existing cluster key or access key. Repeating an interrupted call completes it.
absl::StatusOr<DeploymentChanges> WriteDeployment(const std::filesystem::path& directory,
                                                  const std::vector<NodeConfig>& nodes,
                                                  const std::vector<NodeConfig>& previous_nodes);

}  // namespace rackfs
