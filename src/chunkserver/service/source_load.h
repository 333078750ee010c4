#pragma once

#include "chunkserver/server_context.h"

namespace rackfs {

// Returns ProbeLinkResponse.is_busy. It rests on the work that has been done, because a faulty link
// or disk has a long queue too.
bool IsSourceBusy(const ServerContext& server, DiskId disk_id);

}  // namespace rackfs
