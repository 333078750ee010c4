#include "cli/topology/deployment_directory.h"

#include <fcntl.h>

#include <map>

#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/node/key_file.h"
#include "cli/node/node_setup.h"
#include "client/transfer/local_file.h"
#include "common/status.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

constexpr const char* kHostsDirectoryName = "hosts";
constexpr const char* kClientConfigName = "client.toml";
constexpr const char* kPrometheusTargetsName = "prometheus-targets.json";

fs::path GetConfigPath(const fs::path& directory, const NodeConfig& node) {
  return directory / kHostsDirectoryName / node.host / (node.name + ".toml");
}

absl::StatusOr<std::string> ReadWholeFile(const fs::path& path) {
  std::string content;
  RETURN_IF_ERROR(ReadLocalInput(path, [&](std::string_view bytes) {
    content += bytes;
    return absl::OkStatus();
  }));
  return content;
}

// Returns whether the file changed. It is not synced, because it can be generated again.
absl::StatusOr<bool> UpdateFile(const fs::path& path, const std::string& content, mode_t mode) {
  if (fs::exists(path) && ReadWholeFile(path).value_or("") == content) return false;
  const std::string temporary_path = path.string() + ".tmp";
  fs::remove(temporary_path);
  ASSIGN_OR_RETURN(const FileDescriptor file,
                   OpenLocalFile(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
  RETURN_IF_ERROR(WriteAllBytes(file.GetValue(), content, path));
  fs::rename(temporary_path, path);
  return true;
}

absl::StatusOr<ClusterKeys> LoadOrCreateKeys(const fs::path& directory) {
  const fs::path path = directory / kKeyFileName;
  if (fs::exists(path)) return LoadKeyFile(path);
  if (fs::exists(directory / kHostsDirectoryName) || fs::exists(directory / kClientConfigName)) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s is missing, and a new key would not match the existing cluster; copy it from a server, "
        "or choose an empty directory",
        path.string()));
  }
  RETURN_IF_ERROR(CreateLocalDirectories(directory));
  return CreateKeyFile(path);
}

absl::Status WriteAdministratorConfig(const fs::path& path, const NodeConfig& node,
                                      const ClusterKeys& keys) {
  ClientConfig config = BuildAdministratorConfig(node, keys);
  if (fs::exists(path)) {
    ASSIGN_OR_RETURN(const ClientConfig previous_config, LoadClientConfig(path));
    if (previous_config.masters == config.masters &&
        previous_config.encryption == config.encryption) {
      return absl::OkStatus();
    }
    config.access_key = previous_config.access_key;
    config.secret_key = previous_config.secret_key;
  }
  return ReplaceLocalFile(path, FormatClientConfig(config), kPrivateFileMode);
}

// Returns, for the host of each of `nodes`, whether its key file changed.
absl::StatusOr<std::map<std::string, bool>> CopyKeyFile(const fs::path& directory,
                                                        const std::vector<NodeConfig>& nodes) {
  ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(directory / kKeyFileName));
  std::map<std::string, bool> has_new_key;
  for (const NodeConfig& node : nodes) {
    if (has_new_key.contains(node.host)) continue;
    const fs::path host_directory = GetConfigPath(directory, node).parent_path();
    fs::create_directories(host_directory);
    ASSIGN_OR_RETURN(has_new_key[node.host],
                     UpdateFile(host_directory / kKeyFileName, content, kPrivateFileMode));
  }
  return has_new_key;
}

void RemoveConfigFile(const fs::path& path, bool is_host_unused) {
  fs::remove(path);
  if (!is_host_unused) return;
  fs::remove(path.parent_path() / kKeyFileName);
  // The directory stays while it holds another file.
  std::error_code ignored_error;
  fs::remove(path.parent_path(), ignored_error);
}

// Returns the content of a file for the `file_sd_configs` of Prometheus.
std::string FormatPrometheusTargets(const std::vector<NodeConfig>& nodes) {
  nlohmann::ordered_json groups;
  for (const NodeConfig& node : nodes) {
    // The host of `http_address` can be a wildcard.
    const std::string target = node.address.substr(0, node.address.rfind(':')) +
                               node.http_address.substr(node.http_address.rfind(':'));
    groups.push_back(
        {{"targets", {target}}, {"labels", {{"node", node.name}, {"rack", node.rack}}}});
    if (!node.http_certificate_file.empty()) groups.back()["labels"]["__scheme__"] = "https";
  }
  return groups.dump(2) + "\n";
}

}  // namespace

absl::StatusOr<std::vector<NodeConfig>> LoadDeployment(const fs::path& directory) {
  std::vector<NodeConfig> nodes;
  if (!fs::exists(directory / kHostsDirectoryName)) return nodes;
  for (const fs::path& path : fs::recursive_directory_iterator(directory / kHostsDirectoryName)) {
    // A crash can leave an unsynced file empty.
    if (path.extension() != ".toml" || !fs::is_regular_file(path) || fs::is_empty(path)) continue;
    ASSIGN_OR_RETURN(NodeConfig node, LoadNodeConfig(path));
    if (path == GetConfigPath(directory, node)) nodes.push_back(std::move(node));
  }
  return nodes;
}

absl::StatusOr<DeploymentChanges> WriteDeployment(const fs::path& directory,
                                                  const std::vector<NodeConfig>& nodes,
                                                  const std::vector<NodeConfig>& previous_nodes) {
  ASSIGN_OR_RETURN(const ClusterKeys keys, LoadOrCreateKeys(directory));
  RETURN_IF_ERROR(WriteAdministratorConfig(directory / kClientConfigName, nodes.front(), keys));
  ASSIGN_OR_RETURN(const auto has_new_key, CopyKeyFile(directory, nodes));
  RETURN_IF_ERROR(UpdateFile(directory / kPrometheusTargetsName, FormatPrometheusTargets(nodes),
                             kPublicFileMode)
                      .status());

  std::map<fs::path, const NodeConfig*> obsolete_files;
  for (const NodeConfig& node : previous_nodes) {
    obsolete_files[GetConfigPath(directory, node)] = &node;
  }
  DeploymentChanges changes;
  for (const NodeConfig& node : nodes) {
    const fs::path path = GetConfigPath(directory, node);
    ASSIGN_OR_RETURN(const bool has_new_config,
                     UpdateFile(path, FormatNodeConfig(node), kPublicFileMode));
    if (obsolete_files.erase(path) == 0) {
      changes.added_nodes.push_back(node.name);
    } else if (has_new_config || has_new_key.at(node.host)) {
      changes.changed_nodes.push_back(node.name);
    }
  }
  for (const auto& [path, node] : obsolete_files) {
    RemoveConfigFile(path, !has_new_key.contains(node->host));
    changes.removed_nodes.push_back(node->name);
  }
  return changes;
}

}  // namespace rackfs
