#pragma once

#include <memory>

#include "client/client_core.h"
#include "client/read/extent_cache.h"

namespace rackfs {

// Like CreateStreamReader(), for a read that continues no earlier one. If the range is short, it
// can fail with ErrorReason::kOverloaded instead. A long range is a transfer, which waits its turn.
// `start_time` precedes the lookup of `extents`.
Task<absl::StatusOr<std::shared_ptr<StreamReader>>> StartReadRequest(
    ClientContext& context, std::shared_ptr<ExtentCache> extents, FileRange range,
    TimePoint start_time);

}  // namespace rackfs
