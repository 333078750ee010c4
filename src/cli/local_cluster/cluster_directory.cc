#include "cli/local_cluster/cluster_directory.h"

#include <algorithm>
#include <tuple>

#include <absl/strings/str_cat.h>

#include "cli/client_command.h"
#include "cli/local_cluster/port_range.h"
#include "cli/node/key_file.h"
#include "cli/node/node_setup.h"
#include "client/transfer/local_file.h"
#include "common/status.h"
#include "metadata/cluster/redundancy_policy.h"
#include "paxos/core/membership.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxChunkserverCount = 1000;
constexpr size_t kClusterIdBytes = 8;

// All nodes share one disk, so each gets a fraction of what a fast disk provides.
const SettingValues kLocalSettings = {{"disk.bandwidth", "250MB/s"},
                                      {"network.host_bandwidth", "250MB/s"},
                                      {"network.rack_bandwidth", "1250MB/s"}};

// Returns the nodes with only the fields that differ between them, except their addresses.
std::vector<NodeConfig> ListNodes(const ClusterShape& shape) {
  std::vector<NodeConfig> nodes;
  const auto add_node = [&](NodeRole role, uint64_t rack_index, uint64_t node_index) {
    const std::string name = absl::StrCat(GetRoleName(role), node_index + 1);
    const std::string rack = absl::StrCat("rack", rack_index + 1);
    const std::string zone =
        shape.zone_count == 0 ? "" : absl::StrCat("zone", rack_index % shape.zone_count + 1);
    nodes.push_back({.role = role,
                     .name = name,
                     .rack = rack,
                     .zone = zone,
                     .host = name,
                     .directories = {absl::StrCat("../", rack, "/", name)}});
  };
  for (uint64_t index = 0; index < shape.master_count; ++index) {
    // The masters go to the zones in turn, and within a zone to its racks.
    const uint64_t zone_count = std::max<uint64_t>(shape.zone_count, 1);
    const uint64_t zone = index % zone_count;
    const uint64_t zone_rack_count = (shape.rack_count - zone + zone_count - 1) / zone_count;
    add_node(NodeRole::kMaster, zone + zone_count * (index / zone_count % zone_rack_count), index);
  }
  for (uint64_t index = 0; index < shape.rack_count * shape.chunkservers_per_rack; ++index) {
    add_node(NodeRole::kChunkserver, index / shape.chunkservers_per_rack, index);
  }
  return nodes;
}

absl::StatusOr<std::vector<NodeConfig>> BuildNodeConfigs(const ClusterShape& shape,
                                                         SettingValues settings) {
  std::vector<NodeConfig> nodes = ListNodes(shape);
  ASSIGN_OR_RETURN(uint32_t port, ReservePortRange(2 * nodes.size()));
  std::vector<Member> masters;
  for (NodeConfig& node : nodes) {
    node.address = node.listen_address = absl::StrCat("127.0.0.1:", port++);
    node.http_address = absl::StrCat("127.0.0.1:", port++);
    if (node.role != NodeRole::kMaster) continue;
    node.audit_log_file = absl::StrCat("../audit/", node.name, ".log");
    masters.push_back({node.name, node.address, node.rack});
  }
  const std::string cluster_id = GenerateRandomHex(kClusterIdBytes);
  settings.insert(kLocalSettings.begin(), kLocalSettings.end());
  for (NodeConfig& node : nodes) {
    node.cluster_id = cluster_id;
    node.key_file = absl::StrCat("../", kKeyFileName);
    node.encryption = false;
    node.masters = masters;
    node.settings = settings;
  }
  return nodes;
}

}  // namespace

uint64_t GetDefaultMasterCount(uint64_t rack_count, uint64_t zone_count) {
  const uint64_t domain_count =
      RedundancyPolicy::CanTolerateZoneOutage(zone_count) ? zone_count : rack_count;
  return domain_count == 3 ? 6 : std::min<uint64_t>(domain_count, 5);
}

absl::Status ValidateShape(const ClusterShape& shape) {
  if (!kStandardRedundancy.HasEnoughRacks(shape.rack_count)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "--racks is %d, but every chunk is stored in 3 racks; pass at least 3", shape.rack_count));
  }
  if (shape.master_count < kMinMasterCount || shape.master_count > paxos::kMaxMemberCount) {
    return absl::InvalidArgumentError(absl::StrFormat("--masters is %d; pass %d to %d",
                                                      shape.master_count, kMinMasterCount,
                                                      paxos::kMaxMemberCount));
  }
  if (shape.zone_count > shape.rack_count) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--zones is %d, but each zone needs one of the %d racks", shape.zone_count,
                        shape.rack_count));
  }
  if (shape.chunkservers_per_rack == 0 ||
      shape.chunkservers_per_rack > kMaxChunkserverCount / shape.rack_count) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "a local cluster has from 1 chunkserver per rack to %d in total, got --racks %d and "
        "--chunkservers-per-rack %d",
        kMaxChunkserverCount, shape.rack_count, shape.chunkservers_per_rack));
  }
  return absl::OkStatus();
}

absl::Status ClusterDirectory::CreateCluster(const ClusterShape& shape,
                                             const SettingValues& settings) const {
  // Its presence shows that the other files come from an interrupted call and can be replaced.
  const fs::path staging_directory = path_ / "config.partial";
  for (const fs::path& path : {path_ / kKeyFileName, fs::path(GetClientConfigPath())}) {
    if (fs::exists(path) && !fs::exists(staging_directory)) {
      return absl::AlreadyExistsError(absl::StrCat(
          path.string(), " exists but is not part of a local cluster; choose an empty directory"));
    }
  }
  ASSIGN_OR_RETURN(const std::vector<NodeConfig> nodes, BuildNodeConfigs(shape, settings));
  fs::remove_all(staging_directory);
  fs::create_directory(staging_directory);
  ASSIGN_OR_RETURN(const ClusterKeys keys, CreateKeyFile(path_ / kKeyFileName));
  RETURN_IF_ERROR(ReplaceLocalFile(GetClientConfigPath(),
                                   FormatClientConfig(BuildAdministratorConfig(nodes[0], keys)),
                                   kPrivateFileMode));
  for (const NodeConfig& node : nodes) {
    RETURN_IF_ERROR(ReplaceLocalFile(staging_directory / (node.name + ".toml"),
                                     FormatNodeConfig(node), kPublicFileMode));
  }
  fs::rename(staging_directory, path_ / "config");
  return SyncParentDirectory(staging_directory);
}

absl::StatusOr<std::vector<LocalNode>> ClusterDirectory::LoadNodes() const {
  std::vector<LocalNode> nodes;
  std::error_code error;
  for (const fs::path& config_path : fs::directory_iterator(path_ / "config", error)) {
    if (config_path.extension() != ".toml") continue;
    ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(config_path));
    nodes.push_back({.config = config,
                     .config_path = config_path,
                     .data_directory = ResolveConfigPath(config_path, config.directories.front()),
                     .log_path = path_ / "logs" / (config.name + ".log"),
                     .lock_path = path_ / "run" / (config.name + ".lock")});
  }
  if (nodes.empty()) {
    return absl::NotFoundError(
        absl::StrCat("found no local cluster in ", GetPath(),
                     "; `rackfs cluster up` creates one in a new directory"));
  }
  std::ranges::sort(nodes, {}, [](const LocalNode& node) {
    return std::tie(node.config.role, node.config.address);
  });
  return nodes;
}

}  // namespace rackfs
