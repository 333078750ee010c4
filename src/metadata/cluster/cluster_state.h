#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/status/statusor.h>

#include "common/copy_on_write.h"
#include "common/feature_level.h"
#include "metadata/cluster/backup_holds.h"
#include "metadata/cluster/chunk_table.h"
#include "metadata/cluster/deletion_ledger.h"
#include "metadata/cluster/proposer_history.h"
#include "metadata/cluster/retired_stripes.h"
#include "metadata/cluster/server_table.h"
#include "metadata/cluster/stripe_table.h"
#include "paxos/state_machine.h"
#include "proto/cluster.pb.h"
#include "proto/master.pb.h"

namespace rackfs {

struct PendingDeletion {
  // The command that scheduled the deletion.
  LogIndex log_index = 0;
  // The length under which the disk's digest includes the replica, or zero if it should not.
  uint32_t length = 0;
  // From feature level 3 on, the team that allocated the chunk, if that has been removed.
  TeamId owner = kAdministratorTeamId;
};

using PendingDeletions = absl::btree_map<ChunkId, PendingDeletion>;

// Receives changes while a command is being applied. Implementations only take note: they must not
// read or change the state during the call.
class ClusterObserver {
 public:
  virtual ~ClusterObserver() = default;

  // The chunk was sealed or removed, or its replicas changed.
  virtual void OnChunkChanged(ChunkId chunk_id) = 0;

  // The record of the server or of one of its disks changed, other than in scrub progress.
  virtual void OnServerChanged(ServerIndex server_index) = 0;

  virtual void OnDeletionScheduled(DiskIndex disk_index) = 0;
};

// The replicated state below the namespace: servers, chunks, stripes, repair tasks and pending
// deletions. It is deterministic and I/O-free, and enforces the rules under which a replica may be
// deleted.
//
// A sealed chunk without references, a hold or a stripe is removed at the end of the command, and
// the deletion of its replicas is scheduled.
class ClusterState {
 public:
  // Bracket every command of the log, including those of clients.
  void BeginCommand(LogIndex log_index, int64_t time_unix_ms, uint64_t time_uncertainty_ms = 0);
  void EndCommand();

  // Precedes every entry of the log. The history is empty below feature level 4.
  void RecordProposer(LogIndex log_index, uint64_t boot_id) {
    if (HasFeatureLevel(kFeatureLevel4)) proposers_.RecordEntry(log_index, boot_id);
  }
  const ProposerHistory& GetProposers() const { return proposers_; }

  // The latest time at which the current command may have been proposed. A lifetime that starts at
  // this time is not shortened by a wrong clock.
  int64_t GetLatestTimeUnixMs() const { return latest_time_unix_ms_; }

  // proto/cluster.proto describes each operation.
  absl::Status ApplyCommand(const proto::ClusterCommand& command);

  // Returns the error with which ApplyCommand() would refuse `command`.
  absl::Status ValidateRegistration(const proto::RegisterServer& command) const;

  // Creates one open chunk of `owner` for each of up to `max_count` placements whose disks are
  // still writable and in three racks. Returns Unavailable if there is none, or if the session has
  // too many open chunks.
  absl::Status AllocateChunks(SessionId session_id, TeamId owner,
                              const proto::AllocateChunks& request, int64_t max_count,
                              proto::MutationResponse& response);

  // Checks that the chunks of `commit` are open chunks of the session, that their lengths do not
  // shrink, and that the extents are not empty, have a CRC and lie within those lengths.
  absl::Status ValidateCommit(SessionId session_id, const proto::Commit& commit) const;

  // Records the lengths of a validated commit and seals its full chunks. Adds no reference.
  void ApplyCommit(SessionId session_id, const proto::Commit& commit);

  // Ignores a chunk that is not an open chunk of the session.
  void ReleaseChunk(SessionId session_id, ChunkId chunk_id);
  void ReleaseSessionChunks(SessionId session_id);
  size_t CountSessionChunks(SessionId session_id) const;

