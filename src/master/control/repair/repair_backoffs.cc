#include "master/control/repair/repair_backoffs.h"

#include <algorithm>

namespace rackfs {
namespace {

constexpr Duration kMinBackoff = 100ms;
constexpr Duration kMaxBackoff = 30s;

// Another attempt reads all replicas again, and succeeds only if the fault was transient.
constexpr Duration kMaxUnreadableBackoff = 1h;

}  // namespace

RepairHistory RepairBackoffs::GetHistory(ChunkId chunk_id) const {
  const auto backoff = backoffs_.find(chunk_id);
  return backoff == backoffs_.end() ? RepairHistory() : backoff->second.history;
}

bool RepairBackoffs::IsWaiting(ChunkId chunk_id) const {
  const auto backoff = backoffs_.find(chunk_id);
  return backoff != backoffs_.end() && backoff->second.end_time > context_.GetTime();
}

TimePoint RepairBackoffs::GetNextEndTime() const {
  return backoff_timers_.empty() ? kNoDeadline : backoff_timers_.begin()->first;
}

std::optional<ChunkId> RepairBackoffs::PopEndedBackoff() {
  if (GetNextEndTime() > context_.GetTime()) return std::nullopt;
  return backoff_timers_.extract(backoff_timers_.begin()).value().second;
}

void RepairBackoffs::RecordFailure(ChunkId chunk_id, proto::ReplicaOutcome outcome,
                                   const RepairTask& task) {
  // The attempt itself adds a replica or a pending deletion to its destination.
  const bool has_new_source = ReviseBackoff(chunk_id, task.destination);
  Backoff& backoff = backoffs_[chunk_id];
  RepairHistory& history = backoff.history;
  const bool is_partial = outcome == proto::REPLICA_OUTCOME_PARTIAL;
  if (is_partial && task.request.allows_partial_copy) backoff.delays = {};
  const bool is_unreadable = is_partial || outcome == proto::REPLICA_OUTCOME_DAMAGED;
  history.failed_destination = is_unreadable ? std::nullopt : task.destination;
  history.failed_source.reset();
  if (!is_unreadable && !task.sources.empty()) history.failed_source = task.sources.front();
  history.expiry_count += !is_unreadable && task.has_expired ? 1 : 0;
  history.expects_slow_sources |= !is_unreadable && history.failure_count > 0;
  // The timeout itself has spaced the attempts.
  if (!is_unreadable && task.has_expired) backoff.delays = {};
  history.has_unreadable_block |= is_unreadable;
  history.allows_partial_copy = history.has_unreadable_block;
  history.full_holders = history.allows_partial_copy ? FindFullHolders(chunk_id) : DiskList();
  if (is_unreadable && !has_new_source) {
    history.has_failed_merge |= task.request.needs_all_sources;
    const bool was_partial_allowed =
        task.request.allows_partial_copy ||
        (task.request.allows_partial_update &&
         !context_.GetCatalog().GetDisk(*task.destination).is_full &&
         context_.GetChunks().FindReplica(chunk_id, *task.destination) == ReplicaState::kDamaged);
    if (was_partial_allowed) history.has_failed_partial_copy = !is_partial;
  }
  ++history.failure_count;
  const Duration delay =
      backoff.delays.AdvanceDelay(kMinBackoff, is_unreadable ? kMaxUnreadableBackoff : kMaxBackoff);
  backoff_timers_.erase({backoff.end_time, chunk_id});
  backoff.end_time = context_.GetTime() + delay;
  if (task.destination)
    backoff.failed_destinations[*task.destination] = GetRegistrationIndex(*task.destination);
  backoff.disks = ListChunkDisks(chunk_id, backoff);
  backoff_timers_.emplace(backoff.end_time, chunk_id);
}

bool RepairBackoffs::ReviseBackoff(ChunkId chunk_id, std::optional<DiskIndex> ignored_disk) {
  const auto entry = backoffs_.find(chunk_id);
  if (entry == backoffs_.end()) return false;
  Backoff& backoff = entry->second;
  ChunkDisks disks = ListChunkDisks(chunk_id, backoff);
  if (ignored_disk) {
    disks.EraseDisk(*ignored_disk);
    backoff.disks.EraseDisk(*ignored_disk);
  }
  if (disks == backoff.disks) return false;
  const bool has_new_source = std::ranges::any_of(disks.readable_disks, [&](const auto& disk) {
    return std::ranges::count(backoff.disks.readable_disks, disk) == 0;
  });
  backoff_timers_.erase({backoff.end_time, chunk_id});
  backoff = {.history = has_new_source ? backoff.history.GetPersistentFields() : backoff.history,
             .end_time = TimePoint::min(),
             .disks = std::move(disks),
             .failed_destinations = std::move(backoff.failed_destinations)};
  return has_new_source;
}

void RepairBackoffs::ResetBackoff(ChunkId chunk_id) {
  Backoff& backoff = backoffs_.at(chunk_id);
  backoff_timers_.erase({backoff.end_time, chunk_id});
  backoff = {.history = backoff.history.GetPersistentFields(),
             .end_time = TimePoint::min(),
             .failed_destinations = std::move(backoff.failed_destinations)};
}

void RepairBackoffs::ForgetBackoff(ChunkId chunk_id) {
  if (const auto backoff = backoffs_.extract(chunk_id)) {
    backoff_timers_.erase({backoff.mapped().end_time, chunk_id});
  }
}

DiskList RepairBackoffs::FindFullHolders(ChunkId chunk_id) const {
  const DiskCatalog& catalog = context_.GetCatalog();
  std::vector<RackIndex> other_racks = catalog.GetWritableRacks();
  DiskList disks;
  for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
    const DiskView& view = catalog.GetDisk(replica.disk_index);
    if (replica.state == ReplicaState::kMissing || !view.IsMember()) continue;
    std::erase(other_racks, view.rack);
    if (view.is_full) disks.push_back(DiskIndex{replica.disk_index});
  }
  return other_racks.empty() ? DiskList() : disks;
}

LogIndex RepairBackoffs::GetRegistrationIndex(DiskIndex disk) const {
  return context_.GetServers().GetServerOfDisk(disk).registration_log_index;
}

RepairBackoffs::ChunkDisks RepairBackoffs::ListChunkDisks(ChunkId chunk_id,
                                                          const Backoff& backoff) const {
  ChunkDisks disks;
  const auto add_if_readable = [&](DiskIndex disk) {
    if (!assessed_disks_[disk].IsReadable()) return;
    disks.readable_disks.emplace_back(disk, GetRegistrationIndex(disk));
  };
  for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
    const DiskIndex disk = replica.disk_index;
    add_if_readable(disk);
    if (assessed_disks_[disk].IsMember()) disks.member_disks.push_back(disk);
  }
  for (const DiskIndex disk : context_.GetState().FindUnlistedReplicas(chunk_id)) {
    const auto failure = backoff.failed_destinations.find(disk);
    if (failure == backoff.failed_destinations.end() ||
        failure->second != GetRegistrationIndex(disk)) {
      add_if_readable(disk);
    }
  }
  return disks;
}

void RepairBackoffs::ChunkDisks::EraseDisk(DiskIndex disk) {
  std::erase_if(readable_disks, [&](const auto& entry) { return entry.first == disk; });
  member_disks.erase(std::ranges::remove(member_disks, disk).begin(), member_disks.end());
}

}  // namespace rackfs
