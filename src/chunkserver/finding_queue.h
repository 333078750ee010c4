#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "common/identifiers.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// Holds the damage that reads have found until the leader acknowledges it, once for each replica.
// A finding beyond the capacity is dropped; the next read or scrub repeats it.
class FindingQueue {
 public:
  void AddFinding(DiskId disk_id, ChunkId chunk_id, proto::ReplicaOutcome outcome);

  // Withdraws the finding about a replica that has been replaced or deleted.
  void RemoveFinding(DiskId disk_id, ChunkId chunk_id) { findings_.erase({disk_id, chunk_id}); }

  // Removes the findings up to `acknowledged_sequence` and returns the others in sequence order.
  proto::CollectFindingsResponse CollectFindings(uint64_t acknowledged_sequence);

  bool HasFindings() const { return !findings_.empty(); }

 private:
  std::map<std::pair<DiskId, ChunkId>, proto::CollectFindingsResponse::Finding> findings_;
  uint64_t last_sequence_ = 0;
};

}  // namespace rackfs
