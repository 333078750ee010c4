#include "master/control/repair/remote_repair_job.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr Duration kResumeRetryInterval = 100ms;
constexpr Duration kUpdateTimeout = 1s;
constexpr Duration kDestinationCheckInterval = 250ms;

}  // namespace

OutcomesByChunk FillOutcomes(const RepairTask& task, proto::ReplicaOutcome outcome) {
  OutcomesByChunk outcomes;
  for (const ChunkId chunk_id : task.chunk_ids) outcomes[chunk_id] = outcome;
  return outcomes;
}

Task<OutcomesByChunk> RemoteRepairJob::StartJob(SizesByChunk copy_sizes) {
  proto::RepairReplicasRequest request = BuildRequest(handover_.GetLeadTime());
  AddChunksAndSources(request);
  for (const auto& [chunk_id, copy_bytes] : copy_sizes) {
    proto::ReplicaFileSize& size = *request.add_expected_file_sizes();
    size.set_chunk_id(chunk_id);
    size.set_file_bytes(copy_bytes);
  }
  const Reply reply =
      co_await FinishJob(co_await CallDestination(request, task_.GetNominalDuration()));
  OutcomesByChunk outcomes;
  if (reply.ok()) outcomes = MatchOutcomes(request.chunks(), *reply);
  outcomes.merge(FillOutcomes(task_, proto::REPLICA_OUTCOME_RETRY));
  co_return outcomes;
}

Task<OutcomesByChunk> RemoteRepairJob::ResumeJob() {
  Reply reply;
  // The job may be running until the destination has replied. One of release 0.1.0 then stops it.
  do {
    reply = co_await CallDestination(BuildRequest(handover_.GetLeadTime()), 0s);
  } while (!reply.ok() && !is_abandoned_ && co_await context_.Sleep(kResumeRetryInterval) &&
           context_.GetTime() < deadline_ &&
           context_.GetServers().IsDiskAvailable(*task_.destination));
  reply = co_await FinishJob(std::move(reply));
  if (!reply.ok()) co_return OutcomesByChunk();
  google::protobuf::RepeatedPtrField<proto::ChunkSummary> chunks;
  for (const ChunkId chunk_id : reply->chunk_ids()) chunks.Add()->set_chunk_id(chunk_id);
  co_return MatchOutcomes(chunks, *reply);
}

Task<> RemoteRepairJob::CancelJob() {
  if ((co_await UpdateJob(/*cancels_job=*/true)).ok()) is_cancelled_ = true;
}

void RemoteRepairJob::AbandonJob() {
  if (!context_.IsActive() || std::exchange(is_abandoned_, true)) return;
  context_.SpawnWithResult(UpdateJob(/*cancels_job=*/true));
  if (pending_reply_) pending_reply_->SetValue(absl::CancelledError());
}

Task<> RemoteRepairJob::SendRate() { (co_await UpdateJob(/*cancels_job=*/false)).IgnoreError(); }

Task<uint64_t> RemoteRepairJob::FetchRemainingBytes() {
  const Reply reply = co_await UpdateJob(/*cancels_job=*/false);
  co_return reply.ok() ? reply->remaining_bytes() : 0;
}

Task<RemoteRepairJob::Reply> RemoteRepairJob::UpdateJob(bool cancels_job) {
  proto::RepairReplicasRequest request = BuildRequest(std::nullopt);
  request.set_cancels_job(cancels_job);
  // Makes the reply due at once.
  request.set_max_remaining_bytes(UINT64_MAX);
  return context_.CallServerOfDisk(kRepairReplicasMethod, *task_.destination, std::move(request),
                                   kUpdateTimeout);
}

proto::RepairReplicasRequest RemoteRepairJob::BuildRequest(
    std::optional<Duration> remaining_time) const {
  proto::RepairReplicasRequest request;
  request.set_disk_id(context_.GetDiskId(*task_.destination));
  request.set_placement_log_index(context_.AddEpochToIndex(task_id_));
  request.set_bytes_per_second(task_.bytes_per_second);
  if (remaining_time) {
    request.set_max_remaining_bytes(static_cast<uint64_t>(
        std::ceil(ToSeconds(*remaining_time) * static_cast<double>(task_.bytes_per_second))));
  }
  return request;
}

