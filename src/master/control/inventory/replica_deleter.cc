#include "master/control/inventory/replica_deleter.h"

#include <algorithm>

#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr size_t kMaxConcurrentBatches = 64;
constexpr size_t kMaxBatchSize = 256;
constexpr size_t kMaxExaminedCount = 4096;

// With kMaxBatchSize, this limits a disk to about 1,000 deletions per second.
constexpr Duration kBatchInterval = 250ms;

// A new leader first refreshes the servers and serves the requests that waited for the failover.
constexpr Duration kFirstBatchDelay = 2s;

}  // namespace

ReplicaDeleter::ReplicaDeleter(LeaderContext& context, DeletionChecker& deletion_checker)
    : context_(context),
      deletion_checker_(deletion_checker),
      queue_(context, kMaxConcurrentBatches, [this](DiskIndex disk) { return DeleteBatch(disk); }) {
  for (DiskIndex disk = 0; disk < context_.GetServers().GetDiskCount(); ++disk) {
    if (!context_.GetState().GetPendingDeletions(disk).empty()) {
      queue_.Schedule(disk, kFirstBatchDelay);
    }
  }
}

void ReplicaDeleter::RecordDeletion(DiskIndex disk) {
  queue_.Schedule(disk, deletion_checker_.IsNearlyFull(disk)
                            ? GetPollInterval(disk)
                            : context_.settings.deletion_delay + GetPollInterval(disk));
}

Duration ReplicaDeleter::GetPollInterval(DiskIndex disk) const {
  const Duration interval = context_.deletion_delay_tracker.GetPollInterval();
  return deletion_checker_.IsNearlyFull(disk)
             ? std::min(interval, DeletionDelayTracker::kShortDelay)
             : interval;
}

Task<absl::Status> ReplicaDeleter::DeleteBatch(DiskIndex disk) {
  if (context_.GetState().GetPendingDeletions(disk).empty()) co_return absl::OkStatus();
  if (deletion_checker_.FindDiskBlocker(disk)) {
    queue_.Schedule(disk, std::max(GetPollInterval(disk), kBatchInterval));
    co_return absl::OkStatus();
  }

  const proto::BackgroundPolicy& policy = context_.GetState().GetBackgroundPolicy();
  const double fraction = GetRateFraction(policy.has_deletion_rate(), policy.deletion_rate());
  std::vector<ChunkId> kept_chunk_ids;
  const proto::DeleteReplicasRequest request =
      SelectDeletions(disk, std::max(1.0, fraction * kMaxBatchSize), kept_chunk_ids);
  proto::ClusterCommand command;
  proto::CompleteDeletions& completion = *command.mutable_complete_deletions();
  completion.set_disk_id(request.disk_id());
  completion.set_through_log_index(context_.deletion_delay_tracker.GetShortDueIndex());
  if (!request.deletions().empty()) {
    CO_ASSIGN_OR_RETURN(
        const proto::ReplicaOutcomes reply,
        co_await context_.CallServerOfDisk(kDeleteReplicasMethod, disk, request, 1min));
    for (int index = 0; index < std::min(reply.outcomes_size(), request.deletions_size());
         ++index) {
      if (reply.outcomes(index) != proto::REPLICA_OUTCOME_OK) continue;
      const ChunkId chunk_id = request.deletions(index).chunk_id();
      completion.add_chunk_ids(chunk_id);
      deletion_checker_.ForgetReplica(disk, chunk_id);
    }
  }
  if (!completion.chunk_ids().empty()) {
    CO_RETURN_IF_ERROR((co_await context_.Propose(std::move(command))).status());
  }
  CO_RETURN_IF_ERROR(
      co_await deletion_checker_.DropAbsentReplicas(disk, std::move(kept_chunk_ids)));
  queue_.Schedule(disk, cursors_.contains(disk) ? kBatchInterval
                                                : std::max(GetPollInterval(disk), kBatchInterval));
  co_return absl::OkStatus();
}

proto::DeleteReplicasRequest ReplicaDeleter::SelectDeletions(DiskIndex disk, size_t max_count,
                                                             std::vector<ChunkId>& kept_chunk_ids) {
  proto::DeleteReplicasRequest request;
  request.set_disk_id(context_.GetDiskId(disk));
  const PendingDeletions& deletions = context_.GetState().GetPendingDeletions(disk);
  auto entry = deletions.lower_bound(cursors_[disk]);
  for (size_t examined_count = 0; entry != deletions.end() && examined_count < kMaxExaminedCount &&
                                  static_cast<size_t>(request.deletions_size()) < max_count;
       ++entry, ++examined_count) {
    if (const auto blocker =
            deletion_checker_.PrepareRemoval(disk, entry->first, RemovalKind::kFile)) {
      if (*blocker != DeletionBlocker::kDelay && entry->second.length == 0) {
        kept_chunk_ids.push_back(entry->first);
      }
      continue;
    }
    proto::DeleteReplicasRequest::Deletion& deletion = *request.add_deletions();
    deletion.set_chunk_id(entry->first);
    deletion.set_deletion_log_index(context_.AddEpochToIndex(entry->second.log_index));
    const ChunkRecord* record = context_.GetChunks().FindChunk(entry->first);
    if (record != nullptr && record->length != 0 &&
        !context_.GetChunks().WasIssued(entry->first, context_.GetState().GetEpoch())) {
      deletion.set_max_length(record->length);
    }
  }
  if (entry == deletions.end()) {
    cursors_.erase(disk);
  } else {
    cursors_[disk] = entry->first;
  }
  return request;
}

}  // namespace rackfs
