#include "cli/local_cluster/cluster_launcher.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>
#include <set>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "cli/exit_status.h"
#include "cli/local_cluster/cluster_readiness.h"
#include "cli/local_cluster/local_gateway.h"
#include "cli/local_cluster/node_process.h"
#include "cli/node/node_runner.h"
#include "cli/node/zone_layout.h"
#include "cli/output.h"
#include "client/transfer/local_file.h"
#include "common/status.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

// Serializes the commands that start and stop the nodes of `directory`.
absl::StatusOr<FileDescriptor> LockDirectory(const ClusterDirectory& directory) {
  ASSIGN_OR_RETURN(FileDescriptor descriptor,
                   OpenLocalFile(directory.GetPath(), O_RDONLY | O_DIRECTORY));
  if (flock(descriptor.GetValue(), LOCK_EX) != 0) {
    return MakeLocalError("cannot lock", directory.GetPath());
  }
  return descriptor;
}

absl::Status ValidateOptions(const std::vector<LocalNode>& nodes, const LaunchOptions& options) {
  std::set<std::string> racks;
  uint64_t chunkserver_count = 0;
  for (const LocalNode& node : nodes) {
    racks.insert(node.config.rack);
    chunkserver_count += node.config.role == NodeRole::kChunkserver ? 1 : 0;
  }
  const uint64_t chunkservers_per_rack = chunkserver_count / racks.size();
  const uint64_t master_count = nodes.size() - chunkserver_count;
  if (options.rack_count.value_or(racks.size()) != racks.size() ||
      options.master_count.value_or(master_count) != master_count ||
      options.chunkservers_per_rack.value_or(chunkservers_per_rack) != chunkservers_per_rack) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the existing cluster has --racks %d --chunkservers-per-rack %d --masters %d; omit these "
        "options or choose another directory",
        racks.size(), chunkservers_per_rack, master_count));
  }
  for (const std::string& rack : options.excluded_racks) {
    if (racks.contains(rack)) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "--except-rack: expected one of %s, got \"%s\"", absl::StrJoin(racks, ", "), rack));
  }
  return absl::OkStatus();
}

absl::Status CheckZones(const std::vector<LocalNode>& nodes, const LaunchOptions& options) {
  std::vector<NodeConfig> configs(nodes.size());
  std::ranges::transform(nodes, configs.begin(), &LocalNode::config);
  if (const size_t count = CountZones(configs); options.zone_count.value_or(count) != count) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the existing cluster has --zones %d; omit this option or choose another directory",
        count));
  }
  if (const auto risk = DescribeZoneRisk(configs)) PrintError("warning: " + *risk);
  return absl::OkStatus();
}

absl::Status SaveSettings(const std::vector<LocalNode>& nodes, const SettingValues& settings) {
  uint64_t outdated_count = 0;
  for (const LocalNode& node : nodes) {
    NodeConfig config = node.config;
    for (const auto& [key, value] : settings) config.settings[key] = value;
    if (config.settings == node.config.settings) continue;
    RETURN_IF_ERROR(ReplaceLocalFile(node.config_path, FormatNodeConfig(config), kPublicFileMode));
    outdated_count += FindLockHolder(node.lock_path) ? 1 : 0;
  }
  if (outdated_count > 0) {
    PrintError(absl::StrCat("warning: the new settings apply to ",
                            FormatCount(outdated_count, "running node"), " only after a restart"));
  }
  return absl::OkStatus();
}

absl::StatusOr<FileDescriptor> SpawnNode(const LocalNode& node) {
  RETURN_IF_ERROR(CreateLocalDirectories(node.data_directory));
  fs::create_directory(fs::path(node.log_path).parent_path());
  fs::create_directory(fs::path(node.lock_path).parent_path());
  return SpawnNodeProcess({GetRoleName(node.config.role), "--config", node.config_path, "--format"},
                          node.lock_path, node.log_path);
}

