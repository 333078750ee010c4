#pragma once

#include <map>
#include <memory>
#include <utility>

#include "chunkserver/repair/repair_job.h"

namespace rackfs {

// The running and the recently ended repair jobs of a server. A job outlives the request that
// started it, so that the leader can reuse its rate before its last sync, and so that a new leader
// can resume it.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class RepairJobTable {
 public:
  explicit RepairJobTable(Runtime& runtime) : runtime_(runtime) {}

  // Adds `job`, replacing one of the same disk and placement index, and ends it with the result of
  // `execution`.
  void StartJob(std::shared_ptr<RepairJob> job, Task<Message<proto::ReplicaOutcomes>> execution);

  // Returns the job with the disk and the placement index of `request`, or null.
  std::shared_ptr<RepairJob> FindJob(const proto::RepairReplicasRequest& request) const;

 private:
  Task<> RunJob(std::shared_ptr<RepairJob> job, Task<Message<proto::ReplicaOutcomes>> execution);

  Runtime& runtime_;
  // RunJob() owns each job.
  std::map<std::pair<DiskId, LogIndex>, std::weak_ptr<RepairJob>> jobs_;
};

}  // namespace rackfs
