#include "master/control/inventory/seal_confirmer.h"

namespace rackfs {
namespace {

constexpr size_t kMaxConcurrentBatches = 512;
constexpr size_t kMaxBatchSize = 256;
constexpr size_t kMaxCommandSize = 4096;
constexpr Duration kBatchDelay = 10ms;
constexpr Duration kLogInterval = 100ms;

// A replica that its disk cannot seal in this many attempts is treated as damaged.
constexpr uint32_t kMaxAttemptCount = 10;

}  // namespace

SealConfirmer::SealConfirmer(LeaderContext& context, ReplicaChecker& checker)
    : context_(context),
      checker_(checker),
      queue_(context, kMaxConcurrentBatches, [this](DiskIndex disk) { return ServeDisk(disk); }) {
  context_.Spawn(ExamineInheritedChunks());
  context_.Spawn(LogConfirmations());
}

void SealConfirmer::ExamineChunk(ChunkId chunk_id) {
  if (!context_.GetState().GetUnconfirmedChunks().contains(chunk_id)) return;
  const ReplicaList replicas = context_.GetChunks().GetReplicas(chunk_id);
  if (!waiting_replica_counts_.try_emplace(chunk_id, replicas.size()).second) return;
  for (const Replica& replica : replicas) {
    waiting_replicas_[DiskIndex{replica.disk_index}][chunk_id] = 0;
    queue_.Schedule(DiskIndex{replica.disk_index}, kBatchDelay);
  }
}

Task<> SealConfirmer::ExamineInheritedChunks() {
  ChunkId cursor = 0;
  for (size_t count = 1; context_.IsActive(); ++count) {
    const absl::btree_set<ChunkId>& chunk_ids = context_.GetState().GetUnconfirmedChunks();
    const auto next = chunk_ids.upper_bound(cursor);
    if (next == chunk_ids.end()) break;
    ExamineChunk(cursor = *next);
    if (count % kMaxBatchSize == 0) co_await context_.EndSlice();
  }
}

Task<absl::Status> SealConfirmer::ServeDisk(DiskIndex disk) {
  const absl::Status status = co_await SealBatch(disk);
  if (status.ok()) co_return status;
  for (const auto& [chunk_id, attempt_count] : AttemptCounts(waiting_replicas_[disk])) {
    if (!context_.GetChunks().FindReplica(chunk_id, disk)) CompleteReplica(disk, chunk_id);
  }
  if (!waiting_replicas_[disk].empty()) co_return status;
  waiting_replicas_.erase(disk);
  co_return absl::OkStatus();
}

Task<absl::Status> SealConfirmer::SealBatch(DiskIndex disk) {
  std::vector<ChunkId> chunk_ids;
  for (const auto& [chunk_id, attempt_count] : waiting_replicas_[disk]) {
    chunk_ids.push_back(chunk_id);
    if (chunk_ids.size() == kMaxBatchSize) break;
  }
  OutcomesByChunk outcomes;
  if (context_.GetServers().IsDiskAvailable(disk)) {
    CO_ASSIGN_OR_RETURN(outcomes, co_await checker_.SealReplicas(disk, chunk_ids));
  }

  bool has_unsealed_replica = false;
  for (const ChunkId chunk_id : chunk_ids) {
    const auto outcome = outcomes.find(chunk_id);
    if (outcome != outcomes.end() && outcome->second == proto::REPLICA_OUTCOME_NOT_ATTEMPTED) {
      has_unsealed_replica = true;
      continue;
    }
    if (outcome != outcomes.end() && outcome->second == proto::REPLICA_OUTCOME_RETRY) {
      if (++waiting_replicas_[disk][chunk_id] < kMaxAttemptCount) {
        has_unsealed_replica = true;
        continue;
      }
      CO_RETURN_IF_ERROR(
          co_await checker_.MarkReplicas(disk, {{chunk_id, proto::REPLICA_OUTCOME_DAMAGED}}));
    }
    CompleteReplica(disk, chunk_id);
  }
  if (has_unsealed_replica) co_return absl::UnavailableError("a replica could not be sealed");
  if (waiting_replicas_[disk].empty()) {
    waiting_replicas_.erase(disk);
  } else {
    queue_.Schedule(disk);
  }
  co_return absl::OkStatus();
}

void SealConfirmer::CompleteReplica(DiskIndex disk, ChunkId chunk_id) {
  waiting_replicas_[disk].erase(chunk_id);
  if (--waiting_replica_counts_[chunk_id] == 0) confirmed_chunk_ids_.push_back(chunk_id);
}

Task<> SealConfirmer::LogConfirmations() {
  while (co_await context_.Sleep(kLogInterval)) {
    while (!confirmed_chunk_ids_.empty()) {
      const size_t count = std::min(confirmed_chunk_ids_.size(), kMaxCommandSize);
      proto::ClusterCommand command;
      command.mutable_confirm_seals()->mutable_chunk_ids()->Add(
          confirmed_chunk_ids_.begin(), confirmed_chunk_ids_.begin() + count);
      if (!(co_await context_.Propose(command)).ok()) break;
      for (const ChunkId id : command.confirm_seals().chunk_ids())
        waiting_replica_counts_.erase(id);
      confirmed_chunk_ids_.erase(confirmed_chunk_ids_.begin(),
                                 confirmed_chunk_ids_.begin() + count);
      if (count < kMaxCommandSize) break;
    }
  }
}

}  // namespace rackfs