  // References are counted in bytes, so splitting or merging extents changes nothing.
  void AddReference(ChunkId chunk_id, uint64_t byte_count);
  void RemoveReference(ChunkId chunk_id, uint64_t byte_count);
  // Returns an upper bound of the chunks that EndCommand() removes because `chunk_id` has lost its
  // last reference.
  size_t CountCollectedChunks(ChunkId chunk_id) const;

  const BackupHolds& GetBackupHolds() const { return backup_holds_; }
  void ReleaseBackupHold(ChunkId chunk_id);

  // From feature level 3 on, the state of a master that has not stored a compaction is held like a
  // backup, because that master can become the only survivor.
  const BackupHolds& GetMemberHolds() const { return member_holds_; }
  void ReleaseMemberHold(ChunkId chunk_id);

  // Adds both kinds of hold for a chunk that compaction has copied from.
  void HoldChunkForBackup(ChunkId chunk_id);
  // Charges a chunk that compaction has written to the team whose files it holds.
  void SetChunkOwner(ChunkId chunk_id, TeamId owner) { chunks_.SetOwner(chunk_id, owner); }

  const ServerTable& GetServers() const { return servers_; }
  const ChunkTable& GetChunks() const { return chunks_; }
  const StripeTable& GetStripes() const { return stripes_; }
  // Lacks those that were retired below feature level 5, before the state was loaded.
  const RetiredStripes& GetRetiredStripes() const { return retired_stripes_; }

  // True if StartStripe accepts `chunk_id` as a data member. It may have parity already.
  bool IsEncodable(ChunkId chunk_id) const;
  // True if the existing chunk has references, and either the copy count one or good replicas on
  // available disks in fewer than three racks. It cannot leave its cold stripe then.
  bool DependsOnColdStripe(ChunkId chunk_id) const;

  // Zero until InitializeCluster has been applied.
  uint64_t GetHistoryId() const { return history_id_; }
  uint32_t GetEpoch() const { return epoch_; }
  uint64_t GetRestoreEpoch() const { return restore_epoch_; }
  // Zero unless a rollback has been accepted at feature level 3, or the raise to that level found
  // IsRollbackTimeMissing() and recorded its own time as an upper bound.
  int64_t GetEpochStartUnixMs() const { return epoch_start_unix_ms_; }
  // A backup that started after this index follows the last acceptance. Without
  // GetEpochStartUnixMs(), the index differs among the masters, so no command may depend on it.
  LogIndex GetEpochStartLogIndex() const { return epoch_start_log_index_; }
  // True if the state may have no time of the last accepted rollback. The restore epoch dates only
  // epoch 1, because a freeze without a restore can have started any later one.
  bool IsRollbackTimeMissing() const {
    return epoch_start_unix_ms_ == 0 && epoch_ > (restore_epoch_ != 0 ? 1 : 0);
  }
  // Of the last command since the state was loaded, or zero.
  LogIndex GetLogIndex() const { return log_index_; }
  // A restore repeats log indexes, so placements and deletions are ordered by their epoch first.
  LogIndex AddEpochToIndex(LogIndex index) const {
    constexpr int kEpochShift = 56;
    return LogIndex{epoch_} << kEpochShift | index;
  }

  FeatureLevel GetFeatureLevel() const { return feature_level_; }
  bool HasFeatureLevel(FeatureLevel level) const { return feature_level_ >= level; }

  // Empty unless the cluster is frozen.
  const std::string& GetFreezeReason() const { return freeze_reason_; }
  // Like BackupHolds::GetLastBackupUnixMs(). From level 4, it ignores backups of the frozen state.
  int64_t GetBackupBeforeFreezeUnixMs() const {
    return backup_before_freeze_unix_ms_.value_or(backup_holds_.GetLastBackupUnixMs());
  }
  // The log index of that start. Unknown below level 5 once the frozen state has been backed up.
  std::optional<LogIndex> GetBackupBeforeFreezeLogIndex() const;
  // False if the cluster froze below level 4, so that a backup would replace the two values above.
  bool IsBackupBeforeFreezeRecorded() const { return backup_before_freeze_unix_ms_.has_value(); }
  bool HasRecordedRestore() const { return !restores_.empty(); }
  // Returns Unavailable while the cluster is frozen.
  absl::Status CheckNotFrozen() const;
  const proto::BackgroundPolicy& GetBackgroundPolicy() const { return background_policy_; }
  const proto::LoggedSettings& GetLoggedSettings() const { return logged_settings_; }

