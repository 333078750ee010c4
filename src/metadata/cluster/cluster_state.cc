// Command dispatch and the life cycle of a chunk: allocation, commit, seal and collection.
#include "metadata/cluster/cluster_state.h"

#include <algorithm>

#include "common/status.h"
#include "metadata/cluster/logged_settings.h"

namespace rackfs {
namespace {

constexpr size_t kMaxOpenChunksPerSession = 4096;

}  // namespace

void ClusterState::BeginCommand(LogIndex log_index, int64_t time_unix_ms,
                                uint64_t time_uncertainty_ms) {
  log_index_ = log_index;
  time_unix_ms_ = time_unix_ms;
  latest_time_unix_ms_ = time_unix_ms + static_cast<int64_t>(time_uncertainty_ms);
}

void ClusterState::EndCommand() { CollectChunks(); }

void ClusterState::CollectChunks() {
  // NOLINTNEXTLINE(modernize-loop-convert): a dropped stripe appends its members.
  for (size_t index = 0; index < collection_candidates_.size(); ++index) {
    const ChunkId chunk_id = collection_candidates_[index];
    const ChunkRecord* record = chunks_.FindChunk(chunk_id);
    if (record == nullptr || !record->is_sealed || record->referenced_bytes != 0) continue;
    if (backup_holds_.IsHeld(chunk_id) || member_holds_.IsHeld(chunk_id) ||
        VacateStripeMember(chunk_id)) {
      NotifyChunkChanged(chunk_id);
      continue;
    }
    const uint32_t length = record->length;
    const ReplicaList replicas = chunks_.GetReplicas(chunk_id);
    TeamId owner = chunks_.GetOwner(chunk_id);
    if (owner == kStripeOwner) owner = kAdministratorTeamId;
    unconfirmed_chunks_.erase(chunk_id);
    retired_stripes_.RemoveStripeOfParity(chunk_id);
    chunks_.RemoveChunk(chunk_id);
    for (const Replica& replica : replicas) {
      const bool is_stored = replica.state != ReplicaState::kMissing;
      ScheduleDeletion(chunk_id, replica.disk_index, is_stored ? length : 0, owner);
    }
    NotifyChunkChanged(chunk_id);
  }
  collection_candidates_.clear();
}

absl::Status ClusterState::ApplyCommand(const proto::ClusterCommand& command) {
  switch (command.operation_case()) {
    case proto::ClusterCommand::kInitializeCluster:
      if (history_id_ != 0) return absl::OkStatus();
      history_id_ = command.initialize_cluster().history_id();
      restore_epoch_ = command.initialize_cluster().restore_epoch();
      feature_level_ = std::max(feature_level_, command.initialize_cluster().feature_level());
      return absl::OkStatus();
    case proto::ClusterCommand::kRaiseFeatureLevel:
      feature_level_ = std::max(feature_level_, command.raise_feature_level().feature_level());
      if (HasFeatureLevel(kFeatureLevel3) && IsRollbackTimeMissing()) {
        epoch_start_unix_ms_ = latest_time_unix_ms_;
        epoch_start_log_index_ = log_index_;
      }
      return absl::OkStatus();
    case proto::ClusterCommand::kFreezeCluster:
      if (HasFeatureLevel(kFeatureLevel3) && freeze_reason_.empty()) freeze_log_index_ = log_index_;
      if (HasFeatureLevel(kFeatureLevel4)) {
        backup_before_freeze_unix_ms_ = GetBackupBeforeFreezeUnixMs();
      }
      if (HasFeatureLevel(kFeatureLevel5)) {
        backup_before_freeze_log_index_ = GetBackupBeforeFreezeLogIndex();
      }
      freeze_reason_ = command.freeze_cluster().reason();
      return absl::OkStatus();
    case proto::ClusterCommand::kStartEpoch:
      return StartEpoch(command.start_epoch());
    case proto::ClusterCommand::kRegisterServer:
      return RegisterServer(command.register_server());
    case proto::ClusterCommand::kDeclareServerDead:
      return DeclareServerDead(command.declare_server_dead());
    case proto::ClusterCommand::kMarkDiskReconciled:
      return MarkDiskReconciled(command.mark_disk_reconciled());
    case proto::ClusterCommand::kSetDraining:
      return SetDraining(command.set_draining());
    case proto::ClusterCommand::kSetMaintenance:
      return SetMaintenance(command.set_maintenance());
    case proto::ClusterCommand::kRemoveServer:
      return RemoveServer(command.remove_server());
    case proto::ClusterCommand::kSealChunks:
      for (const ChunkId chunk_id : command.seal_chunks().chunk_ids()) SealChunk(chunk_id);
      return absl::OkStatus();
    case proto::ClusterCommand::kConfirmSeals:
      for (const ChunkId chunk_id : command.confirm_seals().chunk_ids()) {
        unconfirmed_chunks_.erase(chunk_id);
      }
      return absl::OkStatus();
    case proto::ClusterCommand::kMarkReplicas:
      return MarkReplicas(command.mark_replicas());
    case proto::ClusterCommand::kStartRepair:
      return StartRepair(command.start_repair());
    case proto::ClusterCommand::kFinishRepair:
      return FinishRepair(command.finish_repair());
    case proto::ClusterCommand::kTrimReplicas:
      return TrimReplicas(command.trim_replicas());
    case proto::ClusterCommand::kDeleteOrphans:
      return DeleteOrphans(command.delete_orphans());
    case proto::ClusterCommand::kCompleteDeletions:
      return CompleteDeletions(command.complete_deletions());
    case proto::ClusterCommand::kAdvanceScrub:
      return AdvanceScrub(command.advance_scrub());
    case proto::ClusterCommand::kUpdateBackgroundPolicy:
      background_policy_.MergeFrom(command.update_background_policy());
      return absl::OkStatus();
    case proto::ClusterCommand::kUpdateSettings:
      UpdateLoggedSettings(command.update_settings(), logged_settings_);
      return absl::OkStatus();
    case proto::ClusterCommand::kStartBackup:
      backup_holds_.StartBackup(log_index_, latest_time_unix_ms_, feature_level_);
      return absl::OkStatus();
    case proto::ClusterCommand::kFinishBackup:
      backup_holds_.FinishBackup(command.finish_backup().log_index());
      if (HasFeatureLevel(kFeatureLevel3)) {
        backup_holds_.RecordStoredIndex(command.finish_backup().log_index());
      }
      return absl::OkStatus();
    case proto::ClusterCommand::kRecordRestore:
      restores_.push_back(command.record_restore());
      if (command.record_restore().is_backup()) backup_holds_.FinishBackup(log_index_);
      return absl::OkStatus();
    case proto::ClusterCommand::kStartStripe:
      return StartStripe(command.start_stripe());
    case proto::ClusterCommand::kCommitStripe:
      return CommitStripe(command.commit_stripe());
    case proto::ClusterCommand::kRemoveStripe:
      return RemoveStripe(command.remove_stripe());
    case proto::ClusterCommand::kReduceCopies:
      return ReduceCopies(command.reduce_copies());
    case proto::ClusterCommand::kRestoreCopies:
      return RestoreCopies(command.restore_copies());
    case proto::ClusterCommand::OPERATION_NOT_SET:
      break;
  }
  return absl::UnimplementedError("cluster command has no known operation");
}

absl::Status ClusterState::AllocateChunks(SessionId session_id, TeamId owner,
                                          const proto::AllocateChunks& request, int64_t max_count,
                                          proto::MutationResponse& response) {
  RETURN_IF_ERROR(CheckNotFrozen());
  for (const proto::AllocateChunks::Placement& placement : request.placements()) {
    if (response.chunks_size() == max_count) break;
    const auto disks = ResolveSafeDisks(placement.disk_ids());
    if (!disks) continue;
    absl::btree_set<ChunkId>& session_chunks = session_chunks_[session_id];
    if (session_chunks.size() >= kMaxOpenChunksPerSession) {
      if (response.chunks_size() > 0) break;
      return absl::UnavailableError(
          absl::StrFormat("session has too many open chunks: limit=%d", kMaxOpenChunksPerSession));
    }
    const ChunkId chunk_id = CreateChunk(*disks, owner);
    session_chunks.insert(chunk_id);
    open_chunks_[chunk_id] = session_id;
    proto::AllocatedChunk& chunk = *response.add_chunks();
    chunk.set_chunk_id(chunk_id);
    for (const DiskId disk_id : placement.disk_ids()) chunk.add_replicas()->set_disk_id(disk_id);
  }
  if (response.chunks_size() > 0) return absl::OkStatus();
  return absl::UnavailableError("the disks chosen for the allocation are no longer writable");
}

absl::Status ClusterState::ValidateCommit(SessionId session_id, const proto::Commit& commit) const {
  // Masters that were rolled back must not acknowledge more data.
  RETURN_IF_ERROR(CheckNotFrozen());
  absl::btree_map<ChunkId, uint64_t> lengths;
  for (const proto::ChunkSummary& chunk : commit.chunks()) {
    if (!IsOpenChunkOfSession(session_id, chunk.chunk_id())) {
      const absl::Status error = absl::FailedPreconditionError(absl::StrFormat(
          "commit to a chunk that is not open in this session: chunk_id=%016x", chunk.chunk_id()));
      return WithDetail(WithReason(error, ErrorReason::kChunkSealed), ErrorDetail::kChunkId,
                        chunk.chunk_id());
    }
    const ChunkRecord& record = *chunks_.FindChunk(chunk.chunk_id());
    if (chunk.length() < record.length || chunk.length() > kMaxChunkBytes ||
        (chunk.length() == record.length && chunk.crc32c() != record.crc32c) ||
        !lengths.emplace(chunk.chunk_id(), chunk.length()).second) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "commit repeats a chunk or contradicts its committed prefix: chunk_id=%016x length=%d "
          "committed_length=%d",
          chunk.chunk_id(), chunk.length(), record.length));
    }
  }
  for (const proto::Extent& extent : commit.extents()) {
    const auto length = lengths.find(extent.chunk_id());
    if (length == lengths.end() || extent.length() == 0 || !extent.has_crc32c() ||
        extent.length() > length->second ||
        extent.chunk_offset() > length->second - extent.length()) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "extent is empty, has no CRC or lies outside the committed chunks: chunk_id=%016x "
          "chunk_offset=%d length=%d",
          extent.chunk_id(), extent.chunk_offset(), extent.length()));
    }
  }
  return absl::OkStatus();
}