std::string ReadLastLine(const std::string& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

// Starts the stopped `nodes` concurrently. Returns the nodes that are running afterwards.
absl::StatusOr<std::vector<LocalNode>> StartNodes(const std::vector<LocalNode>& nodes,
                                                  TimePoint deadline) {
  std::vector<LocalNode> running_nodes;
  std::vector<std::pair<const LocalNode*, FileDescriptor>> starting_nodes;
  for (const LocalNode& node : nodes) {
    if (FindLockHolder(node.lock_path)) {
      running_nodes.push_back(node);
    } else {
      ASSIGN_OR_RETURN(FileDescriptor readiness_pipe, SpawnNode(node));
      starting_nodes.emplace_back(&node, std::move(readiness_pipe));
    }
  }
  for (const auto& [node, readiness_pipe] : starting_nodes) {
    if (WaitForReadiness(readiness_pipe, deadline)) {
      running_nodes.push_back(*node);
    } else {
      PrintError(absl::StrFormat("%s did not start; %s ends with: %s", node->config.name,
                                 node->log_path, ReadLastLine(node->log_path)));
    }
  }
  return running_nodes;
}

absl::Status StopNodes(const std::vector<LocalNode>& nodes) {
  std::vector<pid_t> pids;
  for (const LocalNode& node : nodes) {
    if (const std::optional<pid_t> pid = FindLockHolder(node.lock_path)) pids.push_back(*pid);
  }
  return TerminateProcesses(pids);
}

absl::Status StartAndAwaitNodes(const ClusterDirectory& directory,
                                const std::vector<LocalNode>& nodes, size_t required_count,
                                Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  ASSIGN_OR_RETURN(const std::vector<LocalNode> running_nodes, StartNodes(nodes, deadline));
  if (running_nodes.size() < required_count ||
      (CanAcceptWrites(nodes) && !CanAcceptWrites(running_nodes))) {
    return absl::FailedPreconditionError("too few nodes started for the cluster to accept writes");
  }
  if (!CanAcceptWrites(nodes)) {
    PrintError("warning: without the excluded racks, the cluster cannot accept writes");
  }
  return WaitForCluster(directory, running_nodes, deadline);
}

}  // namespace

absl::Status StartLocalCluster(const ClusterDirectory& directory, const LaunchOptions& options) {
  ClusterShape shape;
  shape.rack_count = options.rack_count.value_or(shape.rack_count);
  shape.chunkservers_per_rack = options.chunkservers_per_rack.value_or(shape.chunkservers_per_rack);
  shape.zone_count = options.zone_count.value_or(0);
  shape.master_count =
      options.master_count.value_or(GetDefaultMasterCount(shape.rack_count, shape.zone_count));
  RETURN_IF_ERROR(ValidateShape(shape));
  RETURN_IF_ERROR(ParseNodeSettings(options.settings).status());

  // Each node needs a port reservation and a readiness pipe.
  RaiseDescriptorLimit();
  RETURN_IF_ERROR(CreateLocalDirectories(directory.GetPath()));
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory));
  const bool is_new = !directory.HasCluster();
  if (is_new) RETURN_IF_ERROR(directory.CreateCluster(shape, options.settings));
  ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, directory.LoadNodes());
  RETURN_IF_ERROR(ValidateOptions(nodes, options));
  RETURN_IF_ERROR(CheckZones(nodes, options));
  RETURN_IF_ERROR(SaveSettings(nodes, options.settings));

  std::vector<LocalNode> included_nodes;
  std::vector<LocalNode> excluded_nodes;
  for (const LocalNode& node : nodes) {
    const bool is_excluded = std::ranges::count(options.excluded_racks, node.config.rack) > 0;
    (is_excluded ? excluded_nodes : included_nodes).push_back(node);
  }
  if (is_new) {
    // A new master group forms only if all of its members run.
    absl::Status status = StartAndAwaitNodes(directory, nodes, nodes.size(), options.timeout);
    RETURN_IF_ERROR(StopNodes(status.ok() ? excluded_nodes : nodes));
    if (!status.ok() || excluded_nodes.empty()) return status;
  }
  return AddHint(StartAndAwaitNodes(directory, included_nodes, 0, options.timeout),
                 "`rackfs cluster down` stops the nodes that are running");
}

absl::Status StopLocalCluster(const ClusterDirectory& directory) {
  ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, directory.LoadNodes());
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory));
  RETURN_IF_ERROR(StopLocalGateway(directory));
  return StopNodes(nodes);
}

}  // namespace rackfs
