#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "cli/output.h"
#include "rackfs/client.h"

// Measurements on a cluster with real chunkservers. Each checks its answers, and leaves its files
// below a new top-level directory.

namespace rackfs::scale {

// Writes a file of `source_bytes`, concatenates it to at least 2 TiB, and compares the latency of
// opening and reading the two at random offsets. Also times snapshots of the large file.
absl::StatusOr<Json> MeasureLargeFile(Client& client, uint64_t source_bytes);

// Creates `entry_count` files in one directory, and lists it page by page.
absl::StatusOr<Json> MeasureLargeDirectory(Client& client, uint64_t entry_count);

}  // namespace rackfs::scale
