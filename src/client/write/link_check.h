#pragma once

#include <optional>

#include "client/client_context.h"

namespace rackfs {

// Times payloads that `replicas` echo concurrently. Returns the disk of a replica whose link is far
// slower than the others although it carries little traffic. A slow link of the client delays all
// replicas alike, and so has no result.
Task<std::optional<DiskId>> FindSlowLink(ClientContext& context, ReplicaLocations replicas);

}  // namespace rackfs
