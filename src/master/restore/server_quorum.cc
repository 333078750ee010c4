#include "master/restore/server_quorum.h"

#include <algorithm>
#include <vector>

#include "metadata/cluster/redundancy_policy.h"

namespace rackfs {
namespace {

// The weight of one vote. Shares of it are rounded down, which keeps quorums intersecting.
constexpr uint64_t kVoteWeight = uint64_t{1} << 32;

// The servers of a rack, the racks of a zone, or all racks or zones.
struct Tally {
  void AddVoter(uint64_t weight) {
    ++voter_count;
    member_weight += weight;
  }
  uint64_t GetShare() const { return member_weight / voter_count; }
  bool HasMajority() const { return 2 * member_weight > kVoteWeight * voter_count; }

  uint64_t voter_count = 0;
  uint64_t member_weight = 0;
  // One of the servers.
  const ServerRecord* server = nullptr;
};

// The operator may switch a drained server off long before its death or removal is logged.
bool IsVoter(const ServerTable& servers, const ChunkTable& chunks, const ServerRecord& server) {
  const auto is_drained = [&](DiskIndex disk) {
    return servers.GetDisk(disk).is_draining && chunks.GetInventory(disk).slots.empty();
  };
  return !server.is_removed && !server.is_dead &&
         (server.disks.empty() || !std::ranges::all_of(server.disks, is_drained));
}

}  // namespace

bool IsServerQuorum(const ServerTable& servers, const ChunkTable& chunks,
                    absl::FunctionRef<bool(ServerIndex)> is_member) {
  std::vector<Tally> racks(servers.GetRackCount());
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (!IsVoter(servers, chunks, server)) continue;
    racks[server.rack_index].AddVoter(is_member(index) ? kVoteWeight : 0);
    racks[server.rack_index].server = &server;
  }
  Tally all_racks;
  std::vector<Tally> zones(servers.GetZoneCount());
  for (const Tally& rack : racks) {
    if (rack.voter_count == 0) continue;
    all_racks.AddVoter(rack.GetShare());
    zones[rack.server->zone_index].AddVoter(rack.GetShare());
    zones[rack.server->zone_index].server = rack.server;
  }
  Tally all_zones;
  size_t named_zone_count = 0;
  for (const Tally& zone : zones) {
    if (zone.voter_count == 0) continue;
    all_zones.AddVoter(zone.GetShare());
    named_zone_count += zone.server->zone.empty() ? 0 : 1;
  }
  const bool has_zones = named_zone_count >= kStandardRedundancy.GetCopyCount();
  return (has_zones ? all_zones : all_racks).HasMajority();
}

}  // namespace rackfs
