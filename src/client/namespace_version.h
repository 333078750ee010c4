#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "rackfs/client.h"

namespace rackfs {

// Returns the current version, for an `unchanged_since_version`. Returns FailedPrecondition if
// masters of release 0.3.0 serve a feature level whose log ignores that condition. Blocks.
absl::StatusOr<uint64_t> FetchNamespaceVersion(Client& client);

}  // namespace rackfs
