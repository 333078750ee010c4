#pragma once

#include <cstdint>
#include <string>

#include <absl/status/statusor.h>

#include "rackfs/client.h"

namespace rackfs {

// Returns a path whose lookup fails, with the namespace version in the error.
std::string GetVersionProbePath();

// Returns the version in the result of that lookup, or FailedPrecondition if masters of release
// 0.3.0 serve a feature level below 3, which ignores conditions and the attributes of directories.
absl::StatusOr<uint64_t> ParseNamespaceVersion(const absl::Status& probe_status);

// Returns the current version, for an `unchanged_since_version`. Blocks.
absl::StatusOr<uint64_t> FetchNamespaceVersion(Client& client);

}  // namespace rackfs
