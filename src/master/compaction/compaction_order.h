#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

#include "master/compaction/compaction_planner.h"

namespace rackfs {

// Orders the ranges of one pass by source chunk, the least referenced first. A chunk is freed only
// when its last extent has moved, so the order of the files could use up the free
// space without freeing any. Performs no I/O.
//
// Lifetime: `chunks` must outlive it.
class CompactionOrder {
 public:
  explicit CompactionOrder(const ChunkTable& chunks) : chunks_(chunks) {}

  // Adds the extents of `range` whose chunks are at most half referenced, and returns true if there
  // are any. Beyond a bound on the extents, forgets the most referenced chunks.
  bool AddRange(const CompactionRange& range);

  // Returns one range for each extent. Omits the chunks that would still be referenced afterwards,
  // given that no extent longer than `max_extent_bytes` can move.
  std::vector<CompactionRange> TakeRanges(uint64_t max_extent_bytes);

 private:
  const ChunkTable& chunks_;
  // By the referenced bytes and the id of the chunk.
  absl::btree_map<std::pair<uint64_t, ChunkId>, std::vector<CompactionRange>> ranges_;
  size_t extent_count_ = 0;
};

}  // namespace rackfs
