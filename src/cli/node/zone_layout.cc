#include "cli/node/zone_layout.h"

#include <map>
#include <set>

#include <absl/strings/str_format.h>

#include "common/master_racks.h"
#include "metadata/cluster/redundancy_policy.h"

namespace rackfs {

size_t CountZones(const std::vector<NodeConfig>& nodes) {
  std::set<std::string> zones;
  for (const NodeConfig& node : nodes) {
    if (!node.zone.empty()) zones.insert(node.zone);
  }
  return zones.size();
}

std::optional<std::string> DescribeZoneRisk(const std::vector<NodeConfig>& nodes) {
  std::map<std::string, size_t> counts_by_zone;
  MasterRacks zones("zone");
  size_t master_count = 0;
  for (const NodeConfig& node : nodes) {
    if (node.role != NodeRole::kMaster) continue;
    ++master_count;
    zones.AddMaster(node.zone);
    if (!node.zone.empty()) ++counts_by_zone[node.zone];
  }
  for (const auto& [zone, count] : counts_by_zone) {
    if (2 * count < master_count) continue;
    return absl::StrFormat(
        "zone %s has %d of the %d masters, so its outage stops the cluster; put fewer than half "
        "of them in each of at least 3 zones",
        zone, count, master_count);
  }
  if (!RedundancyPolicy::CanTolerateZoneOutage(CountZones(nodes))) return std::nullopt;
  return zones.DescribeOutageRisk();
}

}  // namespace rackfs
