#include "scale/synthetic_inventory.h"

#include <algorithm>

#include "common/replica_digest.h"
#include "scale/synthetic_layout.h"

namespace rackfs::scale {

SyntheticInventory::SyntheticInventory(std::span<const uint32_t> generated_slots)
    : generated_slots_(generated_slots), byte_count_(generated_slots.size() * kChunkBytes) {
  for (const uint32_t slot : generated_slots) {
    digest_ ^= HashReplica(GetSyntheticChunkId(slot), kChunkBytes);
  }
}

uint32_t SyntheticInventory::GetLength(ChunkId chunk_id) const {
  if (const auto change = changes_.find(chunk_id); change != changes_.end()) return change->second;
  return std::ranges::binary_search(generated_slots_, chunk_id, {}, GetSyntheticChunkId)
             ? kChunkBytes
             : 0;
}

void SyntheticInventory::SetLength(ChunkId chunk_id, uint32_t length) {
  const uint32_t old_length = GetLength(chunk_id);
  if (old_length != 0) digest_ ^= HashReplica(chunk_id, old_length);
  if (length != 0) digest_ ^= HashReplica(chunk_id, length);
  byte_count_ = byte_count_ - old_length + length;
  changes_[chunk_id] = length;
}

proto::ListReplicasResponse SyntheticInventory::ListReplicas(ChunkId start_after_chunk_id,
                                                             int limit) const {
  proto::ListReplicasResponse page;
  auto slot =
      std::ranges::upper_bound(generated_slots_, start_after_chunk_id, {}, GetSyntheticChunkId);
  auto change = changes_.upper_bound(start_after_chunk_id);
  while (slot != generated_slots_.end() || change != changes_.end()) {
    const ChunkId generated_id =
        slot == generated_slots_.end() ? UINT64_MAX : GetSyntheticChunkId(*slot);
    std::pair<ChunkId, uint32_t> replica = {generated_id, kChunkBytes};
    if (change != changes_.end() && change->first <= generated_id) replica = *change++;
    if (replica.first == generated_id) ++slot;
    if (replica.second == 0) continue;
    page.set_has_more(page.chunk_ids_size() == limit);
    if (page.has_more()) break;
    page.add_chunk_ids(replica.first);
    page.add_lengths(replica.second);
  }
  return page;
}

}  // namespace rackfs::scale
