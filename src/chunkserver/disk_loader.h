#pragma once

#include <absl/status/status.h>

#include "chunkserver/server_context.h"

namespace rackfs {

// Opens the configured disks concurrently, adds the usable ones to `server.disks` and merges their
// fences. A stalled or failing disk is added later, once it loads. Returns the errors that
// Chunkserver::Start() describes.
Task<absl::Status> LoadDisks(ServerContext& server);

}  // namespace rackfs
