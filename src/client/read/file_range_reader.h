#pragma once

#include <memory>

#include "client/client_context.h"
#include "client/client_core.h"

namespace rackfs {

// Returns the bytes of `range` in one version of `file` that is current during the call.
Task<absl::StatusOr<Buffer>> ReadFileRange(ClientContext& context, FileReference file,
                                           FileRange range);

// Returns a reader that caches locations, and validates them while it fetches the data.
Task<absl::StatusOr<std::shared_ptr<RangeReader>>> OpenRangeReader(ClientContext& context,
                                                                   FileReference file);

}  // namespace rackfs
