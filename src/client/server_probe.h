#pragma once

#include <vector>

#include "client/client_context.h"
#include "client/read/extent_cache.h"

namespace rackfs {

// Probes the replicas at `indexes`, and returns the index of the first to answer. That is the first
// of `indexes` unless it answers clearly later.
Task<size_t> FindLeastCongestedReplica(ClientContext& context, ExtentPointer extent,
                                       std::vector<size_t> indexes);

}  // namespace rackfs
