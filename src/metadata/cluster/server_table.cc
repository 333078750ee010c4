#include "metadata/cluster/server_table.h"

#include <algorithm>

namespace rackfs {

std::optional<ServerIndex> ServerTable::FindServer(const std::string& name) const {
  const auto entry = server_indexes_.find(name);
  return entry == server_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<DiskIndex> ServerTable::FindDisk(DiskId disk_id) const {
  const auto entry = disk_indexes_.find(disk_id);
  return entry == disk_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<RackIndex> ServerTable::FindRack(const std::string& name) const {
  const auto entry = rack_indexes_.find(name);
  return entry == rack_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

bool ServerTable::IsDiskAvailable(DiskIndex index) const {
  return !disks_[index].is_failed && !GetServerOfDisk(index).is_dead;
}

bool ServerTable::IsDiskReplaced(DiskIndex index) const {
  return disks_[index].is_failed &&
         std::ranges::any_of(GetServerOfDisk(index).disks, [&](DiskIndex other_index) {
           return !disks_[other_index].is_failed && disks_[other_index].path == disks_[index].path;
         });
}

void ServerTable::PutServer(ServerIndex index, ServerRecord server) {
  if (index == servers_.GetSize()) servers_.AddElement();
  if (!server.is_removed) {
    server_indexes_[server.name] = index;
  } else if (FindServer(server.name) == index) {
    server_indexes_.erase(server.name);
  }
  const std::pair zone_key(server.zone, server.zone.empty() ? server.rack : "");
  server.zone_index = zone_indexes_.try_emplace(zone_key, zone_indexes_.size()).first->second;
  server.rack_index = rack_indexes_.try_emplace(server.rack, rack_indexes_.size()).first->second;
  server.host_index = host_indexes_.try_emplace(server.host, host_indexes_.size()).first->second;
  server.disks = servers_[index].disks;
  servers_.GetMutable(index) = std::move(server);
}

void ServerTable::PutDisk(DiskIndex index, DiskRecord disk) {
  const bool is_new = index == disks_.GetSize();
  if (is_new) {
    disks_.AddElement();
    disk_indexes_[disk.disk_id] = index;
  }
  if (is_new || disks_[index].server_index != disk.server_index) {
    if (!is_new) std::erase(servers_.GetMutable(disks_[index].server_index).disks, index);
    std::vector<DiskIndex>& disks = servers_.GetMutable(disk.server_index).disks;
    disks.insert(std::ranges::lower_bound(disks, index), index);
  }
  disks_.GetMutable(index) = std::move(disk);
}

}  // namespace rackfs
