#pragma once

#include <absl/functional/function_ref.h>

#include "metadata/cluster/chunk_table.h"
#include "metadata/cluster/server_table.h"

namespace rackfs {

// True if the servers for which `is_member` holds are a server quorum, which has more than half of
// the votes. With three or more named zones, each zone has one vote, which its racks share equally.
// Otherwise each rack has one. The voters of a rack share its part equally; dead, removed and
// drained servers do not vote. Any two quorums of one state share a server, and a quorum exists
// without any one of three or more racks or zones. A state without voters has no quorum. Calls
// `is_member` once for each voter, and performs no I/O.
bool IsServerQuorum(const ServerTable& servers, const ChunkTable& chunks,
                    absl::FunctionRef<bool(ServerIndex)> is_member);

}  // namespace rackfs
