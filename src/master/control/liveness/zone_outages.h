#pragma once

#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "metadata/cluster/server_table.h"

namespace rackfs {

// True if the server is in a zone, is not dead, and has a disk that is not draining.
bool CountsForZone(const ServerTable& servers, const ServerRecord& server);

// Returns the sorted names of the zones that are down. A rack is down if most of its servers are
// silent. A zone is down if more than two thirds of its racks are, and at least two. Only the
// servers for which CountsForZone() holds are considered.
std::vector<std::string> ListDownZones(const ServerTable& servers,
                                       absl::FunctionRef<bool(ServerIndex)> is_silent);

}  // namespace rackfs
