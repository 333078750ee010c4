#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/constants.h"
#include "common/identifiers.h"
#include "proto/chunkserver.pb.h"
#include "rackfs/buffer.h"

namespace rackfs {

// Returns the length of the block at `chunk_offset` in a frame that has `remaining_bytes` left.
inline uint64_t GetBlockLength(uint64_t chunk_offset, uint64_t remaining_bytes) {
  return std::min(remaining_bytes, kBlockBytes - chunk_offset % kBlockBytes);
}

// Returns the CRC32C of each block of `frame`, which starts at `chunk_offset`.
std::vector<uint32_t> ComputeBlockChecksums(uint64_t chunk_offset, std::string_view frame);

struct VerifiedRange {
  // The intact prefix of the requested range. Empty if its first block is damaged or absent.
  Buffer data;
  // The CRC32C of `data`.
  uint32_t crc32c = 0;
  // True if the prefix ends at a checksum mismatch or the reply is malformed.
  bool is_corrupt = false;
  // As in the reply.
  std::vector<proto::ReplicaLocation> slow_sources;
  bool prefers_large_reads = false;
  bool has_seeks = false;
  uint64_t bandwidth = 0;
};

// Checks the identity and block checksums of a reply to a read of [offset, offset + length).
VerifiedRange VerifyReadReply(const proto::ReadChunkResponse& reply, const Buffer& payload,
                              ChunkId chunk_id, uint64_t offset, uint64_t length);

}  // namespace rackfs
