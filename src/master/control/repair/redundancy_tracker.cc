#include "master/control/repair/redundancy_tracker.h"

#include <algorithm>
#include <ranges>

#include "protocol/cluster_status.h"

namespace rackfs {
namespace {

constexpr size_t kChunksPerStep = 128;
constexpr size_t kStepsPerSlice = 8;

// After a mass restart every disk is briefly suspect, and walking them all would only be undone.
constexpr Duration kDeferredWalkPause = 5ms;

// About 150 MB. Beyond it only last replicas are queued, and the rest is found again by a walk.
constexpr size_t kMaxQueuedChunkCount = 4'000'000;

// The replicas of a disk with more bad ones are spread over its substitutes, which is faster than
// writing them all to that disk.
constexpr size_t kMaxInPlaceBacklog = 256;

// Of the size of a replica file to the length of its chunk.
constexpr uint32_t kMostlyPaddingRatio = 4;

constexpr Duration kMinBackoff = 100ms;
constexpr Duration kMaxBackoff = 30s;

// Another attempt reads all replicas again, and succeeds only if the fault was transient.
constexpr Duration kMaxUnreadableBackoff = 1h;

// Returns an upper estimate of the share of a file's bytes that its copy sends over a link.
uint32_t EstimateLinkPercent(uint32_t chunk_length, uint32_t file_bytes) {
  // For retransmissions, which a job charges to its rate as if they were bytes of the file.
  constexpr uint64_t kDataPercent = 112;
  // A fetch covers 16 KiB of the file or more, however little data that is.
  constexpr uint64_t kFetchOverheadPercent = 4;
  return static_cast<uint32_t>(std::min<uint64_t>(
      kDataPercent * chunk_length / file_bytes + 1 + kFetchOverheadPercent, 100));
}

}  // namespace

RedundancyTracker::RedundancyTracker(LeaderContext& context, RepairQueue& queue,
                                     Callbacks callbacks)
    : context_(context),
      queue_(queue),
      callbacks_(std::move(callbacks)),
      change_(context.runtime) {}

void RedundancyTracker::Start() {
  for (DiskIndex disk = 0; disk < assessed_disks_.size(); ++disk) {
    if (context_.GetChunks().GetInventory(disk).bad_slots.empty() &&
        !context_.GetServers().GetDisk(disk).has_changed_rack) {
      continue;
    }
    unassessed_disks_.insert(disk);
    ScheduleWalk(disk);
  }
  context_.Spawn(AssessContinuously());
}

Task<> RedundancyTracker::AssessContinuously() {
  if (context_.IsActive()) co_await LoadSurplusChunks();
  for (size_t step_count = 0; context_.IsActive();) {
    AssessChunks();
    if (!changed_chunk_ids_.empty() || walk_ || !waiting_walks_.empty()) {
      if (++step_count % kStepsPerSlice != 0) {
        co_await context_.EndStep();
        continue;
      }
      Task<bool> pause = HasUrgentWork() ? context_.EndSlice() : context_.Sleep(kDeferredWalkPause);
      co_await pause;
      continue;
    }
    const TimePoint timer = backoff_timers_.empty() ? kNoDeadline : backoff_timers_.begin()->first;
    co_await change_.Wait(std::min(timer, context_.GetTime() + LeaderContext::kMaxWaitTime));
  }
}

bool RedundancyTracker::HasUrgentWork() const {
  return !changed_chunk_ids_.empty() || (walk_ && !walk_->is_deferred) ||
         (!waiting_walks_.empty() && !waiting_walks_.begin()->first);
}

void RedundancyTracker::RecordChunkChange(ChunkId chunk_id) {
  changed_chunk_ids_.push_back(chunk_id);
  change_.NotifyOne();
}

void RedundancyTracker::ExamineDisk(DiskIndex disk) {
  const DiskCatalog& catalog = context_.GetCatalog();
  if (disk >= assessed_disks_.size()) assessed_disks_.resize(disk + 1);
  const DiskInventory& inventory = context_.GetChunks().GetInventory(disk);
  DiskView& assessed_view = assessed_disks_[disk];
  if (!context_.GetServers().GetDisk(disk).has_changed_rack) {
    assessed_view.rack = catalog.GetDisk(disk).rack;
  }
  if (inventory.slots.empty() && context_.GetState().GetPendingDeletions(disk).empty()) {
    assessed_view = catalog.GetDisk(disk);
  }
  // A restart can bring the file of a lost chunk, and can end before a walk would start.
  const LogIndex registration_index =
      context_.GetServers().GetServerOfDisk(disk).registration_log_index;
  registration_indexes_.resize(assessed_disks_.size());
  const bool may_end_backoff =
      std::exchange(registration_indexes_[disk], registration_index) != registration_index &&
      !backoffs_.empty() &&
      !(inventory.bad_slots.empty() && context_.GetState().GetPendingDeletions(disk).empty());
  if (may_end_backoff) unassessed_disks_.insert(disk);
  if (may_end_backoff || !assessed_view.HasSameState(catalog.GetDisk(disk))) ScheduleWalk(disk);
}

void RedundancyTracker::BeginTask(ChunkId chunk_id) {
  busy_chunk_ids_.insert(chunk_id);
  queue_.RemoveChunk(chunk_id);
}

void RedundancyTracker::EndTask(ChunkId chunk_id, std::optional<proto::ReplicaOutcome> outcome,
                                const RepairTask& task) {
  busy_chunk_ids_.erase(busy_chunk_ids_.find(chunk_id));
  RecordChunkChange(chunk_id);
  if (!outcome) return;
  if (outcome == proto::REPLICA_OUTCOME_OK && !task.destination) {
    verification_requests_.erase(chunk_id);
    callbacks_.on_chunk_verified(chunk_id);
  }
  if (outcome == proto::REPLICA_OUTCOME_OK || context_.GetChunks().FindChunk(chunk_id) == nullptr) {
    ForgetBackoff(chunk_id);
    return;
  }
  moves_.erase(chunk_id);
  RecordFailure(chunk_id, *outcome, task);
}

void RedundancyTracker::RecordFailure(ChunkId chunk_id, proto::ReplicaOutcome outcome,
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
  history.allows_partial_copy =
      history.has_unreadable_block && context_.GetState().HasFeatureLevel(kFeatureLevel2);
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
  backoff.disks = ListChunkDisks(chunk_id);
  backoff_timers_.emplace(backoff.end_time, chunk_id);
}

DiskList RedundancyTracker::FindFullHolders(ChunkId chunk_id) const {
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

uint32_t RedundancyTracker::GetCopyBytes(ChunkId chunk_id) const {
  const ChunkRecord* record = context_.GetChunks().FindChunk(chunk_id);
  if (record == nullptr) return 0;
  const auto backoff = backoffs_.find(chunk_id);
  return std::max<uint32_t>(record->length,
                            backoff == backoffs_.end() ? 0 : backoff->second.history.file_bytes);
}

void RedundancyTracker::RecordFileBytes(ChunkId chunk_id, uint64_t file_bytes) {
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr) return;
  backoffs_[chunk_id].history.file_bytes =
      static_cast<uint32_t>(std::clamp<uint64_t>(file_bytes, GetCopyBytes(chunk_id), UINT32_MAX));
}

void RedundancyTracker::RequestMove(ChunkId chunk_id, ReplicaMove move) {
  moves_[chunk_id] = move;
  RecordChunkChange(chunk_id);
}

void RedundancyTracker::RequestVerification(ChunkId chunk_id) {
  if (verification_requests_.insert(chunk_id).second) RecordChunkChange(chunk_id);
}

std::optional<RepairPriority> RedundancyTracker::FindPriority(ChunkId chunk_id) const {
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr) return std::nullopt;
  const std::optional<RepairRequest> request = ComputeAssessment(chunk_id).request;
  return request ? std::optional(request->priority) : std::nullopt;
}

