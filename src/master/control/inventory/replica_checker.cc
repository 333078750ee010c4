#include "master/control/inventory/replica_checker.h"

#include <spdlog/spdlog.h>

#include "protocol/chunkserver_methods.h"

namespace rackfs {

OutcomesByChunk MatchOutcomes(const google::protobuf::RepeatedPtrField<proto::ChunkSummary>& chunks,
                              const proto::ReplicaOutcomes& reply) {
  OutcomesByChunk outcomes;
  for (int index = 0; index < chunks.size(); ++index) {
    const bool is_valid = reply.outcomes_size() == chunks.size() &&
                          proto::ReplicaOutcome_IsValid(reply.outcomes(index));
    outcomes[chunks[index].chunk_id()] =
        is_valid ? reply.outcomes(index) : proto::REPLICA_OUTCOME_RETRY;
  }
  return outcomes;
}

Duration GetTransferTimeout(uint64_t byte_count, size_t chunk_count, uint64_t bytes_per_second) {
  return LeaderContext::kDefaultTimeout + static_cast<int64_t>(chunk_count) * 100ms +
         FromSeconds(3 * static_cast<double>(byte_count) / static_cast<double>(bytes_per_second));
}

template <typename Request>
Task<absl::StatusOr<OutcomesByChunk>> ReplicaChecker::CheckReplicas(
    Method<Request, proto::ReplicaOutcomes> method, DiskIndex disk, Request request,
    Duration timeout) {
  if (request.chunks().empty()) co_return OutcomesByChunk();
  request.set_disk_id(context_.GetDiskId(disk));
  const auto entry = repairs_by_request_.emplace(disk, std::vector<ChunkId>());
  const absl::StatusOr<proto::ReplicaOutcomes> reply =
      co_await context_.CallServerOfDisk(method, disk, request, timeout);
  const std::vector<ChunkId> repaired_chunk_ids = repairs_by_request_.extract(entry).mapped();
  CO_RETURN_IF_ERROR(reply.status());
  OutcomesByChunk outcomes = MatchOutcomes(request.chunks(), *reply);
  for (const ChunkId chunk_id : repaired_chunk_ids) outcomes.erase(chunk_id);
  CO_RETURN_IF_ERROR(co_await MarkReplicas(disk, outcomes));
  co_return outcomes;
}

Task<absl::StatusOr<OutcomesByChunk>> ReplicaChecker::SealReplicas(DiskIndex disk,
                                                                   std::vector<ChunkId> chunk_ids) {
  proto::SealReplicasRequest request;
  for (const ChunkId id : chunk_ids) context_.AddSealedChunk(id, *request.mutable_chunks());
  co_return co_await CheckReplicas(kSealReplicasMethod, disk, std::move(request),
                                   GetTransferTimeout(0, chunk_ids.size(), 1));
}

Task<absl::StatusOr<OutcomesByChunk>> ReplicaChecker::VerifyReplicas(DiskIndex disk,
                                                                     std::vector<ChunkId> chunk_ids,
                                                                     uint64_t bytes_per_second,
                                                                     int timeout_factor) {
  proto::VerifyReplicasRequest request;
  request.set_bytes_per_second(bytes_per_second);
  for (const ChunkId id : chunk_ids) context_.AddCommittedChunk(id, *request.mutable_chunks());
  uint64_t byte_count = 0;
  for (const proto::ChunkSummary& chunk : request.chunks()) byte_count += chunk.length();
  co_return co_await CheckReplicas(
      kVerifyReplicasMethod, disk, std::move(request),
      timeout_factor * GetTransferTimeout(byte_count, chunk_ids.size(), bytes_per_second));
}

Task<absl::Status> ReplicaChecker::MarkReplicas(DiskIndex disk, OutcomesByChunk outcomes) {
  proto::ClusterCommand command;
  std::vector<ChunkId> formerly_good_chunk_ids;
  for (const auto& [chunk_id, outcome] : outcomes) {
    const std::optional<ReplicaState> state = context_.GetChunks().FindReplica(chunk_id, disk);
    // A mark of a replica that is being rewritten could be applied after the repair.
    if (!state ||
        (state != ReplicaState::kGood && context_.GetState().IsRepairRunning(chunk_id, disk)))
      continue;
    if (outcome == proto::REPLICA_OUTCOME_DAMAGED && state != ReplicaState::kDamaged) {
      command.mutable_mark_replicas()->add_damaged_chunk_ids(chunk_id);
    } else if (outcome == proto::REPLICA_OUTCOME_MISSING && state != ReplicaState::kMissing) {
      command.mutable_mark_replicas()->add_missing_chunk_ids(chunk_id);
    } else {
      continue;
    }
    if (state == ReplicaState::kGood) formerly_good_chunk_ids.push_back(chunk_id);
  }
  if (!command.has_mark_replicas()) co_return absl::OkStatus();

  command.mutable_mark_replicas()->set_disk_id(context_.GetDiskId(disk));
  spdlog::warn("bad replicas found: server={} path={} damaged_count={} missing_count={}",
               context_.GetServers().GetServerOfDisk(disk).name,
               context_.GetServers().GetDisk(disk).path,
               command.mark_replicas().damaged_chunk_ids_size(),
               command.mark_replicas().missing_chunk_ids_size());
  CO_RETURN_IF_ERROR((co_await context_.Propose(std::move(command))).status());
  for (const ChunkId chunk_id : formerly_good_chunk_ids) on_bad_replica_(disk, chunk_id);
  co_return absl::OkStatus();
}

void ReplicaChecker::RecordRepair(DiskIndex disk, ChunkId chunk_id) {
  const auto [first, last] = repairs_by_request_.equal_range(disk);
  for (auto entry = first; entry != last; ++entry) entry->second.push_back(chunk_id);
}

}  // namespace rackfs
