#pragma once

#include "client/write/write_health.h"
#include "proto/chunkserver.pb.h"
#include "rpc/rpc_client.h"

namespace rackfs {

// Sends one frame to the head of the chain `replicas` or, if `request.is_fan_out()`, to each of
// them. Either way, OK means that all have synced it, and the first error is returned at once.
// `replicas` must outlive the call.
Task<absl::StatusOr<proto::WriteChunkResponse>> DeliverFrame(Runtime& runtime, RpcClient& rpc,
                                                             const ReplicaLocations& replicas,
                                                             proto::WriteChunkRequest request,
                                                             CallOptions options);

}  // namespace rackfs