bool RedundancyTracker::IsChunkOrdinary(ChunkId chunk_id) const {
  const ReplicaList replicas = context_.GetChunks().GetReplicas(chunk_id);
  return !moves_.contains(chunk_id) && !busy_chunk_ids_.contains(chunk_id) &&
         IsFullyReplicated(replicas, assessed_disks_);
}

void RedundancyTracker::FillCounts(proto::ClusterStatus::Chunks& counts) const {
  const auto get_count = [&](Redundancy redundancy) {
    return redundancy_counts_[static_cast<size_t>(redundancy)];
  };
  counts.set_surplus(get_count(Redundancy::kSurplus));
  counts.set_single_replica(get_count(Redundancy::kOneRack));
  counts.set_lost(get_count(Redundancy::kLost));
  counts.set_unavailable(get_count(Redundancy::kNoLiveRack) + counts.lost());
  counts.set_lost_for_backup(std::ranges::count_if(
      unreferenced_lost_chunk_ids_,
      [&](ChunkId chunk_id) { return context_.GetState().GetBackupHolds().IsHeld(chunk_id); }));

  // The lost history of a frozen cluster may have deleted any replica.
  const uint64_t unchecked_count = context_.GetState().GetFreezeReason().empty()
                                       ? get_count(Redundancy::kReconciling)
                                       : context_.GetChunks().GetChunkCount();
  uint64_t count = get_count(Redundancy::kTwoRacks) + counts.single_replica() +
                   counts.unavailable() + unchecked_count;
  counts.set_under_replicated(count);
  counts.set_max_missing_racks(
      unchecked_count > 0 ? kReplicaCount : ComputeMaxMissingRacks(CountKnownMissingRacks(counts)));
  for (const auto& [is_deferred, disk] : waiting_walks_) count += CountPossiblyDegradedChunks(disk);
  if (walk_) count += CountPossiblyDegradedChunks(walk_->disk);
  counts.set_under_replicated(std::min(count, context_.GetChunks().GetChunkCount()));
}

