#pragma once

#include <vector>

#include "client/client_context.h"
#include "client/read/extent_cache.h"

namespace rackfs {

// Returns the time for which a transfer would wait for the links and the disk of `replica`.
Task<absl::StatusOr<Duration>> MeasureQueueDelay(ClientContext& context,
                                                 proto::ReplicaLocation replica);

// Probes the replicas at `indexes`, and returns the index of the one whose link and disk have the
// shortest queues. That is the first of `indexes` unless another one is clearly better.
Task<size_t> FindLeastCongestedReplica(ClientContext& context, ExtentPointer extent,
                                       std::vector<size_t> indexes);

}  // namespace rackfs
