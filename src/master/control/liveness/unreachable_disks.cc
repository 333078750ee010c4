#include "master/control/liveness/unreachable_disks.h"

#include <algorithm>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

namespace rackfs {
namespace {

// Shorter than a client's detection of a silent server, so that its next chunk avoids that rack.
constexpr Duration kLateHeartbeatAge = 550ms;

}  // namespace

DiskList FindDisksUnreachableByPeers(const LeaderContext& context, size_t max_count) {
  const ServerTable& servers = context.GetServers();
  absl::btree_map<DiskId, absl::btree_set<RackIndex>> reporting_racks;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const auto heartbeat = context.liveness.GetHeartbeat(index);
    if (heartbeat == nullptr ||
        context.liveness.GetLocalSilence(index) >= context.settings.GetSuspectTimeout()) {
      continue;
    }
    for (const DiskId disk_id : heartbeat->unreachable_disk_ids()) {
      reporting_racks[disk_id].insert(servers.GetServer(index).rack_index);
    }
  }
  const DiskCatalog& catalog = context.GetCatalog();
  DiskList disks;
  for (const auto& [disk_id, racks] : reporting_racks) {
    const std::optional<DiskIndex> disk = servers.FindDisk(disk_id);
    if (racks.size() > 1 && disks.size() < max_count && disk && *disk < catalog.GetDiskCount() &&
        catalog.GetDisk(*disk).IsWritable()) {
      disks.push_back(*disk);
    }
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
