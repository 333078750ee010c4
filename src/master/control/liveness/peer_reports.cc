#include "master/control/liveness/peer_reports.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

namespace rackfs {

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

}  // namespace rackfs
