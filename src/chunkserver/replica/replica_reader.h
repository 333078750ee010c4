#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/statusor.h>

#include "chunkserver/replica/replica.h"

// `replica` must outlive each of these calls.

namespace rackfs {

// Consecutive verified blocks.
struct BlockRange {
  Buffer data;
  std::vector<uint32_t> block_lengths;
  std::vector<uint32_t> block_crc32cs;
  // The blocks end early because of the time limit, and not because of damage.
  bool is_interrupted = false;
};

// Returns the bytes [offset, offset + length), or their part before the first damaged block or the
// end of the replica. The blocks at both ends are trimmed to the range. An error is transient.
// Tiny records need several disk reads, of which only the first starts after `interruption_time`.
Task<absl::StatusOr<BlockRange>> ReadBlocks(const ReplicaFile& replica, uint64_t offset,
                                            uint64_t length, IoContext context,
                                            TimePoint interruption_time = kNoDeadline);

// Returns the CRC32C of a range from the stored checksums, reading only blocks that the range
// covers in part. Returns DataLoss if such a block is damaged or the replica lacks any of the
// range.
Task<absl::StatusOr<uint32_t>> CombineStoredChecksums(const ReplicaFile& replica, uint64_t offset,
                                                      uint64_t length);

}  // namespace rackfs
