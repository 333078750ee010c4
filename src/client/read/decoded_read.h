#pragma once

#include "client/read/replica_read.h"

namespace rackfs {

// True if `extent` lists decoders, and the masters expect them to succeed.
bool HasDecoders(const proto::LocatedExtent& extent);

// Returns a nonempty verified prefix of the range, whose pieces several decoders compute at once.
// It leaves only a slow decoder, because each attempt reads every member of the stripe. Requires
// HasDecoders(). `context` must outlive the call.
Task<absl::StatusOr<VerifiedRange>> ReadFromDecoders(ClientContext& context, ReplicaRead read);

}  // namespace rackfs
