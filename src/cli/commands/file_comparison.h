#pragma once

#include <string>

#include <absl/status/status.h>

#include "rackfs/types.h"

namespace rackfs {

// Returns FailedPrecondition unless `local_path` has the size and CRC32C of `expected`.
absl::Status CompareWithLocalFile(const FileChecksum& expected, const std::string& local_path);

}  // namespace rackfs
