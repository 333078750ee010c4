#pragma once

#include <cstdint>
#include <list>
#include <memory>

#include <absl/container/flat_hash_map.h>

#include "chunkserver/replica/replica.h"
#include "chunkserver/replica/replica_writer.h"

namespace rackfs {

struct OpenReplica {
  std::shared_ptr<ReplicaFile> replica;
  // Null unless this process created the replica and it is not sealed.
  std::shared_ptr<ReplicaWriter> writer;
};

struct ReplicaCacheLimits {
  size_t max_replica_count = 0;
  uint64_t max_index_bytes = 0;
};

// Keeps the most recently used replicas open, within bounds on descriptors and index memory.
// Evicting a replica stops its writer. A replica with writes in flight is never evicted.
class ReplicaCache {
 public:
  explicit ReplicaCache(ReplicaCacheLimits limits) : limits_(limits) {}

  // Returns null members if the chunk is not cached. Accounts for the growth of its index.
  OpenReplica Find(ChunkId chunk_id);

  // Replaces any entry of the same chunk.
  void Insert(OpenReplica open_replica);
  void Erase(ChunkId chunk_id);

 private:
  struct Entry {
    OpenReplica open_replica;
    uint64_t index_bytes = 0;
  };

  // Makes `entry` the most recently used one, and evicts others to meet the limits.
  void MarkUsed(std::list<Entry>::iterator entry);

  const ReplicaCacheLimits limits_;
  // Least recently used first.
  std::list<Entry> entries_;
  absl::flat_hash_map<ChunkId, std::list<Entry>::iterator> entries_by_chunk_;
  uint64_t index_bytes_ = 0;
};

}  // namespace rackfs
