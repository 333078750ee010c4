#pragma once

#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "cli/node/node_config.h"
#include "rackfs/client_config.h"
#include "rpc/credentials.h"

namespace rackfs {

// Everything that the files of one node specify. The paths in `config` are absolute.
struct NodeSetup {
  NodeConfig config;
  NodeSettings settings;
  ClusterKeys keys;
};

// Returns InvalidArgument if `config_path` is empty or describes a node with another `role`.
absl::StatusOr<NodeSetup> LoadNodeSetup(std::optional<NodeRole> role,
                                        const std::string& config_path);

// Returns the client configuration with the initial administrator's key of the cluster of `node`.
ClientConfig BuildAdministratorConfig(const NodeConfig& node, const ClusterKeys& keys);

// Like LoadClientConfig(), but also accepts the configuration of a master, whose cluster key has
// the administrator's rights. A restored state can lack every access key that still has a secret.
absl::StatusOr<ClientConfig> LoadClientOrMasterConfig(const std::string& path);

}  // namespace rackfs