Task<> RedundancyTracker::LoadSurplusChunks() {
  size_t loaded_count = 0;
  for (size_t page = 0; page < context_.GetChunks().GetExtraReplicas().GetPageCount(); ++page) {
    for (const auto& [slot, replicas] : context_.GetChunks().GetExtraReplicas().GetPage(page)) {
      changed_chunk_ids_.push_back(context_.GetChunks().GetChunkId(slot));
      ++loaded_count;
    }
    if (loaded_count < kStepsPerSlice * kChunksPerStep) continue;
    loaded_count = 0;
    if (!co_await context_.EndSlice()) break;
  }
}

void RedundancyTracker::AssessChunks() {
  size_t count = 0;
  for (; count < kChunksPerStep && !backoff_timers_.empty() &&
         backoff_timers_.begin()->first <= context_.GetTime();
       ++count) {
    RefreshChunk(backoff_timers_.extract(backoff_timers_.begin()).value().second);
  }
  for (; count < kChunksPerStep && !changed_chunk_ids_.empty(); ++count) {
    callbacks_.on_chunk_changed(changed_chunk_ids_.front());
    RefreshChunk(changed_chunk_ids_.front());
    changed_chunk_ids_.pop_front();
  }
  if (waiting_walks_.empty() && !overflowed_disks_.empty() &&
      queue_.GetChunkCount() < kMaxQueuedChunkCount / 2) {
    const DiskIndex disk = overflowed_disks_.extract(overflowed_disks_.begin()).value();
    unassessed_disks_.insert(disk);
    ScheduleWalk(disk);
  }
  while (count < kChunksPerStep && (walk_ || !waiting_walks_.empty())) {
    if (!walk_) StartNextWalk();
    count += 1 + (walk_ ? ContinueWalk(kChunksPerStep - count) : 0);
  }
}

void RedundancyTracker::ScheduleWalk(DiskIndex disk) {
  // A change between healthy and suspect affects the counts but hardly the queue.
  const DiskView& view = context_.GetCatalog().GetDisk(disk);
  const bool is_deferred =
      std::max(view.condition, assessed_disks_[disk].condition) <= DiskCondition::kSuspect &&
      !view.is_draining && !unassessed_disks_.contains(disk);
  waiting_walks_.erase({!is_deferred, disk});
  waiting_walks_.emplace(is_deferred, disk);
  change_.NotifyOne();
}

void RedundancyTracker::StartNextWalk() {
  const auto [is_deferred, disk] = waiting_walks_.extract(waiting_walks_.begin()).value();
  const DiskView& view = context_.GetCatalog().GetDisk(disk);
  const bool may_lower_redundancy = MayLowerRedundancy(disk);
  if (unassessed_disks_.erase(disk) == 0 && assessed_disks_[disk].HasSameState(view)) return;
  walk_ = {.disk = disk, .is_deferred = is_deferred, .may_lower_redundancy = may_lower_redundancy};
  assessed_disks_[disk] = view;
}

size_t RedundancyTracker::ContinueWalk(size_t max_count) {
  if (walk_->next_deletion) return ContinueDeletionWalk(max_count);
  const absl::btree_set<ChunkSlot>& slots = context_.GetChunks().GetInventory(walk_->disk).slots;
  size_t count = 0;
  const auto first_slot = slots.lower_bound(walk_->next_slot);
  auto slot = first_slot;
  for (; slot != slots.end() && count < max_count; ++slot, ++count) {
    context_.GetChunks().PrefetchRecord(*slot);
  }
  for (const ChunkSlot visited_slot : std::ranges::subrange(first_slot, slot)) {
    RefreshChunk(context_.GetChunks().GetChunkId(visited_slot));
  }
  if (slot == slots.end()) {
    walk_->next_deletion = 0;
  } else {
    walk_->next_slot = *slot;
  }
  return count;
}