void ClusterState::ApplyCommit(SessionId session_id, const proto::Commit& commit) {
  for (const proto::ChunkSummary& chunk : commit.chunks()) {
    chunks_.SetCommittedPrefix(chunk.chunk_id(), chunk.length(), chunk.crc32c());
  }
  for (const ChunkId chunk_id : commit.full_chunk_ids()) ReleaseChunk(session_id, chunk_id);
}

void ClusterState::ReleaseChunk(SessionId session_id, ChunkId chunk_id) {
  if (IsOpenChunkOfSession(session_id, chunk_id)) SealChunk(chunk_id);
}

void ClusterState::ReleaseSessionChunks(SessionId session_id) {
  const auto session = session_chunks_.find(session_id);
  if (session == session_chunks_.end()) return;
  for (const ChunkId chunk_id : std::vector(session->second.begin(), session->second.end())) {
    SealChunk(chunk_id);
  }
}

size_t ClusterState::CountSessionChunks(SessionId session_id) const {
  const auto session = session_chunks_.find(session_id);
  return session == session_chunks_.end() ? 0 : session->second.size();
}

void ClusterState::AddReference(ChunkId chunk_id, uint64_t byte_count) {
  chunks_.ChangeReferencedBytes(chunk_id, static_cast<int64_t>(byte_count));
}

