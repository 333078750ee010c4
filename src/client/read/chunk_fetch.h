#pragma once

#include <cstdint>

#include "protocol/block_checksums.h"
#include "rpc/rpc_client.h"

namespace rackfs {

// One ReadChunk call to one replica.
struct ChunkFetch {
  Address address;
  ChunkId chunk_id = 0;
  proto::ReadChunkRequest request;
  CallOptions options;
};

// Makes the call through `rpc`, and verifies the reply on the loop of `rpc`.
Task<absl::StatusOr<VerifiedRange>> FetchChunkRange(RpcClient& rpc, ChunkFetch fetch);

}  // namespace rackfs
