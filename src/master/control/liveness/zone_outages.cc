#include "master/control/liveness/zone_outages.h"

#include <algorithm>

#include <absl/container/btree_map.h>

#include "master/control/liveness/mass_fault.h"

namespace rackfs {

bool CountsForZone(const ServerTable& servers, const ServerRecord& server) {
  return !server.zone.empty() && !server.is_dead && HasUndrainedDisk(servers, server);
}

std::vector<std::string> ListDownZones(const ServerTable& servers,
                                       absl::FunctionRef<bool(ServerIndex)> is_silent) {
  std::vector<ServerIndex> silent_servers;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    if (is_silent(index) && CountsForZone(servers, servers.GetServer(index))) {
      silent_servers.push_back(index);
    }
  }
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

}  // namespace rackfs