  const absl::btree_map<ChunkId, SessionId>& GetOpenChunks() const { return open_chunks_; }

  // Sealed chunks whose replicas have not all confirmed the seal.
  const absl::btree_set<ChunkId>& GetUnconfirmedChunks() const { return unconfirmed_chunks_; }

  // Running tasks by id. Each lists only the chunks that StartRepair accepted.
  const absl::btree_map<LogIndex, proto::StartRepair>& GetRepairTasks() const {
    return repair_tasks_;
  }
  bool IsRepairRunning(ChunkId chunk_id, DiskIndex destination) const {
    return repair_targets_.contains({chunk_id, destination});
  }

  const PendingDeletions& GetPendingDeletions(DiskIndex disk_index) const {
    return pending_deletions_.GetPage(disk_index);
  }
  const DeletionLedger& GetDeletionLedger() const { return deletion_ledger_; }

  // Returns the disks with a pending deletion of `chunk_id`, which must exist. They may hold
  // replicas that were trimmed or that a listing found, and that the chunk table does not list.
  DiskList FindUnlistedReplicas(ChunkId chunk_id) const;

  // `observer` may be null. It is not part of a snapshot, and is lost when one is installed.
  void SetObserver(ClusterObserver* observer) { observer_ = observer; }

  // To load a snapshot, pass its records in order to an empty ClusterState and call
  // FinishLoading().
  std::unique_ptr<SnapshotReader> CreateSnapshotReader();
  absl::Status LoadSnapshotRecord(std::string_view bytes);
  absl::Status FinishLoading();

 private:
  absl::Status StartEpoch(const proto::StartEpoch& command);
  absl::Status RegisterServer(const proto::RegisterServer& command);
  absl::Status DeclareServerDead(const proto::DeclareServerDead& command);
  absl::Status MarkDiskReconciled(const proto::MarkDiskReconciled& command);
  absl::Status SetDraining(const proto::SetDraining& command);
  absl::Status SetMaintenance(const proto::SetMaintenance& command);
  absl::Status RemoveServer(const proto::RemoveServer& command);
  absl::Status AdvanceScrub(const proto::AdvanceScrub& command);

  absl::Status MarkReplicas(const proto::MarkReplicas& command);
  absl::Status StartRepair(const proto::StartRepair& command);
  absl::Status FinishRepair(const proto::FinishRepair& command);
  absl::Status TrimReplicas(const proto::TrimReplicas& command);
  absl::Status DeleteOrphans(const proto::DeleteOrphans& command);
  absl::Status CompleteDeletions(const proto::CompleteDeletions& command);

  absl::Status StartStripe(const proto::StartStripe& command);
  absl::Status CommitStripe(const proto::CommitStripe& command);
  absl::Status RemoveStripe(const proto::RemoveStripe& command);
  absl::Status ReduceCopies(const proto::ReduceCopies& command);
  absl::Status RestoreCopies(const proto::RestoreCopies& command);
  // These two change stripes_, and register or delete the staging replicas.
  void AddStripe(Stripe stripe);
  Stripe ExtractStripe(StripeId stripe_id);
  std::vector<std::pair<ChunkId, DiskIndex>> ListStagingReplicas(const Stripe& stripe) const;
  void HoldStripeForBackup(const Stripe& stripe);
  // Aborts, removes or retires the stripe, and makes its members collection candidates.
  void DropStripe(StripeId stripe_id);
  // `chunk_id` has no reference and no hold. Drops each of its stripes in which all data members
  // are now vacant. Returns false if the chunk was in no stripe.
  bool VacateStripeMember(ChunkId chunk_id);

