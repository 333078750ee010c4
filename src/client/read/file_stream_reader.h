#pragma once

#include <memory>

#include "client/client_core.h"
#include "client/read/extent_cache.h"

namespace rackfs {

// Returns a sequential reader of `range` in the version of the file that `extents` describes. It
// starts reading ahead at once, and holds `ticket` for as long as it fetches without a pause.
std::shared_ptr<StreamReader> CreateStreamReader(ClientContext& context,
                                                 std::shared_ptr<ExtentCache> extents,
                                                 FileRange range,
                                                 RequestAdmitter::Ticket ticket = nullptr,
                                                 uint64_t min_window_bytes = 0);

}  // namespace rackfs