size_t RedundancyTracker::ContinueDeletionWalk(size_t max_count) {
  const PendingDeletions& deletions = context_.GetState().GetPendingDeletions(walk_->disk);
  size_t count = 0;
  auto deletion = deletions.lower_bound(*walk_->next_deletion);
  for (; deletion != deletions.end() && count < max_count; ++deletion, ++count) {
    if (context_.GetChunks().FindChunk(deletion->first) != nullptr) RefreshChunk(deletion->first);
  }
  if (deletion == deletions.end()) {
    walk_.reset();
  } else {
    walk_->next_deletion = deletion->first;
  }
  return count;
}

void RedundancyTracker::RefreshChunk(ChunkId chunk_id) {
  const ChunkTable& chunks = context_.GetChunks();
  const ChunkRecord* record = chunks.FindChunk(chunk_id);
  unreferenced_lost_chunk_ids_.erase(chunk_id);
  if (record == nullptr || record->length == 0) {
    UpdateQueue(chunk_id, 0, std::nullopt);
    SetRedundancy(GetChunkSlot(chunk_id), Redundancy::kFull);
    const ChunkId successor_id = chunks.GetChunkId(GetChunkSlot(chunk_id));
    if (successor_id != chunk_id) RefreshChunk(successor_id);
    return;
  }

  if (!busy_chunk_ids_.contains(chunk_id)) ReviseBackoff(chunk_id, std::nullopt);
  const auto backoff = backoffs_.find(chunk_id);
  ChunkAssessment assessment = ComputeAssessment(chunk_id);
  // Such a chunk is only held for an older state of the masters, and no file has lost data.
  if (assessment.redundancy == Redundancy::kLost && record->is_sealed &&
      record->referenced_bytes == 0) {
    assessment.redundancy = Redundancy::kFull;
    unreferenced_lost_chunk_ids_.insert(chunk_id);
  }
  SetRedundancy(GetChunkSlot(chunk_id), assessment.redundancy);
  if (!record->is_sealed) assessment.request.reset();
  if (assessment.request && IsSlowInPlace(*assessment.request)) {
    assessment.request->preferred_destination.reset();
  }
  const bool is_waiting =
      backoff != backoffs_.end() && backoff->second.end_time > context_.GetTime();
  if (!assessment.request || !is_waiting) UpdateQueue(chunk_id, record->length, assessment.request);
}

ChunkAssessment RedundancyTracker::ComputeAssessment(ChunkId chunk_id) const {
  const ReplicaList replicas = context_.GetChunks().GetReplicas(chunk_id);
  const auto backoff = backoffs_.find(chunk_id);
  const RepairHistory history =
      backoff == backoffs_.end() ? RepairHistory() : backoff->second.history;
  const auto move = moves_.find(chunk_id);
  ChunkAssessment assessment =
      AssessChunk(replicas, assessed_disks_, history,
                  move == moves_.end() ? std::nullopt : std::optional(move->second),
                  context_.GetState().FindUnlistedReplicas(chunk_id));
  if (!assessment.request && verification_requests_.contains(chunk_id)) {
    assessment.request = PlanVerification(replicas, assessed_disks_, history);
  }
  if (assessment.request && history.file_bytes > 0) {
    const uint32_t length = context_.GetChunks().FindChunk(chunk_id)->length;
    assessment.request->is_mostly_padding = history.file_bytes / kMostlyPaddingRatio >= length;
    assessment.request->link_percent = EstimateLinkPercent(length, history.file_bytes);
  }
  return assessment;
}

bool RedundancyTracker::IsSlowInPlace(const RepairRequest& request) const {
  return request.preferred_destination && !request.needs_all_sources &&
         context_.GetChunks().GetInventory(*request.preferred_destination).bad_slots.size() >
             kMaxInPlaceBacklog;
}

void RedundancyTracker::UpdateQueue(ChunkId chunk_id, uint32_t length,
                                    const std::optional<RepairRequest>& request) {
  if (busy_chunk_ids_.contains(chunk_id)) return;
  if (!request) {
    queue_.RemoveChunk(chunk_id);
    const auto backoff = backoffs_.find(chunk_id);
    if (backoff != backoffs_.end() && length > 0 &&
        !IsFullyReplicated(context_.GetChunks().GetReplicas(chunk_id), assessed_disks_)) {
      backoff_timers_.erase({backoff->second.end_time, chunk_id});
      backoff->second = {.history = backoff->second.history.GetPersistentFields(),
                         .end_time = TimePoint::min()};
    } else {
      ForgetBackoff(chunk_id);
    }
    moves_.erase(chunk_id);
    verification_requests_.erase(chunk_id);
  } else if (queue_.GetChunkCount() < kMaxQueuedChunkCount ||
             request->priority == RepairPriority::kLastReplica) {
    queue_.PutChunk(chunk_id, GetCopyBytes(chunk_id), *request);
    callbacks_.on_chunk_queued();
  } else {
    queue_.RemoveChunk(chunk_id);
    overflowed_disks_.insert(walk_ && context_.GetChunks().FindReplica(chunk_id, walk_->disk)
                                 ? walk_->disk
                                 : request->sources.front());
  }
}

