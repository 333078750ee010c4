#include "master/control/leader_context.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "protocol/chunkserver_methods.h"

namespace rackfs {

LeaderContext::LeaderContext(const ControlEnvironment& environment, const Leadership& leadership)
    : ControlEnvironment(environment),
      leadership_(leadership),
      tasks_(runtime),
      catalog_(bandwidths) {
  Spawn(AbandonObsoleteCalls());
}

bool LeaderContext::IsActive() const {
  has_ended_ = has_ended_ || master.GetLog().GetLeadership() != leadership_;
  return !has_ended_;
}

Task<bool> LeaderContext::Sleep(Duration duration) {
  const TimePoint end_time = GetTime() + duration;
  while (IsActive() && GetTime() < end_time) {
    co_await runtime.SleepUntil(std::min(end_time, GetTime() + kMaxWaitTime));
  }
  co_return IsActive();
}

Task<bool> LeaderContext::EndSlice() {
  co_await runtime.Sleep(kMinSlicePause);
  co_return co_await WaitForTurn(/*is_continuation=*/false);
}

Task<bool> LeaderContext::WaitForTurn(bool is_continuation) {
  // The caller may be the last owner of an ended term, which the task of the queue would outlive.
  if (IsActive()) co_await background_queue_.WaitForTurn(is_continuation);
  co_return IsActive();
}

Task<absl::StatusOr<LogIndex>> LeaderContext::Propose(proto::ClusterCommand command) {
  CO_RETURN_IF_ERROR(CheckActive());
  absl::StatusOr<LogIndex> log_index = co_await master.ProposeCommand(std::move(command));
  CO_RETURN_IF_ERROR(CheckActive());
  co_return log_index;
}

Task<absl::Status> LeaderContext::SendStamp(DiskIndex disk) {
  // This is the cheapest request that can carry a stamp.
  proto::ListReplicasRequest request;
  request.set_disk_id(GetDiskId(disk));
  request.set_limit(1);
  co_return (co_await CallServerOfDisk(kListReplicasMethod, disk, std::move(request))).status();
}

absl::Status LeaderContext::CheckCallable(DiskIndex disk) const {
  RETURN_IF_ERROR(CheckActive());
  if (!AllowsChanges()) return absl::UnavailableError("the cluster is frozen or unconfirmed");
  if (disk >= catalog_.GetDiskCount() || !catalog_.GetDisk(disk).is_reachable) {
    return absl::UnavailableError("the disk is unreachable");
  }
  return absl::OkStatus();
}

RequestFailures& LeaderContext::GetRequestFailures(ServerIndex server) {
  if (server >= request_failures_.size()) request_failures_.resize(server + 1);
  return request_failures_[server];
}

void LeaderContext::AddSealedChunk(
    ChunkId chunk_id, google::protobuf::RepeatedPtrField<proto::ChunkSummary>& chunks) const {
  const ChunkRecord* record = GetChunks().FindChunk(chunk_id);
  if (record != nullptr && record->is_sealed) AddCommittedChunk(chunk_id, chunks);
}

void LeaderContext::AddCommittedChunk(
    ChunkId chunk_id, google::protobuf::RepeatedPtrField<proto::ChunkSummary>& chunks) const {
  const ChunkRecord* record = GetChunks().FindChunk(chunk_id);
  if (record == nullptr) return;
  proto::ChunkSummary& summary = *chunks.Add();
  summary.set_chunk_id(chunk_id);
  summary.set_length(record->length);
  summary.set_crc32c(record->crc32c);
  summary.set_keeps_later_bytes(!GetChunks().WasIssued(chunk_id, GetState().GetEpoch()));
}

absl::Status LeaderContext::CheckActive() const {
  if (IsActive()) return absl::OkStatus();
  return absl::UnavailableError("this master is no longer the leader");
}

void LeaderContext::AddPendingCall(std::optional<ServerIndex> server, PendingCall& call) {
  if (!server) return unregistered_calls_.push_back(call);
  call.registration_log_index = GetServers().GetServer(*server).registration_log_index;
  if (*server >= server_calls_.size()) server_calls_.resize(*server + 1);
  server_calls_[*server].push_back(call);
}

absl::Status LeaderContext::CheckCall(std::optional<ServerIndex> server,
                                      const PendingCall& call) const {
  RETURN_IF_ERROR(CheckActive());
  if (!server) return absl::OkStatus();
  const ServerRecord& record = GetServers().GetServer(*server);
  if (!record.is_dead && record.registration_log_index == call.registration_log_index) {
    return absl::OkStatus();
  }
  return absl::AbortedError("the chunkserver has died or registered again: server=" + record.name);
}

Task<> LeaderContext::AbandonObsoleteCalls() {
  for (bool is_active = true; is_active;) {
    is_active = co_await Sleep(kMaxWaitTime);
    AbandonCalls(std::nullopt, unregistered_calls_);
    for (ServerIndex server = 0; server < server_calls_.size(); ++server) {
      AbandonCalls(server, server_calls_[server]);
    }
  }
}

void LeaderContext::AbandonCalls(std::optional<ServerIndex> server, PendingCalls& calls) const {
  while (!calls.empty()) {
    PendingCall& call = calls.front();
    const absl::Status status = CheckCall(server, call);
    if (status.ok()) return;
    calls.pop_front();
    call.abandon(status);
  }
}

void LeaderContext::RecordRequest(ServerIndex server, const absl::Status& status) {
  RequestFailures& failures = GetRequestFailures(server);
  if (status.ok()) {
    failures.count = 0;
  } else if (GetReason(status) != ErrorReason::kOverloaded && failures.count++ == 0) {
    failures.first_time = GetTime();
    spdlog::warn("request to a chunkserver failed: server={} error={}",
                 GetServers().GetServer(server).name, status.ToString());
  }
}

proto::LeaderStamp LeaderContext::CreateStamp() const {
  proto::LeaderStamp stamp;
  stamp.set_history_id(GetState().GetHistoryId());
  stamp.set_epoch(GetState().GetEpoch());
  stamp.set_ballot_round(leadership_.ballot.round);
  stamp.set_ballot_boot_id(leadership_.ballot.boot_id);
  stamp.set_first_log_index(leadership_.first_log_index);
  stamp.set_applied_log_index(master.GetLog().GetAppliedIndex());
  stamp.set_backup_unix_ms(GetState().GetBackupHolds().GetLastBackupUnixMs());
  stamp.set_backup_log_index(GetState().GetBackupHolds().GetProgress().finished_log_index());
  stamp.set_epoch_start_log_index(GetState().GetEpochStartLogIndex());
  // Bounds the size of the datagram that answers a heartbeat.
  constexpr size_t kMaxStampProposerCount = 16;
  GetState().GetProposers().AddToStamp(master.GetLog().GetMinStoredCommitIndex(),
                                       kMaxStampProposerCount, stamp);
  const std::span<const uint64_t> key_ids = master.GetRevokedKeyIds();
  stamp.mutable_revoked_key_ids()->Add(key_ids.begin(), key_ids.end());
  return stamp;
}

DiskList ListGoodDisks(const LeaderContext& context, ChunkId chunk_id) {
  DiskList disks;
  for (const Replica& replica : context.GetChunks().GetReplicas(chunk_id)) {
    if (replica.state == ReplicaState::kGood &&
        context.GetCatalog().GetDisk(replica.disk_index).condition == DiskCondition::kHealthy) {
      disks.push_back(DiskIndex{replica.disk_index});
    }
  }
  return disks;
}

double GetRateFraction(bool is_set, double value) {
  if (!is_set) return 1;
  return value > 0 ? std::clamp(value, 0.001, 1.0) : 0;
}

}  // namespace rackfs
