#include "cli/topology/layout_validation.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "cli/node/zone_layout.h"
#include "common/status.h"
#include "metadata/cluster/redundancy_policy.h"
#include "paxos/core/membership.h"

namespace rackfs {
namespace {

template <typename... Arguments>
absl::Status MakeLayoutError(const absl::FormatSpec<Arguments...>& format,
                             const Arguments&... arguments) {
  return absl::InvalidArgumentError(absl::StrFormat(format, arguments...));
}

bool IsLoopbackNode(const NodeConfig& node) {
  return node.host == "localhost" || node.host == "::1" || node.host.starts_with("127.");
}

// True for a test cluster on this machine, which has no rack to lose. Its nodes have loopback
// addresses, or, in network namespaces, each master has a data directory of its own here.
bool IsSingleMachineCluster(const std::vector<NodeConfig>& nodes) {
  std::set<std::string> local_directories;
  for (const NodeConfig& node : nodes) {
    std::error_code error;
    if (node.role == NodeRole::kMaster &&
        std::filesystem::is_directory(node.directories.front(), error)) {
      local_directories.insert(node.directories.front());
    }
  }
  return std::ranges::all_of(nodes, IsLoopbackNode) ||
         local_directories.size() == nodes.front().masters.size();
}

absl::Status ValidateMasters(const std::vector<NodeConfig>& nodes) {
  const std::vector<Member>& masters = nodes.front().masters;
  if (masters.size() < kMinMasterCount) {
    return MakeLayoutError("found %d masters; expected at least %d", masters.size(),
                           kMinMasterCount);
  }
  std::map<std::string, std::string> masters_by_host;
  for (const NodeConfig& node : nodes) {
    if (node.role != NodeRole::kMaster) continue;
    const auto [position, is_new] = masters_by_host.emplace(node.host, node.name);
    if (is_new) continue;
    return MakeLayoutError(
        "masters %s and %s are both on host %s, so they fail together; put each on its own host",
        position->second, node.name, node.host);
  }
  return paxos::GetMemberRacks(masters).Validate();
}

absl::Status ValidateZones(const std::vector<NodeConfig>& nodes, bool refuses_risk,
                           std::vector<std::string>& warnings) {
  const size_t zone_count = CountZones(nodes);
  const auto node = std::ranges::find(nodes, std::string(), &NodeConfig::zone);
  if (zone_count > 0 && node != nodes.end()) {
    return MakeLayoutError("rack %s has no zone; name a zone for every rack, or for none",
                           node->rack);
  }
  const std::optional<std::string> risk = DescribeZoneRisk(nodes);
  if (!risk) return absl::OkStatus();
  if (refuses_risk && RedundancyPolicy::CanTolerateZoneOutage(zone_count)) {
    return absl::InvalidArgumentError(*risk);
  }
  warnings.push_back(*risk);
  return absl::OkStatus();
}

absl::Status ValidateAddresses(const std::vector<NodeConfig>& nodes) {
  const auto loopback_node = std::ranges::find_if(nodes, IsLoopbackNode);
  const auto other_node = std::ranges::find_if_not(nodes, IsLoopbackNode);
  if (loopback_node == nodes.end() || other_node == nodes.end()) return absl::OkStatus();
  return MakeLayoutError("host %s is a loopback address, which host %s cannot reach",
                         loopback_node->host, other_node->host);
}

absl::Status ValidateNodeChange(const NodeConfig& previous, const NodeConfig& node) {
  if (previous.role != node.role) {
    return MakeLayoutError("%s was a %s; choose a new name", node.name, GetRoleName(previous.role));
  }
  if (node.role == NodeRole::kMaster &&
      (previous.rack != node.rack || previous.address != node.address)) {
    return MakeLayoutError(
        "master %s was at %s in rack %s; a master that moves needs a new name and `rackfs "
        "replace-master`",
        node.name, previous.address, previous.rack);
  }
  if (previous.rack != node.rack) {
    return MakeLayoutError(
        "chunkserver %s was in rack %s, and moving it to %s could put two replicas in one rack; "
        "drain and remove it first, then add it with empty disks",
        node.name, previous.rack, node.rack);
  }
  return absl::OkStatus();
}

absl::Status ValidateChange(const std::vector<NodeConfig>& previous_nodes,
                            const std::vector<NodeConfig>& nodes) {
  std::map<std::string, const NodeConfig*> nodes_by_name;
  for (const NodeConfig& node : nodes) nodes_by_name[node.name] = &node;
  for (const NodeConfig& previous : previous_nodes) {
    if (previous.cluster_id != nodes.front().cluster_id) {
      return MakeLayoutError("cluster_id was \"%s\"; a new cluster needs a new output directory",
                             previous.cluster_id);
    }
    const auto position = nodes_by_name.find(previous.name);
    if (position == nodes_by_name.end()) continue;
    RETURN_IF_ERROR(ValidateNodeChange(previous, *position->second));
  }
  return absl::OkStatus();
}

// Masters that are all new would start an empty cluster of their own.
absl::Status ValidateRemainingMaster(const std::vector<Member>& previous_masters,
                                     const std::vector<Member>& masters) {
  if (std::ranges::find_first_of(masters, previous_masters) != masters.end())
    return absl::OkStatus();
  return MakeLayoutError(
      "none of the %d previous masters remains; replace them one at a time with `rackfs "
      "replace-master`, or add --masters-lost to restore a backup on the new ones",
      previous_masters.size());
}

}  // namespace

absl::StatusOr<std::vector<std::string>> ValidateLayout(
    const std::vector<NodeConfig>& nodes, const std::vector<NodeConfig>& previous_nodes,
    bool are_masters_lost) {
  std::set<std::string> racks;
  for (const NodeConfig& node : nodes) {
    if (node.role == NodeRole::kChunkserver) racks.insert(node.rack);
  }
  if (!kStandardRedundancy.HasEnoughRacks(racks.size())) {
    return MakeLayoutError("every chunk is stored in 3 racks, but chunkservers are in only %d",
                           racks.size());
  }
  const NodeConfig& first_node = nodes.front();
  RETURN_IF_ERROR(ValidateMasters(nodes));
  RETURN_IF_ERROR(ValidateAddresses(nodes));
  RETURN_IF_ERROR(ValidateChange(previous_nodes, nodes));
  if (!previous_nodes.empty() && !are_masters_lost) {
    RETURN_IF_ERROR(ValidateRemainingMaster(previous_nodes.front().masters, first_node.masters));
  }

  std::vector<std::string> warnings;
  // A running cluster can add and move its masters only one at a time.
  const bool refuses_risk = previous_nodes.empty() && !IsSingleMachineCluster(nodes);
  RETURN_IF_ERROR(ValidateZones(nodes, refuses_risk, warnings));
  if (const auto risk = paxos::GetMemberRacks(first_node.masters).DescribeOutageRisk()) {
    if (refuses_risk) return absl::InvalidArgumentError(*risk);
    warnings.push_back(*risk);
  }
  if (!kStandardRedundancy.HasSpareRack(racks.size())) {
    warnings.emplace_back(
        "with chunkservers in only 3 racks, the loss of one stops writes and repair");
  }
  if (!first_node.encryption) warnings.emplace_back("encryption is off");
  if (!previous_nodes.empty() && previous_nodes.front().encryption != first_node.encryption) {
    warnings.emplace_back("encryption has changed, so all nodes and clients must switch together");
  }
  return warnings;
}

}  // namespace rackfs
