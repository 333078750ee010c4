#pragma once

#include <vector>

#include "client/read/replica_read.h"

namespace rackfs {

struct HedgedReadResult {
  VerifiedRange range;
  size_t replica_index = 0;
};

// Tries the replicas at the indexes `order`, and starts the next one when an attempt fails or is
// unusually slow. Fails as ReplicaErrors::MergeErrors() describes. `is_cancelled` must outlive the
// task. See journal/hedging.md.
Task<absl::StatusOr<HedgedReadResult>> ReadWithHedges(ClientContext& context, ReplicaRead read,
                                                      std::vector<size_t> order,
                                                      const bool& is_cancelled);

}  // namespace rackfs
