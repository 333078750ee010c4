#pragma once

#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "master/control/inventory/replica_checker.h"
#include "master/control/work_queue.h"

namespace rackfs {

// Has every replica of a newly sealed chunk confirm its length and CRC, in one batch per disk.
//
// It does not wait for a dead disk: such a disk counts again only after a reconciliation, which
// seals its unsealed replicas. Nor does it wait for a trimmed replica, whose disk may never answer.
// Repair does not wait for the confirmation, but encoding does.
class SealConfirmer {
 public:
  SealConfirmer(LeaderContext& context, ReplicaChecker& checker);

  // Starts the confirmation of `chunk_id` if it needs one.
  void ExamineChunk(ChunkId chunk_id);

 private:
  // For each chunk, the number of replies in which the disk could not seal it.
  using AttemptCounts = absl::btree_map<ChunkId, uint32_t>;

  Task<> ExamineInheritedChunks();
  // After a failed batch, ends the waits for the replicas that the disk no longer lists.
  Task<absl::Status> ServeDisk(DiskIndex disk);
  Task<absl::Status> SealBatch(DiskIndex disk);
  void CompleteReplica(DiskIndex disk, ChunkId chunk_id);
  Task<> LogConfirmations();

  LeaderContext& context_;
  ReplicaChecker& checker_;
  absl::btree_map<DiskIndex, AttemptCounts> waiting_replicas_;
  // A chunk stays here, with a count of zero, until its confirmation is in the log.
  absl::btree_map<ChunkId, uint32_t> waiting_replica_counts_;
  std::vector<ChunkId> confirmed_chunk_ids_;
  WorkQueue<DiskIndex> queue_;
};

}  // namespace rackfs
