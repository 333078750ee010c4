#include "master/control/liveness/unreachable_disks.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

namespace rackfs {
namespace {

// Each placement searches the late disks, so their number is limited to this or to two mean racks.
constexpr size_t kMinLateDiskLimit = 512;

size_t GetMaxAvoidedCount(const DiskCatalog& catalog) {
  const size_t writable_count = catalog.GetWritableDisks().size();
  const size_t disks_per_rack =
      writable_count / std::max<size_t>(catalog.GetWritableRacks().size(), 1);
  return std::min(std::max(kMinLateDiskLimit, 2 * disks_per_rack), writable_count / 3);
}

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

DiskList FindDisksWithLateHeartbeats(const LeaderContext& context) {
  const ServerTable& servers = context.GetServers();
  const DiskCatalog& catalog = context.GetCatalog();
  const size_t max_count = GetMaxAvoidedCount(catalog);
  DiskList disks;
  for (ServerIndex server = 0; server < servers.GetServerCount(); ++server) {
    if (context.liveness.GetLocalSilence(server) < kLateHeartbeatAge) continue;
    for (const DiskIndex disk : servers.GetServer(server).disks) {
      if (disk < catalog.GetDiskCount() && catalog.GetDisk(disk).IsWritable())
        disks.push_back(disk);
    }
    if (disks.size() > max_count) return {};
  }
  return disks;
}

DiskList FindSlowDisks(const DiskCatalog& catalog) {
  DiskList disks;
  std::ranges::copy_if(catalog.GetWritableDisks(), std::back_inserter(disks),
                       [&](DiskIndex disk) { return catalog.GetDisk(disk).is_slow; });
  if (disks.size() > GetMaxAvoidedCount(catalog)) return {};
  return disks;
}

}  // namespace rackfs
