#pragma once

#include <cstdint>
#include <string>

#include "chunkserver/server_context.h"

namespace rackfs {

// A replica that sends nothing for this long leaves time for the others.
inline constexpr Duration kFetchTimeout = 2s;

// Returns a nonempty verified prefix of a range from one of the replicas in `grant`, the content of
// `cache_token`. It reads as the client of `context`. The references must outlive the task.
Task<absl::StatusOr<BlockRange>> FetchFromReplicas(ServerContext& server,
                                                   const RequestContext& context,
                                                   const proto::ChunkGrant& grant,
                                                   const std::string& cache_token, uint64_t offset,
                                                   uint64_t length);

}  // namespace rackfs
