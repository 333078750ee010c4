#pragma once

#include <absl/status/statusor.h>

#include "chunkserver/server_context.h"
#include "proto/parity.pb.h"

namespace rackfs {

// Executes one ComputeStripe request. After an error, the parity replicas may or may not contain
// the range. The arguments must outlive the call.
Task<absl::StatusOr<proto::ComputeStripeResponse>> ComputeStripeRange(
    ServerContext& server, ServedDisk& disk, const proto::ComputeStripeRequest& request,
    TimePoint deadline);

}  // namespace rackfs
