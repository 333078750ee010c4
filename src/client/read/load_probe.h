#pragma once

#include <vector>

#include "client/client_context.h"
#include "client/read/extent_cache.h"

namespace rackfs {

// Probes the replicas at `indexes`, and returns the index of the one from which a read of `length`
// bytes costs the least. That is the first of `indexes` unless another one is clearly better.
Task<size_t> FindLeastCongestedReplica(ClientContext& context, ExtentPointer extent,
                                       std::vector<size_t> indexes, uint64_t length);

}  // namespace rackfs
