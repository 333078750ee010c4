#pragma once

#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

#include "master/control/inventory/release_checker.h"
#include "master/control/work_queue.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// Executes the pending deletions of the log once they are ControlSettings::deletion_delay old on
// this leader's monotonic clock. A new leader restarts the delay.
class ReplicaDeleter {
 public:
  ReplicaDeleter(LeaderContext& context, ReleaseChecker& release_checker);

  // Does not access the cluster state.
  void NoteDeletion(DiskIndex disk);

 private:
  Task<> TrackLogAge();
  Task<absl::Status> DeleteBatch(DiskIndex disk);

  // Advances the disk's cursor over its pending deletions and returns those that are due.
  // Appends to `kept_chunk_ids` the due ones that must be kept and may have no file.
  proto::DeleteReplicasRequest SelectDeletions(DiskIndex disk, size_t max_count,
                                               std::vector<ChunkId>& kept_chunk_ids);

  Duration GetPollInterval() const;

  LeaderContext& context_;
  ReleaseChecker& release_checker_;
  // The applied log index at times within the delay, oldest first.
  std::deque<std::pair<TimePoint, LogIndex>> log_samples_;
  // Deletions that were scheduled at or before this index are due.
  LogIndex due_log_index_ = 0;
  absl::btree_map<DiskIndex, ChunkId> cursors_;
  WorkQueue<DiskIndex> queue_;
};

}  // namespace rackfs
