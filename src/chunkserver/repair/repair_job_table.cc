#include "chunkserver/repair/repair_job_table.h"

namespace rackfs {
namespace {

// Twice the longest failover. A leader that asks later repeats the copies.
constexpr Duration kOutcomeRetention = 30s;

std::pair<DiskId, LogIndex> GetJobKey(const proto::RepairReplicasRequest& request) {
  return {request.disk_id(), request.placement_log_index()};
}

}  // namespace

void RepairJobTable::StartJob(std::shared_ptr<RepairJob> job,
                              Task<Message<proto::ReplicaOutcomes>> execution) {
  jobs_[GetJobKey(job->GetRequest())] = job;
  runtime_.Spawn(RunJob(std::move(job), std::move(execution)));
}

std::shared_ptr<RepairJob> RepairJobTable::FindJob(
    const proto::RepairReplicasRequest& request) const {
  const auto entry = jobs_.find(GetJobKey(request));
  return entry == jobs_.end() ? nullptr : entry->second.lock();
}

Task<> RepairJobTable::RunJob(std::shared_ptr<RepairJob> job,
                              Task<Message<proto::ReplicaOutcomes>> execution) {
  job->SetOutcomes((co_await execution).header);
  co_await runtime_.Sleep(kOutcomeRetention);
  if (FindJob(job->GetRequest()) == job) jobs_.erase(GetJobKey(job->GetRequest()));
}

}  // namespace rackfs
