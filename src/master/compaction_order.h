#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

#include "master/compaction_planner.h"

namespace rackfs {

// Orders the ranges of one pass by source chunk, the least referenced first. A chunk is freed only
// when its last extent has moved, so in the order of the files a full cluster could use up its
// reserve without freeing any. Performs no I/O.
//
// Lifetime: `chunks` must outlive it.
class CompactionOrder {
 public:
  explicit CompactionOrder(const ChunkTable& chunks) : chunks_(chunks) {}

  // Beyond a bound on the extents, forgets the most referenced chunks.
  void AddRange(const CompactionRange& range);

  // Returns one range for each extent. Omits the chunks that would still be referenced afterwards.
  std::vector<CompactionRange> TakeRanges();

 private:
  const ChunkTable& chunks_;
  // By the referenced bytes and the id of the chunk.
  absl::btree_map<std::pair<uint64_t, ChunkId>, std::vector<CompactionRange>> ranges_;
  size_t extent_count_ = 0;
};

}  // namespace rackfs