void ClusterState::RemoveReference(ChunkId chunk_id, uint64_t byte_count) {
  if (chunks_.ChangeReferencedBytes(chunk_id, -static_cast<int64_t>(byte_count)) == 0) {
    collection_candidates_.push_back(chunk_id);
  }
}

void ClusterState::ReleaseBackupHold(ChunkId chunk_id) {
  backup_holds_.ReleaseChunk(chunk_id);
  collection_candidates_.push_back(chunk_id);
}

void ClusterState::ReleaseMemberHold(ChunkId chunk_id) {
  member_holds_.ReleaseChunk(chunk_id);
  collection_candidates_.push_back(chunk_id);
}

void ClusterState::HoldChunkForBackup(ChunkId chunk_id) {
  backup_holds_.HoldChunk(chunk_id, epoch_start_unix_ms_);
  if (HasFeatureLevel(kFeatureLevel3)) {
    member_holds_.SetHold(chunk_id, {log_index_, latest_time_unix_ms_});
  }
}

std::optional<LogIndex> ClusterState::GetBackupBeforeFreezeLogIndex() const {
  if (backup_before_freeze_log_index_) return backup_before_freeze_log_index_;
  const LogIndex log_index = backup_holds_.GetProgress().finished_log_index();
  if (freeze_log_index_ != 0 && log_index > freeze_log_index_) return std::nullopt;
  return log_index;
}

