#include "master/control/liveness/mass_fault.h"

#include <algorithm>
#include <vector>

namespace rackfs {

bool HasUndrainedDisk(const ServerTable& servers, const ServerRecord& server) {
  return !std::ranges::all_of(server.disks,
                              [&](DiskIndex disk) { return servers.GetDisk(disk).is_draining; });
}

bool IsMassFault(const ServerTable& servers, double max_fraction,
                 absl::FunctionRef<bool(ServerIndex)> is_affected,
                 absl::FunctionRef<bool(ServerIndex)> is_ignored) {
  std::vector<size_t> affected_counts(servers.GetRackCount());
  size_t server_count = 0;
  size_t affected_count = 0;
  size_t worst_rack_count = 0;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (server.is_removed || !HasUndrainedDisk(servers, server) || is_ignored(index)) continue;
    ++server_count;
    if (!is_affected(index)) continue;
    ++affected_count;
    worst_rack_count = std::max(worst_rack_count, ++affected_counts[server.rack_index]);
  }
  return static_cast<double>(affected_count - worst_rack_count) >
         max_fraction * static_cast<double>(server_count);
}

}  // namespace rackfs
