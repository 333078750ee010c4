#pragma once

#include <cstdint>
#include <span>

#include <absl/container/btree_map.h>

#include "common/identifiers.h"
#include "proto/chunkserver.pb.h"

namespace rackfs::scale {

// The sealed replicas of one modelled disk: the generated ones and the changes since.
//
// Lifetime: `generated_slots`, which is sorted, must outlive the inventory.
class SyntheticInventory {
 public:
  explicit SyntheticInventory(std::span<const uint32_t> generated_slots);

  uint64_t GetDigest() const { return digest_; }
  uint64_t GetByteCount() const { return byte_count_; }
  std::span<const uint32_t> GetGeneratedSlots() const { return generated_slots_; }

  // Returns zero if the replica is absent.
  uint32_t GetLength(ChunkId chunk_id) const;

  // A `length` of zero removes the replica.
  void SetLength(ChunkId chunk_id, uint32_t length);

  bool WasRemoved(ChunkId chunk_id) const {
    return changes_.contains(chunk_id) && GetLength(chunk_id) == 0;
  }

  proto::ListReplicasResponse ListReplicas(ChunkId start_after_chunk_id, int limit) const;

 private:
  std::span<const uint32_t> generated_slots_;
  absl::btree_map<ChunkId, uint32_t> changes_;
  uint64_t digest_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace rackfs::scale
