#include "cli/node/node_setup.h"

#include "cli/node/key_file.h"
#include "common/status.h"

namespace rackfs {

absl::StatusOr<NodeSetup> LoadNodeSetup(NodeRole role, const std::string& config_path) {
  if (config_path.empty()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--config FILE is required: the configuration of a %s", GetRoleName(role)));
  }
  ASSIGN_OR_RETURN(NodeConfig config, LoadNodeConfig(config_path));
  if (config.role != role) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s configures a %s; a master has the key data_directory, and a chunkserver the key disks",
        config_path, GetRoleName(config.role)));
  }
  for (std::string& path : config.directories) path = ResolveConfigPath(config_path, path);
  config.key_file = ResolveConfigPath(config_path, config.key_file);
  ASSIGN_OR_RETURN(const NodeSettings settings, ParseNodeSettings(config.settings));
  ASSIGN_OR_RETURN(const ClusterKeys keys, LoadKeyFile(config.key_file));
  return NodeSetup{config, settings, keys};
}

}  // namespace rackfs
