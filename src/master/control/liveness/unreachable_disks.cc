#include "master/control/liveness/unreachable_disks.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

namespace rackfs {
namespace {

// With 200 ms for the refreshes of the silence and of the result, this is shorter than a client's
// detection of a silent server, so that its next chunk avoids that rack.
constexpr Duration kLateHeartbeatAge = 400ms;

}  // namespace

DiskList FindDisksUnreachableByPeers(const LeaderContext& context, size_t max_count) {
  const ServerTable& servers = context.GetServers();
  const DiskCatalog& catalog = context.GetCatalog();
  const auto is_writable = [&](DiskIndex disk) {
    return disk < catalog.GetDiskCount() && catalog.GetDisk(disk).IsWritable();
  };
  std::vector<std::pair<ServerIndex, DiskIndex>> reports;
  absl::btree_map<DiskIndex, absl::btree_set<RackIndex>> reporting_racks;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const auto heartbeat = context.liveness.GetHeartbeat(index);
    if (heartbeat == nullptr ||
        context.liveness.GetLocalSilence(index) >= context.settings.GetSuspectTimeout()) {
      continue;
    }
    for (const DiskId disk_id : heartbeat->unreachable_disk_ids()) {
      const std::optional<DiskIndex> disk = servers.FindDisk(disk_id);
      if (!disk || !is_writable(*disk)) continue;
      reports.emplace_back(index, *disk);
      reporting_racks[*disk].insert(servers.GetServer(index).rack_index);
    }
  }
  // A report that no other rack confirms also counts against its sender.
  auto failing_racks = reporting_racks;
  for (const auto& [sender, reported_disk] : reports) {
    if (reporting_racks[reported_disk].size() > 1) continue;
    for (const DiskIndex disk : servers.GetServer(sender).disks) {
      failing_racks[disk].insert(catalog.GetDisk(reported_disk).rack);
    }
  }
  DiskList disks;
  for (const auto& [disk, racks] : failing_racks) {
    if (racks.size() > 1 && disks.size() < max_count && is_writable(disk)) disks.push_back(disk);
  }
  return disks;
}

DiskList FindDisksWithLateHeartbeats(const LeaderContext& context, size_t max_count) {
  const std::vector<DiskIndex>& writable_disks = context.GetCatalog().GetWritableDisks();
  DiskList disks;
  for (const DiskIndex disk : writable_disks) {
    const ServerIndex server = context.GetServers().GetDisk(disk).server_index;
    if (context.liveness.GetLocalSilence(server) >= kLateHeartbeatAge) disks.push_back(disk);
  }
  if (disks.size() > std::min(max_count, writable_disks.size() / 3)) disks.clear();
  return disks;
}

}  // namespace rackfs
