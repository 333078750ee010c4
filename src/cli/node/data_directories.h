#pragma once

#include <string>

#include <absl/status/status.h>

#include "cli/node/node_config.h"

// A missing mount leaves an empty directory, so a server uses only formatted directories.

namespace rackfs {

inline constexpr const char* kFormatHint =
    "check the mounts, or run `rackfs format --config FILE` if the disk is new";

// Returns an error unless the data directory `path` of a master is writable and formatted.
absl::Status CheckMasterDirectory(const std::string& path);

// Returns once no disk operation of a stopped server holds the lock of the directory `path`.
void WaitUntilDirectoryIsUnlocked(const std::string& path);

// Has no effect on a directory that is formatted.
absl::Status FormatMasterDirectory(const std::string& path);

// Returns FailedPrecondition if root would create files in `path` that its owner cannot write.
absl::Status CheckDirectoryOwner(const std::string& path);

// Formats each directory of the stopped node `config` that needs it, and prints the results.
// Continues after an error, because another disk may have failed. The paths must be absolute.
absl::Status FormatDataDirectories(const NodeConfig& config, bool allow_root_file_system);

}  // namespace rackfs
