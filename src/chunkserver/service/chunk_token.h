#pragma once

#include <cstdint>
#include <string>

#include "chunkserver/server_context.h"

namespace rackfs {

// Returns the content of `token` if it permits `operation` on a range that ValidateRange() accepts,
// and the stamp does not name the key of `caller` as revoked.
absl::StatusOr<proto::ChunkGrant> CheckToken(ServerContext& server, const Principal& caller,
                                             const std::string& token,
                                             proto::ChunkGrant::Operation operation,
                                             uint64_t offset, uint64_t length);

}  // namespace rackfs