void RedundancyTracker::SetRedundancy(ChunkSlot slot, Redundancy redundancy) {
  const size_t page_index = slot / kSlotsPerPage;
  if (page_index >= redundancy_pages_.size()) redundancy_pages_.resize(page_index + 1);
  auto& page = redundancy_pages_[page_index];
  if (page == nullptr && redundancy == Redundancy::kFull) return;
  if (page == nullptr) page = std::make_unique<std::array<Redundancy, kSlotsPerPage>>();
  // The count of kFull is not used.
  --redundancy_counts_[static_cast<size_t>(
      std::exchange((*page)[slot % kSlotsPerPage], redundancy))];
  ++redundancy_counts_[static_cast<size_t>(redundancy)];
}

bool RedundancyTracker::ReviseBackoff(ChunkId chunk_id, std::optional<DiskIndex> ignored_disk) {
  const auto entry = backoffs_.find(chunk_id);
  if (entry == backoffs_.end()) return false;
  Backoff& backoff = entry->second;
  ChunkDisks disks = ListChunkDisks(chunk_id);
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
             .disks = std::move(disks)};
  return has_new_source;
}

void RedundancyTracker::ForgetBackoff(ChunkId chunk_id) {
  if (const auto backoff = backoffs_.extract(chunk_id)) {
    backoff_timers_.erase({backoff.mapped().end_time, chunk_id});
  }
}

RedundancyTracker::ChunkDisks RedundancyTracker::ListChunkDisks(ChunkId chunk_id) const {
  ChunkDisks disks;
  const auto add_if_readable = [&](DiskIndex disk) {
    if (!assessed_disks_[disk].IsReadable()) return;
    disks.readable_disks.emplace_back(
        disk, context_.GetServers().GetServerOfDisk(disk).registration_log_index);
  };
  for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
    const DiskIndex disk = replica.disk_index;
    add_if_readable(disk);
    if (assessed_disks_[disk].IsMember()) disks.member_disks.push_back(disk);
  }
  for (const DiskIndex disk : context_.GetState().FindUnlistedReplicas(chunk_id)) {
    add_if_readable(disk);
  }
  return disks;
}

void RedundancyTracker::ChunkDisks::EraseDisk(DiskIndex disk) {
  std::erase_if(readable_disks, [&](const auto& entry) { return entry.first == disk; });
  member_disks.erase(std::ranges::remove(member_disks, disk).begin(), member_disks.end());
}

bool RedundancyTracker::MayLowerRedundancy(DiskIndex disk) const {
  return assessed_disks_[disk].condition == DiskCondition::kHealthy &&
         CountPossiblyDegradedChunks(disk) > 0;
}

uint32_t RedundancyTracker::ComputeMaxMissingRacks(size_t known_count) const {
  absl::btree_set<RackIndex> unassessed_racks;
  if (walk_ && walk_->may_lower_redundancy) {
    unassessed_racks.insert(assessed_disks_[walk_->disk].rack);
  }
  for (const auto& [is_deferred, disk] : waiting_walks_) {
    if (MayLowerRedundancy(disk)) unassessed_racks.insert(assessed_disks_[disk].rack);
  }
  if (unassessed_racks.empty()) return known_count;

  // A rack that is assessed in part must not count twice.
  absl::btree_set<RackIndex> faulty_racks;
  for (DiskIndex disk = 0; disk < assessed_disks_.size() && faulty_racks.size() < kReplicaCount;
       ++disk) {
    if (CountPossiblyDegradedChunks(disk) > 0) faulty_racks.insert(assessed_disks_[disk].rack);
  }
  return std::clamp(faulty_racks.size(), known_count, known_count + unassessed_racks.size());
}

uint64_t RedundancyTracker::CountPossiblyDegradedChunks(DiskIndex disk) const {
  const DiskInventory& inventory = context_.GetChunks().GetInventory(disk);
  const bool is_healthy = context_.GetCatalog().GetDisk(disk).condition == DiskCondition::kHealthy;
  return is_healthy && !context_.GetServers().GetDisk(disk).has_changed_rack
             ? inventory.bad_slots.size()
             : inventory.slots.size();
}

}  // namespace rackfs