void RemoteRepairJob::AddChunksAndSources(proto::RepairReplicasRequest& request) const {
  const auto& logged_tasks = context_.GetState().GetRepairTasks();
  if (const auto logged_task = logged_tasks.find(task_id_); logged_task != logged_tasks.end()) {
    for (const ChunkId chunk_id : logged_task->second.chunk_ids()) {
      context_.AddSealedChunk(chunk_id, *request.mutable_chunks());
    }
  }
  const auto is_listed = [&](const proto::ChunkSummary& chunk) {
    return context_.GetChunks().FindReplica(chunk.chunk_id(), *task_.destination) ==
           ReplicaState::kDamaged;
  };
  // Any file with such an id is taken to belong to this cluster.
  const auto has_trusted_id = [&](const proto::ChunkSummary& chunk) {
    return IsClusterSpecific(chunk.chunk_id()) || context_.settings.trust_legacy_replicas;
  };
  request.set_has_listed_replicas(std::ranges::all_of(request.chunks(), [&](const auto& chunk) {
    return is_listed(chunk) || has_trusted_id(chunk);
  }));
  if (task_.stripe != nullptr) *request.mutable_stripe() = *task_.stripe;
  request.set_expects_slow_sources(task_.request.expects_slow_sources);
  // The first attempt of a rebuild lists only the members that it needs.
  request.set_has_spare_sources(task_.stripe != nullptr
                                    ? task_.request.expiry_count == 0
                                    : task_.sources.size() < task_.request.sources.size());
  request.set_may_use_reserve(context_.GetCatalog().GetDisk(*task_.destination).is_full);
  // An update keeps the old file, so it would take the reserve for as long as the chunk is lost.
  const bool allows_update = task_.request.allows_partial_update &&
                             std::ranges::all_of(request.chunks(), is_listed) &&
                             !request.may_use_reserve();
  request.set_allows_partial_copy(task_.request.allows_partial_copy || allows_update);
  for (const DiskIndex source : task_.sources) {
    if (source == task_.destination) continue;
    proto::ReplicaLocation& location = *request.add_sources();
    location.set_disk_id(context_.GetDiskId(source));
    location.set_address(context_.GetServers().GetServerOfDisk(source).address);
    location.set_rack(context_.GetServers().GetServerOfDisk(source).rack);
    const PendingDeletions& deletions = context_.GetState().GetPendingDeletions(source);
    location.set_is_suspect(std::ranges::any_of(request.chunks(), [&](const auto& chunk) {
      // A deletion with a length is that of a trimmed replica, which belongs to this cluster.
      const auto deletion = deletions.find(chunk.chunk_id());
      return !has_trusted_id(chunk) &&
             !context_.GetChunks().FindReplica(chunk.chunk_id(), source) &&
             (deletion == deletions.end() || deletion->second.length == 0);
    }));
  }
}

Task<RemoteRepairJob::Reply> RemoteRepairJob::CallDestination(proto::RepairReplicasRequest request,
                                                              Duration transfer_time) {
  const TimePoint start_time = context_.GetTime();
  const auto get_boot_id = [&] {
    return context_.GetServers().GetServerOfDisk(*task_.destination).boot_id;
  };
  const auto boot_id = get_boot_id();
  if (is_abandoned_) co_return absl::CancelledError();
  pending_reply_ = context_.SpawnWithResult(context_.CallServerOfDisk(
      kRepairReplicasMethod, *task_.destination, std::move(request), deadline_ - start_time));
  Reply reply = (co_await pending_reply_->TakeValue()).value_or(absl::CancelledError());
  if (reply.ok() || GetReason(reply.status()) == ErrorReason::kNotSent) co_return reply;
  const TimePoint end_time = start_time + transfer_time;
  while (context_.GetTime() < end_time && !is_cancelled_ && !is_abandoned_ &&
         context_.CheckCallable(*task_.destination).ok() && get_boot_id() == boot_id) {
    co_await context_.Sleep(std::min(end_time - context_.GetTime(), kDestinationCheckInterval));
  }
  co_return reply;
}

Task<RemoteRepairJob::Reply> RemoteRepairJob::FinishJob(Reply reply) {
  is_ending_ = true;
  if (reply.ok() && reply->is_running()) {
    reply = co_await handover_.ReleaseRatesAfter(
        task_, CallDestination(BuildRequest(0s), handover_.GetLeadTime()));
  } else {
    handover_.ReleaseRates(task_);
  }
  if (reply.ok() && reply->is_running()) {
    reply = co_await CallDestination(BuildRequest(std::nullopt), 0s);
  }
  if (!reply.ok()) co_return reply;
  for (const proto::ReplicaFileSize& size : reply->exceeding_file_sizes()) {
    exceeding_file_sizes_[size.chunk_id()] = size.file_bytes();
  }
  co_return reply;
}

}  // namespace rackfs
