#pragma once

#include <functional>
#include <vector>

#include <absl/container/btree_map.h>

#include "master/control/inventory/deletion_checker.h"
#include "master/control/work_queue.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// Executes the pending deletions of the log once the DeletionDelayTracker finds them due.
class ReplicaDeleter {
 public:
  ReplicaDeleter(LeaderContext& context, DeletionChecker& deletion_checker);

  // Does not access the cluster state.
  void RecordDeletion(DiskIndex disk);

 private:
  Task<absl::Status> DeleteBatch(DiskIndex disk);

  // Advances the disk's cursor over its pending deletions and returns those that are due.
  // Appends to `kept_chunk_ids` the due ones that must be kept and may have no file.
  proto::DeleteReplicasRequest SelectDeletions(DiskIndex disk, size_t max_count,
                                               std::vector<ChunkId>& kept_chunk_ids);

  Duration GetPollInterval(DiskIndex disk) const;

  LeaderContext& context_;
  DeletionChecker& deletion_checker_;
  absl::btree_map<DiskIndex, ChunkId> cursors_;
  WorkQueue<DiskIndex> queue_;
};

}  // namespace rackfs