  absl::StatusOr<DiskIndex> ResolveDisk(DiskId disk_id) const;
  absl::StatusOr<ServerIndex> ResolveServer(const std::string& name) const;

  // Returns the indexes of `disk_ids` if they are `copy_count` available, reconciled, non-draining
  // disks in distinct racks.
  std::optional<DiskList> ResolveSafeDisks(
      const google::protobuf::RepeatedField<uint64_t>& disk_ids,
      size_t copy_count = kReplicaCount) const;

  ChunkId CreateChunk(std::span<const DiskIndex> disks, TeamId owner);
  void CollectChunks();
  bool IsOpenChunkOfSession(SessionId session_id, ChunkId chunk_id) const;
  // Seals an open chunk, and aborts the stripe of a pending parity member.
  void SealChunk(ChunkId chunk_id);
  void SealChunksOnDisk(DiskIndex disk_index);
  void SetReplicaState(ChunkId chunk_id, DiskIndex disk_index, ReplicaState state);
  // Removes a listed replica from the chunk table, and schedules its deletion.
  void TrimReplica(ChunkId chunk_id, DiskIndex disk_index);
  void ScheduleDeletion(ChunkId chunk_id, DiskIndex disk_index, uint32_t length,
                        TeamId owner = kAdministratorTeamId);
  void ChargeLoadedDeletions();
  void ChargeDeletion(ChunkId chunk_id, DiskIndex disk_index, uint32_t length, TeamId owner);
  void PutPendingDeletion(ChunkId chunk_id, DiskIndex disk_index, PendingDeletion deletion);
  void ErasePendingDeletion(ChunkId chunk_id, DiskIndex disk_index);
  void CancelRestoredDeletions();
  void MarkRackChanges(const proto::RegisterServer& command);
  void UpdateServer(ServerIndex server_index, ServerRecord server);
  void UpdateDisk(DiskIndex disk_index, DiskRecord disk);
  void NotifyChunkChanged(ChunkId chunk_id);

  uint64_t history_id_ = 0;
  uint32_t epoch_ = 0;
  uint64_t restore_epoch_ = 0;
  int64_t epoch_start_unix_ms_ = 0;
  LogIndex epoch_start_log_index_ = 0;
  FeatureLevel feature_level_ = kFeatureLevel1;
  std::string freeze_reason_;
  // Zero unless the cluster was frozen at feature level 3.
  LogIndex freeze_log_index_ = 0;
  std::optional<int64_t> backup_before_freeze_unix_ms_;
  std::optional<LogIndex> backup_before_freeze_log_index_;
  ProposerHistory proposers_;
  proto::BackgroundPolicy background_policy_;
  proto::LoggedSettings logged_settings_;
  ServerTable servers_;
  ChunkTable chunks_;
  StripeTable stripes_;
  RetiredStripes retired_stripes_;
  absl::btree_map<ChunkId, SessionId> open_chunks_;
  absl::btree_set<ChunkId> unconfirmed_chunks_;
  absl::btree_map<LogIndex, proto::StartRepair> repair_tasks_;
  BackupHolds backup_holds_;
  BackupHolds member_holds_;
  std::vector<proto::RecordRestore> restores_;
  // One page for each disk.
  CopyOnWritePages<PendingDeletions> pending_deletions_;
  DeletionLedger deletion_ledger_;

  // Derived from open_chunks_ and repair_tasks_.
  absl::btree_map<SessionId, absl::btree_set<ChunkId>> session_chunks_;
  absl::btree_set<std::pair<ChunkId, DiskIndex>> repair_targets_;
  // Derived: the pending deletions whose chunk existed when they were scheduled or loaded.
  absl::btree_set<std::pair<ChunkId, DiskIndex>> unlisted_replicas_;

  // Valid during one command.
  LogIndex log_index_ = 0;
  int64_t time_unix_ms_ = 0;
  int64_t latest_time_unix_ms_ = 0;
  std::vector<ChunkId> collection_candidates_;

  ClusterObserver* observer_ = nullptr;
};

}  // namespace rackfs
