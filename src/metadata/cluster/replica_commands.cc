// The commands of ClusterState that add, mark and delete replicas.
#include <algorithm>

#include "common/chunk_generation.h"
#include "common/status.h"
#include "metadata/cluster/cluster_state.h"

namespace rackfs {

absl::Status ClusterState::MarkReplicas(const proto::MarkReplicas& command) {
  ASSIGN_OR_RETURN(const DiskIndex disk_index, ResolveDisk(command.disk_id()));
  bool was_good = false;
  const auto mark_replica = [&](ChunkId chunk_id, ReplicaState state) {
    const std::optional<ReplicaState> old_state = chunks_.FindReplica(chunk_id, disk_index);
    if (!old_state) return;
    was_good |= old_state == ReplicaState::kGood;
    SealChunk(chunk_id);
    SetReplicaState(chunk_id, disk_index, state);
  };
  for (const ChunkId id : command.damaged_chunk_ids()) mark_replica(id, ReplicaState::kDamaged);
  for (const ChunkId id : command.missing_chunk_ids()) mark_replica(id, ReplicaState::kMissing);
  if (was_good && HasFeatureLevel(kFeatureLevel3)) {
    DiskRecord disk = servers_.GetDisk(disk_index);
    disk.scrub.bad_replica_unix_ms = time_unix_ms_;
    servers_.PutDisk(disk_index, std::move(disk));
  }
  return absl::OkStatus();
}

absl::Status ClusterState::StartRepair(const proto::StartRepair& command) {
  RETURN_IF_ERROR(CheckNotFrozen());
  ASSIGN_OR_RETURN(const DiskIndex destination, ResolveDisk(command.disk_id()));
  if (!servers_.IsDiskAvailable(destination)) {
    return absl::UnavailableError(
        absl::StrFormat("repair destination is unavailable: disk_id=%016x", command.disk_id()));
  }
  proto::StartRepair task = command;
  task.clear_chunk_ids();
  for (const ChunkId chunk_id : command.chunk_ids()) {
    const ChunkRecord* record = chunks_.FindChunk(chunk_id);
    if (record == nullptr || !record->is_sealed) continue;
    if (!repair_targets_.emplace(chunk_id, destination).second) continue;
    task.add_chunk_ids(chunk_id);
    // A deletion that is already under way cannot remove the new replica, whose placement index is
    // higher.
    if (GetPendingDeletions(destination).contains(chunk_id)) {
      ErasePendingDeletion(chunk_id, destination);
    }
  }
  repair_tasks_[log_index_] = std::move(task);
  return absl::OkStatus();
}

absl::Status ClusterState::FinishRepair(const proto::FinishRepair& command) {
  const auto entry = repair_tasks_.find(command.task_id());
  if (entry == repair_tasks_.end()) return absl::OkStatus();
  const proto::StartRepair& task = entry->second;
  ASSIGN_OR_RETURN(const DiskIndex destination, ResolveDisk(task.disk_id()));

  // A restart of the destination may have rolled its disk back to before the copy, and the
  // reconciliation that followed did not look for it.
  const bool has_restarted =
      servers_.GetServerOfDisk(destination).registration_log_index > command.task_id();
  absl::btree_map<ChunkId, ReplicaState> new_states;
  for (const ChunkId id : command.partial_chunk_ids()) new_states[id] = ReplicaState::kDamaged;
  for (const ChunkId id : command.repaired_chunk_ids()) new_states[id] = ReplicaState::kGood;
  for (const ChunkId chunk_id : task.chunk_ids()) {
    repair_targets_.erase({chunk_id, destination});
    if (!has_restarted && new_states.contains(chunk_id) && chunks_.FindChunk(chunk_id) != nullptr) {
      SetReplicaState(chunk_id, destination, new_states[chunk_id]);
      continue;
    }
    if (!chunks_.FindReplica(chunk_id, destination)) ScheduleDeletion(chunk_id, destination, 0);
    NotifyChunkChanged(chunk_id);
  }
  repair_tasks_.erase(entry);
  return absl::OkStatus();
}

absl::Status ClusterState::TrimReplicas(const proto::TrimReplicas& command) {
  RETURN_IF_ERROR(CheckNotFrozen());
  for (const proto::TrimReplicas::Item& item : command.items()) {
    const ChunkId chunk_id = item.chunk_id();
    const std::optional<DiskIndex> disk_index = servers_.FindDisk(item.disk_id());
    if (!disk_index || !chunks_.FindReplica(chunk_id, *disk_index)) continue;
    const auto verified_disks =
        ResolveSafeDisks(item.verified_disk_ids(), chunks_.FindChunk(chunk_id)->GetCopyCount());
    if (!verified_disks || IsRepairRunning(chunk_id, *disk_index)) continue;
    const bool is_redundant = std::ranges::all_of(*verified_disks, [&](DiskIndex verified_disk) {
      return verified_disk != *disk_index &&
             chunks_.FindReplica(chunk_id, verified_disk) == ReplicaState::kGood;
    });
    if (is_redundant) TrimReplica(chunk_id, *disk_index);
  }
  return absl::OkStatus();
}

void ClusterState::TrimReplica(ChunkId chunk_id, DiskIndex disk_index) {
  ReplicaList replicas = chunks_.GetReplicas(chunk_id);
  const auto* replica = std::ranges::find_if(
      replicas, [&](const Replica& candidate) { return candidate.disk_index == disk_index; });
  const bool is_stored = replica->state != ReplicaState::kMissing;
  replicas.erase(replica);
  chunks_.SetReplicas(chunk_id, replicas);
  ScheduleDeletion(chunk_id, disk_index, is_stored ? chunks_.FindChunk(chunk_id)->length : 0);
  NotifyChunkChanged(chunk_id);
}

absl::Status ClusterState::DeleteOrphans(const proto::DeleteOrphans& command) {
  RETURN_IF_ERROR(CheckNotFrozen());
  ASSIGN_OR_RETURN(const DiskIndex disk_index, ResolveDisk(command.disk_id()));
  for (const ChunkId chunk_id : command.chunk_ids()) {
    if (chunks_.FindReplica(chunk_id, disk_index) || IsRepairRunning(chunk_id, disk_index) ||
        GetPendingDeletions(disk_index).contains(chunk_id)) {
      continue;
    }
    if (chunks_.WasIssued(chunk_id, epoch_)) {
      ScheduleDeletion(chunk_id, disk_index, 0);
      if (chunks_.FindChunk(chunk_id) != nullptr) NotifyChunkChanged(chunk_id);
    } else if (chunks_.FindChunk(chunk_id) != nullptr) {
      SetReplicaState(chunk_id, disk_index, ReplicaState::kDamaged);
    } else if (HasFeatureLevel(kFeatureLevel5) && GetChunkEpoch(chunk_id) < epoch_) {
      ScheduleDeletion(chunk_id, disk_index, 0);
    }
  }
  return absl::OkStatus();
}

absl::Status ClusterState::CompleteDeletions(const proto::CompleteDeletions& command) {
  ASSIGN_OR_RETURN(const DiskIndex disk_index, ResolveDisk(command.disk_id()));
  for (const ChunkId chunk_id : command.chunk_ids()) {
    const PendingDeletions& deletions = GetPendingDeletions(disk_index);
    const auto deletion = deletions.find(chunk_id);
    if (deletion != deletions.end() && deletion->second.log_index <= command.through_log_index()) {
      ErasePendingDeletion(chunk_id, disk_index);
    }
  }
  return absl::OkStatus();
}

void ClusterState::SetReplicaState(ChunkId chunk_id, DiskIndex disk_index, ReplicaState state) {
  ReplicaList replicas = chunks_.GetReplicas(chunk_id);
  auto* replica = std::ranges::find_if(
      replicas, [&](const Replica& candidate) { return candidate.disk_index == disk_index; });
  if (replica == replicas.end()) replica = &replicas.emplace_back();
  *replica = {.disk_index = disk_index, .state = state};
  chunks_.SetReplicas(chunk_id, replicas);
  NotifyChunkChanged(chunk_id);
}

void ClusterState::ScheduleDeletion(ChunkId chunk_id, DiskIndex disk_index, uint32_t length,
                                    TeamId owner) {
  PutPendingDeletion(
      chunk_id, disk_index,
      {log_index_, length, HasFeatureLevel(kFeatureLevel3) ? owner : kAdministratorTeamId});
  ChargeDeletion(chunk_id, disk_index, length, owner);
  if (observer_ != nullptr) observer_->OnDeletionScheduled(disk_index);
}

void ClusterState::ChargeDeletion(ChunkId chunk_id, DiskIndex disk_index, uint32_t length,
                                  TeamId owner) {
  // The administrator has no quota.
  if (owner != kAdministratorTeamId && length > 0 && servers_.IsDiskAvailable(disk_index)) {
    deletion_ledger_.AddChunk(chunk_id, owner, length);
  }
}

void ClusterState::PutPendingDeletion(ChunkId chunk_id, DiskIndex disk_index,
                                      PendingDeletion deletion) {
  pending_deletions_.GetMutablePage(disk_index)[chunk_id] = deletion;
  if (chunks_.FindChunk(chunk_id) != nullptr) unlisted_replicas_.emplace(chunk_id, disk_index);
}

void ClusterState::ErasePendingDeletion(ChunkId chunk_id, DiskIndex disk_index) {
  pending_deletions_.GetMutablePage(disk_index).erase(chunk_id);
  unlisted_replicas_.erase({chunk_id, disk_index});
  deletion_ledger_.RemoveChunk(chunk_id);
}

// The lost history may have published the uploads that the freeze has released, or moved a replica
// of an existing chunk. Other deletions stay, and wait for a new backup like those of a later
// purge. No team is charged for them, because the lost history may have completed them.
void ClusterState::CancelRestoredDeletions() {
  const auto restored_deletions = std::exchange(
      pending_deletions_, CopyOnWritePages<PendingDeletions>(servers_.GetDiskCount()));
  unlisted_replicas_.clear();
  deletion_ledger_ = {};
  for (DiskIndex index = 0; index < servers_.GetDiskCount(); ++index) {
    for (const auto& [chunk_id, deletion] : restored_deletions.GetPage(index)) {
      if (deletion.log_index < freeze_log_index_ && chunks_.FindChunk(chunk_id) == nullptr) {
        PutPendingDeletion(chunk_id, index, {deletion.log_index, deletion.length});
      }
    }
  }
}

DiskList ClusterState::FindUnlistedReplicas(ChunkId chunk_id) const {
  DiskList disks;
  for (auto entry = unlisted_replicas_.lower_bound({chunk_id, 0});
       entry != unlisted_replicas_.end() && entry->first == chunk_id; ++entry) {
    disks.push_back(entry->second);
  }
  return disks;
}

}  // namespace rackfs
