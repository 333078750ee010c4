#include <absl/strings/str_cat.h>
#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/local_cluster/cluster_launcher.h"
#include "cli/local_cluster/local_gateway.h"
#include "cli/local_cluster/node_process.h"
#include "cli/output.h"
#include "common/status.h"

namespace rackfs {
namespace {

absl::Status PrintDashboardUrl(const ClusterDirectory& directory) {
  ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, directory.LoadNodes());
  for (const LocalNode& node : nodes) {
    const NodeConfig& config = node.config;
    if (config.role != NodeRole::kMaster || config.http_address.empty() ||
        !FindLockHolder(node.lock_path)) {
      continue;
    }
    PrintLine("Dashboard (log in with access_key and secret_key from client.toml):");
    PrintLine(absl::StrCat(config.http_certificate_file.empty() ? "  http://" : "  https://",
                           config.http_address, "/"));
    break;
  }
  return absl::OkStatus();
}

void AddUpCommand(Command& cluster) {
  Command& command = cluster.AddCommand("up", "Create a cluster, or start its stopped nodes");
  const auto& path = command.AddArgument("DIR", "Directory for configuration, logs and data");
  const auto& rack_count = command.AddCountOption("--racks", "At least 3 (default 5)");
  const auto& chunkservers_per_rack =
      command.AddCountOption("--chunkservers-per-rack", "At least 1 (default 2)");
  const auto& master_count = command.AddCountOption(
      "--masters", "3 to 9 (default 6 in 3 racks or zones, 4 in 4, otherwise 5)");
  const auto& zone_count =
      command.AddCountOption("--zones", "Zones that receive the racks in turn (default none)");
  const auto& chunk_size =
      command.AddOption("--chunk-size", "SIZE", "1MiB to 1GiB (default 256MiB)");
  const auto& settings = command.AddAssignmentOption("--set", "Setting; see `rackfs settings`");
  const auto& excluded_racks =
      command.AddRepeatedOption("--except-rack", "RACK", "Do not start the nodes of RACK");
  const auto& has_gateway = command.AddFlag("--s3", "Also start an S3 gateway");
  const auto& timeout = command.AddTimeoutOption();
  command.SetAction([&]() -> absl::Status {
    const ClusterDirectory directory(path);
    LaunchOptions options = {rack_count, chunkservers_per_rack, master_count, zone_count,
                             settings,   excluded_racks,        timeout};
    if (chunk_size) options.settings["chunk.size"] = *chunk_size;
    RETURN_IF_ERROR(StartLocalCluster(directory, options));
    PrintLine("The cluster is running. To use it:");
    PrintLine("  export RACKFS_CONFIG=" + QuoteShellWord(directory.GetClientConfigPath()));
    PrintLine("  rackfs status");
    if (has_gateway) {
      ASSIGN_OR_RETURN(const LocalGateway gateway, StartLocalGateway(directory, timeout));
      PrintLine(
          absl::StrCat("  AWS_SHARED_CREDENTIALS_FILE=", QuoteShellWord(gateway.credentials_path),
                       " aws --region us-east-1 --endpoint-url ", gateway.url, " s3 ls"));
    }
    RETURN_IF_ERROR(PrintDashboardUrl(directory));
    PrintLine("To stop it:");
    PrintLine("  rackfs cluster down " + QuoteShellWord(directory.GetPath()));
    return absl::OkStatus();
  });
}

void PrintNodes(const std::vector<LocalNode>& nodes, bool is_json) {
  Json report = Json::array();
  std::vector<std::vector<std::string>> rows = {
      {"NAME", "ROLE", "RACK", "PID", "ADDRESS", "DATA DIRECTORY"}};
  for (const LocalNode& node : nodes) {
    const NodeConfig& config = node.config;
    const std::optional<pid_t> pid = FindLockHolder(node.lock_path);
    rows.push_back({config.name, GetRoleName(config.role), config.rack,
                    pid ? absl::StrCat(*pid) : "stopped", config.address, node.data_directory});
    report.push_back({{"name", config.name},
                      {"role", GetRoleName(config.role)},
                      {"rack", config.rack},
                      {"zone", config.zone.empty() ? Json() : Json(config.zone)},
                      {"pid", pid ? Json(*pid) : Json()},
                      {"data_directory", node.data_directory},
                      {"address", config.address},
                      {"http_address", config.http_address},
                      {"config_file", node.config_path},
                      {"log_file", node.log_path}});
  }
  is_json ? PrintJson(report) : PrintTable(rows);
}

void AddPsCommand(Command& cluster) {
  Command& command = cluster.AddCommand("ps", "List the nodes and their processes");
  const auto& path = command.AddArgument("DIR", "Directory of the cluster");
  const auto& is_json = command.AddJsonFlag();
  command.SetAction([&]() -> absl::Status {
    ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, ClusterDirectory(path).LoadNodes());
    PrintNodes(nodes, is_json);
    return absl::OkStatus();
  });
}

void AddDownCommand(Command& cluster) {
  Command& command = cluster.AddCommand("down", "Stop all nodes and keep their data");
  const auto& path = command.AddArgument("DIR", "Directory of the cluster");
  command.SetAction([&] { return StopLocalCluster(ClusterDirectory(path)); });
}

}  // namespace

void AddClusterCommands(Command& root) {
  Command& cluster = root.AddCommand("cluster", "Run a whole cluster on this machine");
  AddUpCommand(cluster);
  AddPsCommand(cluster);
  AddDownCommand(cluster);
}

}  // namespace rackfs
