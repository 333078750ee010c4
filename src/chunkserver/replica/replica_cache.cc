#include "chunkserver/replica/replica_cache.h"

namespace rackfs {

OpenReplica ReplicaCache::Find(ChunkId chunk_id) {
  const auto found = entries_by_chunk_.find(chunk_id);
  if (found == entries_by_chunk_.end()) return {};
  const auto entry = found->second;
  MarkUsed(entry);
  return entry->open_replica;
}

void ReplicaCache::Insert(OpenReplica open_replica) {
  const ChunkId chunk_id = open_replica.replica->chunk_id;
  Erase(chunk_id);
  const auto entry = entries_.insert(entries_.end(), {std::move(open_replica)});
  entries_by_chunk_[chunk_id] = entry;
  MarkUsed(entry);
}

void ReplicaCache::Erase(ChunkId chunk_id) {
  const auto node = entries_by_chunk_.extract(chunk_id);
  if (node.empty()) return;
  index_bytes_ -= node.mapped()->index_bytes;
  entries_.erase(node.mapped());
}

void ReplicaCache::MarkUsed(std::list<Entry>::iterator entry) {
  entries_.splice(entries_.end(), entries_, entry);
  index_bytes_ -= entry->index_bytes;
  entry->index_bytes = entry->open_replica.replica->index.GetMemoryBytes();
  index_bytes_ += entry->index_bytes;

  for (auto next = entries_.begin();
       next != entry &&
       (entries_.size() > limits_.max_replica_count || index_bytes_ > limits_.max_index_bytes);) {
    const auto& [replica, writer] = (next++)->open_replica;
    if (writer && !writer->IsIdle()) continue;
    if (writer) writer->Stop(MakeNotWritableError(replica->chunk_id, "too many open replicas"));
    Erase(replica->chunk_id);
  }
}

}  // namespace rackfs
