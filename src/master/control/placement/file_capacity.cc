#include "master/control/placement/file_capacity.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "common/constants.h"
#include "metadata/cluster/redundancy_policy.h"

namespace rackfs {

uint64_t ComputeFileCapacity(std::vector<uint64_t> rack_bytes) {
  if (!kStandardRedundancy.HasEnoughRacks(rack_bytes.size())) return 0;
  std::ranges::sort(rack_bytes, std::greater());
  uint64_t remaining_bytes = std::reduce(rack_bytes.begin(), rack_bytes.end());
  uint64_t file_bytes = remaining_bytes;
  // The `count` largest racks hold at most `count` copies, so the others must hold the rest.
  for (size_t count = 0; count < kStandardRedundancy.GetCopyCount(); ++count) {
    file_bytes =
        std::min(file_bytes, remaining_bytes / (kStandardRedundancy.GetCopyCount() - count));
    remaining_bytes -= rack_bytes[count];
  }
  return file_bytes;
}

uint64_t ComputeFileCapacity(const ServerTable& servers, const std::vector<uint64_t>& rack_bytes) {
  std::vector<ZoneIndex> rack_zones(rack_bytes.size());
  std::vector<bool> is_named_zone(servers.GetZoneCount());
  const auto is_draining = [&](DiskIndex disk) { return servers.GetDisk(disk).is_draining; };
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (server.is_removed || std::ranges::all_of(server.disks, is_draining)) continue;
    rack_zones[server.rack_index] = server.zone_index;
    is_named_zone[server.zone_index] = !server.zone.empty();
  }
  const uint64_t max_bytes = ComputeFileCapacity(rack_bytes);
  if (!RedundancyPolicy::CanTolerateZoneOutage(std::ranges::count(is_named_zone, true))) {
    return max_bytes;
  }
  std::vector<uint64_t> zone_bytes(servers.GetZoneCount());
  for (RackIndex rack = 0; rack < rack_bytes.size(); ++rack) {
    zone_bytes[rack_zones[rack]] += rack_bytes[rack];
  }
  // After these bytes, at most the two largest zones have space, and their racks have filled
  // evenly.
  const uint64_t spread_bytes = ComputeFileCapacity(zone_bytes);
  std::vector<uint64_t> remaining_bytes;
  for (RackIndex rack = 0; rack < rack_bytes.size(); ++rack) {
    const uint64_t total_bytes = zone_bytes[rack_zones[rack]];
    if (total_bytes <= spread_bytes) continue;
    remaining_bytes.push_back(static_cast<uint64_t>(__uint128_t{rack_bytes[rack]} *
                                                    (total_bytes - spread_bytes) / total_bytes));
  }
  std::ranges::sort(zone_bytes, std::greater());
  const uint64_t second_zone_bytes = std::max(zone_bytes[1], spread_bytes) - spread_bytes;
  return std::min(
      max_bytes,
      spread_bytes + std::min(ComputeFileCapacity(std::move(remaining_bytes)), second_zone_bytes));
}

}  // namespace rackfs
