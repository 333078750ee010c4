#pragma once

#include <cstdint>
#include <optional>

#include <absl/status/statusor.h>

#include "chunkserver/server_context.h"
#include "proto/parity.pb.h"

namespace rackfs {

// Returns the stripe of a read token that names `disk_id` as a decoder.
std::optional<proto::StripeLayout> FindStripeToDecode(const proto::ChunkGrant& grant,
                                                      DiskId disk_id);

// Returns a non-empty prefix of a range of the member `chunk_id`. Each block comes from a replica
// of that member, or is decoded and checked against an extra member. Returns DataLoss if the
// members lack the first block or contradict each other. `server` and `disk` must outlive the call.
Task<absl::StatusOr<BlockRange>> ReadDegradedRange(ServerContext& server, ServedDisk& disk,
                                                   proto::StripeLayout stripe, ChunkId chunk_id,
                                                   uint64_t offset, uint64_t length,
                                                   TimePoint deadline);

}  // namespace rackfs
