#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/status/statusor.h>

#include "chunkserver/server_context.h"
#include "proto/parity.pb.h"
#include "rpc/invocation.h"

namespace rackfs {

// Returns the stripe of a read token that names `disk_id` as a decoder.
std::optional<proto::StripeLayout> FindStripeToDecode(const proto::ChunkGrant& grant,
                                                      DiskId disk_id);

// Sets `reply.slow_sources`.
void AddSlowSources(const ServerContext& server, const proto::StripeLayout& stripe,
                    proto::ReadChunkResponse& reply);

// Returns a non-empty prefix of a range of the member that `grant` names. Each block comes from a
// replica of that member, or is decoded and checked against an extra member. All fetches are client
// reads of the team of `context`. Returns DataLoss if the members lack the first block or
// contradict each other. See ReadChunkRequest for `slow_disk_ids`. `server` and `disk` must
// outlive the call.
Task<absl::StatusOr<BlockRange>> ReadDegradedRange(ServerContext& server, ServedDisk& disk,
                                                   RequestContext context, proto::ChunkGrant grant,
                                                   proto::StripeLayout stripe, uint64_t offset,
                                                   uint64_t length,
                                                   std::vector<DiskId> slow_disk_ids);

}  // namespace rackfs
