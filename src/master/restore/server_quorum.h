#pragma once

#include <absl/functional/function_ref.h>

#include "metadata/cluster/server_table.h"

namespace rackfs {

// True if `server` counts toward a server quorum.
inline bool IsQuorumVoter(const ServerRecord& server) {
  return !server.is_removed && !server.is_dead;
}

// True if the servers for which `is_member` holds are a server quorum. Each rack has one vote,
// which its voters share equally, and a quorum has more than half of the votes. Any two quorums of
// one table share a server, and with three or more racks a quorum exists without any one rack. A
// table without voters has no quorum. Calls `is_member` once for each voter, and performs no I/O.
bool IsServerQuorum(const ServerTable& servers, absl::FunctionRef<bool(ServerIndex)> is_member);

}  // namespace rackfs
