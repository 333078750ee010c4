#pragma once

#include <stop_token>
#include <string>

#include <absl/status/status.h>

#include "rackfs/client.h"

namespace rackfs {

// Returns FailedPrecondition if the local input, which may be a pipe or "-", differs from `file`.
// Compares the bytes, because a change of a block that contains its own CRC32C changes no CRC32C
// that covers the block.
absl::Status CompareWithLocalFile(Client& client, const FileReference& file,
                                  const std::string& local_path, std::stop_token stop_token = {});

}  // namespace rackfs
