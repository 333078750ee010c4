#pragma once

#include <absl/status/status.h>

#include "chunkserver/server_context.h"

namespace rackfs {

// Opens the configured disks concurrently, adds the usable ones to `server.disks` and merges their
// fences. A disk that recovers, or is mounted and formatted, at one of their paths is added later,
// and replaces the disk of that path. Returns the errors that Chunkserver::Start() describes.
Task<absl::Status> LoadDisks(ServerContext& server);

}  // namespace rackfs
