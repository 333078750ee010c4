#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "common/decaying_sum.h"
#include "common/identifiers.h"

namespace rackfs {

// Remembers who has read each block during the last one to two seconds. A read counts for the block
// in which it starts. Its memory is bounded, by forgetting earlier. Performs no I/O.
//
// Thread ownership: not thread-safe.
class DemandTracker {
 public:
  struct Popularity {
    // Two other connections have read the block.
    bool is_block_popular = false;
    // That was true for a read of the chunk within the last second.
    bool is_chunk_popular = false;
  };

  Popularity RecordRead(TimePoint now, ChunkId chunk_id, uint64_t offset, uint64_t connection_id);

  bool IsChunkPopular(TimePoint now, ChunkId chunk_id) const;

  // The result is valid until the next call.
  DecayingSum& GetServedBytes(TimePoint now, ChunkId chunk_id, uint64_t offset) {
    return GetDemand(now, chunk_id, offset).served_bytes;
  }

 private:
  struct Demand {
    // Returns true if two other connections have read the block, and records `connection_id`.
    bool AddReader(uint64_t connection_id);

    std::array<uint64_t, 2> connection_ids{};
    size_t connection_count = 0;
    DecayingSum served_bytes;
  };
  using Generation = absl::flat_hash_map<std::pair<ChunkId, uint64_t>, Demand>;

  Demand& GetDemand(TimePoint now, ChunkId chunk_id, uint64_t offset);

  // The values are expiries.
  absl::flat_hash_map<ChunkId, TimePoint> popular_chunks_;
  Generation current_;
  Generation previous_;
  TimePoint generation_end_time_ = TimePoint::min();
};

}  // namespace rackfs
