#include "master/control/liveness/zone_outages.h"

#include <algorithm>

namespace rackfs {
namespace {

bool CountsForZone(const ServerTable& servers, const ServerRecord& server) {
  return !server.zone.empty() && !server.is_dead &&
         !std::ranges::all_of(server.disks,
                              [&](DiskIndex disk) { return servers.GetDisk(disk).is_draining; });
}

std::vector<std::string> ListDownZones(const ServerTable& servers,
                                       const std::vector<ServerIndex>& silent_servers) {
  if (silent_servers.size() < 2) return {};
  struct Rack {
    const std::string* zone = nullptr;
    size_t server_count = 0;
    size_t silent_count = 0;
  };
  std::vector<Rack> racks(servers.GetRackCount());
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (!CountsForZone(servers, server)) continue;
    racks[server.rack_index].zone = &server.zone;
    ++racks[server.rack_index].server_count;
  }
  for (const ServerIndex index : silent_servers) {
    ++racks[servers.GetServer(index).rack_index].silent_count;
  }

  struct Zone {
    size_t rack_count = 0;
    size_t down_count = 0;
  };
  absl::btree_map<std::string, Zone> zones;
  for (const Rack& rack : racks) {
    if (rack.zone == nullptr) continue;
    Zone& zone = zones[*rack.zone];
    ++zone.rack_count;
    zone.down_count += 2 * rack.silent_count > rack.server_count ? 1 : 0;
  }
  std::vector<std::string> names;
  for (const auto& [name, zone] : zones) {
    if (zone.down_count >= 2 && 3 * zone.down_count > 2 * zone.rack_count) names.push_back(name);
  }
  return names;
}

}  // namespace

void ZoneOutages::UpdateZones(const ServerTable& servers, TimePoint now,
                              absl::FunctionRef<Duration(ServerIndex)> get_silence) {
  std::vector<ServerIndex> silent_servers;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    if (get_silence(index) >= settings_.GetSuspectTimeout() &&
        CountsForZone(servers, servers.GetServer(index))) {
      silent_servers.push_back(index);
    }
  }
  down_zones_ = ListDownZones(servers, silent_servers);
  for (const std::string& zone : down_zones_) last_down_times_[zone] = now;

  is_death_deferred_.assign(servers.GetServerCount(), false);
  for (const ServerIndex index : silent_servers) {
    const auto down_time = last_down_times_.find(servers.GetServer(index).zone);
    const Duration silence = get_silence(index);
    is_death_deferred_[index] =
        down_time != last_down_times_.end() && silence < settings_.zone_timeout &&
        now - down_time->second <= std::min(silence, settings_.mass_silence_hold);
  }
}

}  // namespace rackfs
