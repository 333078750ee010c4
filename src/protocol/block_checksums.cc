#include "protocol/block_checksums.h"

#include "common/crc32c.h"

namespace rackfs {

std::vector<uint32_t> ComputeBlockChecksums(uint64_t chunk_offset, std::string_view frame) {
  std::vector<uint32_t> checksums;
  checksums.reserve(frame.size() / kBlockBytes + 2);
  while (!frame.empty()) {
    const uint64_t length = GetBlockLength(chunk_offset, frame.size());
    checksums.push_back(ComputeCrc32c(frame.substr(0, length)));
    chunk_offset += length;
    frame.remove_prefix(length);
  }
  return checksums;
}

VerifiedRange VerifyReadReply(const proto::ReadChunkResponse& reply, const Buffer& payload,
                              ChunkId chunk_id, uint64_t offset, uint64_t length) {
  if (reply.chunk_id() != chunk_id || reply.offset() > offset ||
      reply.block_lengths_size() != reply.block_crc32cs_size()) {
    return {.is_corrupt = true};
  }
  // All offsets below are relative to the payload.
  const uint64_t range_start = offset - reply.offset();
  const uint64_t range_end = range_start + length;
  VerifiedRange range{.slow_sources = {reply.slow_sources().begin(), reply.slow_sources().end()},
                      .prefers_large_reads = reply.prefers_large_reads(),
                      .has_seeks = reply.has_seeks(),
                      .bandwidth = reply.bandwidth()};
  uint64_t block_start = 0;
  for (int index = 0; index < reply.block_lengths_size() && block_start < range_end; ++index) {
    const std::string_view block =
        payload.GetView().substr(block_start, reply.block_lengths(index));
    if (block.size() != reply.block_lengths(index) ||
        ComputeCrc32c(block) != reply.block_crc32cs(index)) {
      range.is_corrupt = true;
      break;
    }
    const uint64_t used_start = std::max(block_start, range_start);
    const uint64_t used_end = std::min(block_start + block.size(), range_end);
    if (used_end == used_start + block.size()) {
      range.crc32c = CombineCrc32c(range.crc32c, reply.block_crc32cs(index), block.size());
    } else if (used_end > used_start) {
      range.crc32c =
          ExtendCrc32c(range.crc32c, block.substr(used_start - block_start, used_end - used_start));
    }
    block_start += block.size();
  }
  if (block_start > range_start) {
    range.data = payload.Slice(range_start, std::min(block_start, range_end) - range_start);
  }
  return range;
}

}  // namespace rackfs
