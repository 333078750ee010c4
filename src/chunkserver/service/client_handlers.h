#pragma once

#include "chunkserver/server_context.h"
#include "rpc/rpc_server.h"

namespace rackfs {

// Registers WriteChunk, ReadChunk, CheckRange and ProbeLink. `server` must outlive `rpc_server`.
void RegisterClientHandlers(ServerContext& server, RpcServer& rpc_server);

// Returns the reply to a read of `chunk_id` at `offset`.
Message<proto::ReadChunkResponse> MakeReadReply(const ServedDisk& disk, ChunkId chunk_id,
                                                uint64_t offset, BlockRange range);

// Returns InvalidArgument unless the range lies within a chunk and has 1 to `max_length` bytes.
absl::Status ValidateRange(uint64_t offset, uint64_t length, uint64_t max_length);

}  // namespace rackfs
