#include "cli/node/node_setup.h"

#include "cli/node/key_file.h"
#include "common/status.h"

namespace rackfs {

absl::StatusOr<NodeSetup> LoadNodeSetup(std::optional<NodeRole> role,
                                        const std::string& config_path) {
  if (config_path.empty()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--config FILE is required: the configuration of a %s",
                        role ? GetRoleName(*role) : "node"));
  }
  ASSIGN_OR_RETURN(NodeConfig config, LoadNodeConfig(config_path));
  if (role && config.role != *role) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s configures a %s; a master has the key data_directory, and a chunkserver the key disks",
        config_path, GetRoleName(config.role)));
  }
  for (std::string& path : config.directories) path = ResolveConfigPath(config_path, path);
  config.key_file = ResolveConfigPath(config_path, config.key_file);
  for (std::string* path :
       {&config.http_certificate_file, &config.http_private_key_file, &config.audit_log_file}) {
    if (!path->empty()) *path = ResolveConfigPath(config_path, *path);
  }
  ASSIGN_OR_RETURN(const NodeSettings settings, ParseNodeSettings(config.settings));
  ASSIGN_OR_RETURN(const ClusterKeys keys, LoadKeyFile(config.key_file));
  return NodeSetup{config, settings, keys};
}

ClientConfig BuildAdministratorConfig(const NodeConfig& node, const ClusterKeys& keys) {
  const PresharedKey key = keys.DeriveAccessKey(kAdministratorTeamId, kInitialAdministratorKeyId);
  ClientConfig config = {
      .access_key = key.identity, .secret_key = key.secret, .encryption = node.encryption};
  for (const Member& master : node.masters) config.masters.push_back(master.address);
  return config;
}

absl::StatusOr<ClientConfig> LoadClientOrMasterConfig(const std::string& path) {
  if (!LoadNodeConfig(path).ok()) return LoadClientConfig(path);
  ASSIGN_OR_RETURN(const NodeSetup node, LoadNodeSetup(NodeRole::kMaster, path));
  ClientConfig config = BuildAdministratorConfig(node.config, node.keys);
  config.access_key = node.keys.GetServerKey().identity;
  config.secret_key = node.keys.GetServerKey().secret;
  return config;
}

}  // namespace rackfs