absl::Status ClusterState::StartEpoch(const proto::StartEpoch& command) {
  if (command.epoch() <= epoch_ || command.epoch() > kMaxEpoch) {
    return absl::FailedPreconditionError(
        absl::StrFormat("epoch is out of range: epoch=%d current_epoch=%d max_epoch=%d",
                        command.epoch(), epoch_, kMaxEpoch));
  }
  epoch_ = command.epoch();
  restore_epoch_ = command.restore_epoch();
  if (HasFeatureLevel(kFeatureLevel3)) epoch_start_unix_ms_ = latest_time_unix_ms_;
  epoch_start_log_index_ = log_index_;
  freeze_reason_.clear();
  while (!open_chunks_.empty()) SealChunk(open_chunks_.begin()->first);
  // The lost history may have committed more of these chunks and may have repaired replicas onto
  // these disks, so none of their replicas is deleted.
  for (const ChunkId chunk_id : std::exchange(collection_candidates_, {})) {
    if (chunks_.FindChunk(chunk_id)->referenced_bytes != 0) continue;
    unconfirmed_chunks_.erase(chunk_id);
    chunks_.RemoveChunk(chunk_id);
  }
  // Without RecordRestore, the state is taken to come from a backup.
  if (!HasFeatureLevel(kFeatureLevel3)) backup_holds_.FinishBackup(log_index_);
  // The lost history may have committed these stripes, so the deletions are cancelled below.
  while (!stripes_.GetPendingStripeIds().empty())
    DropStripe(*stripes_.GetPendingStripeIds().begin());
  CollectChunks();
  repair_tasks_.clear();
  repair_targets_.clear();
  CancelRestoredDeletions();
  freeze_log_index_ = 0;
  backup_before_freeze_unix_ms_.reset();
  backup_before_freeze_log_index_.reset();
  for (DiskIndex index = 0; index < servers_.GetDiskCount(); ++index) {
    DiskRecord disk = servers_.GetDisk(index);
    disk.is_reconciled = false;
    UpdateDisk(index, std::move(disk));
  }
  return absl::OkStatus();
}

absl::Status ClusterState::CheckNotFrozen() const {
  if (freeze_reason_.empty()) return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat("the cluster is frozen: %s", freeze_reason_));
}

ChunkId ClusterState::CreateChunk(std::span<const DiskIndex> disks, TeamId owner) {
  std::optional<uint64_t> seed;
  if (HasFeatureLevel(kFeatureLevel3)) seed = history_id_ + static_cast<uint64_t>(time_unix_ms_);
  return chunks_.CreateChunk(disks, epoch_, owner, seed);
}

bool ClusterState::IsOpenChunkOfSession(SessionId session_id, ChunkId chunk_id) const {
  const auto chunk = open_chunks_.find(chunk_id);
  return chunk != open_chunks_.end() && chunk->second == session_id;
}

void ClusterState::SealChunk(ChunkId chunk_id) {
  const auto chunk = open_chunks_.find(chunk_id);
  if (chunk == open_chunks_.end()) {
    const Stripe* stripe = stripes_.FindPendingStripe(chunk_id);
    if (stripe != nullptr && !chunks_.FindChunk(chunk_id)->is_sealed) DropStripe(stripe->stripe_id);
    return;
  }
  const auto session = session_chunks_.find(chunk->second);
  session->second.erase(chunk_id);
  if (session->second.empty()) session_chunks_.erase(session);
  open_chunks_.erase(chunk);

  chunks_.SealChunk(chunk_id);
  unconfirmed_chunks_.insert(chunk_id);
  collection_candidates_.push_back(chunk_id);
  NotifyChunkChanged(chunk_id);
}

void ClusterState::SealChunksOnDisk(DiskIndex disk_index) {
  const absl::btree_set<ChunkSlot>& open_slots = chunks_.GetInventory(disk_index).open_slots;
  for (const ChunkSlot slot : std::vector(open_slots.begin(), open_slots.end())) {
    SealChunk(chunks_.GetChunkId(slot));
  }
}

void ClusterState::NotifyChunkChanged(ChunkId chunk_id) {
  if (observer_ != nullptr) observer_->OnChunkChanged(chunk_id);
}

}  // namespace rackfs
