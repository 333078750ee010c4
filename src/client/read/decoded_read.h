#pragma once

#include "client/read/replica_read.h"

namespace rackfs {

// True if the masters know no good replica of `extent`, and expect its decoders to succeed.
bool NeedsDecoding(const proto::LocatedExtent& extent);

// Returns a nonempty verified prefix of the range, whose pieces several decoders compute at once.
// It does not hedge, because each attempt reads every member of the stripe. Requires
// NeedsDecoding(). `context` must outlive the call.
Task<absl::StatusOr<VerifiedRange>> ReadFromDecoders(ClientContext& context, ReplicaRead read);

}  // namespace rackfs
