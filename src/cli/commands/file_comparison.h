#pragma once

#include <stop_token>
#include <string>

#include <absl/status/status.h>

#include "rackfs/client.h"

// Both functions return FailedPrecondition if the local file differs from the stored one.

namespace rackfs {

// Compares the size and checksums, without transferring the file.
absl::Status CompareWithLocalFile(Client& client, const FileChecksum& expected,
                                  const std::string& local_path, std::stop_token stop_token = {});

// Reads both files, and so also notices a change of a block that contains its own CRC32C.
absl::Status CompareBytesWithLocalFile(Client& client, const FileReference& file,
                                       const std::string& local_path, std::stop_token stop_token);

}  // namespace rackfs
