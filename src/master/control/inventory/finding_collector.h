#pragma once

#include "master/control/inventory/replica_checker.h"
#include "master/control/work_queue.h"

namespace rackfs {

// Pulls the damage that chunkservers have found while serving reads, and marks it in the log before
// it acknowledges it.
class FindingCollector {
 public:
  FindingCollector(LeaderContext& context, ReplicaChecker& checker);

  void RequestCollection(ServerIndex server) { queue_.Schedule(server); }

 private:
  Task<absl::Status> CollectFindings(ServerIndex server);

  LeaderContext& context_;
  ReplicaChecker& checker_;
  WorkQueue<ServerIndex> queue_;
};

}  // namespace rackfs
