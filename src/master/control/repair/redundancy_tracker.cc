#include "master/control/repair/redundancy_tracker.h"

#include <algorithm>
#include <ranges>
#include <utility>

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

// The destinations of waiting single copies are revised this often, which takes a walk.
constexpr Duration kPlacementInterval = 10s;
constexpr Duration kPlacementIntervalPerChunk = 100us;

// Of the size of a replica file to the length of its chunk.
constexpr uint32_t kMostlyPaddingRatio = 4;

// Bounds the work of one status request.
constexpr size_t kMaxExaminedRetiredCount = 256;

// Returns an upper estimate of the share of a file's bytes that its copy sends over a link.
uint32_t EstimateLinkPercent(uint32_t chunk_length, uint32_t file_bytes) {
  // For retransmissions, which a job charges to its rate as if they were bytes of the file.
  constexpr uint64_t kDataPercent = 112;
  // A fetch covers 16 KiB of the file or more, however little data that is.
  constexpr uint64_t kFetchOverheadPercent = 4;
  return static_cast<uint32_t>(std::min<uint64_t>(
      kDataPercent * chunk_length / file_bytes + 1 + kFetchOverheadPercent, 100));
}

// Returns true if a server that the masters cannot reach may still have one of `replicas`.
bool HasReplicaOnDeadServer(const ReplicaList& replicas, const ServerTable& servers) {
  return std::ranges::any_of(replicas, [&](const Replica& replica) {
    return replica.state != ReplicaState::kMissing &&
           !servers.GetDisk(replica.disk_index).is_failed &&
           servers.GetServerOfDisk(replica.disk_index).is_dead;
  });
}

// True if each server that could supply the chunk has failed all requests for the failure timeout.
// An unhealthy disk differs: it refuses a fetch at once, or is still readable.
bool HasOnlyUnreachableSources(const ReplicaList& replicas, const DiskCatalog& catalog) {
  bool has_source = false;
  for (const Replica& replica : replicas) {
    const DiskView& view = catalog.GetDisk(replica.disk_index);
    if (!view.IsReadable()) continue;
    if (!view.IsFailingSource() || !view.is_evacuated || view.is_unhealthy) return false;
    has_source = true;
  }
  return has_source;
}

}  // namespace

RedundancyTracker::RedundancyTracker(LeaderContext& context, RepairQueue& queue,
                                     SingleCopyAdvisor& advisor, Callbacks callbacks)
    : context_(context),
      queue_(queue),
      advisor_(advisor),
      callbacks_(std::move(callbacks)),
      change_(context.runtime),
      scanner_(context, std::bind_front(&RedundancyTracker::RefreshChunk, this)),
      backoffs_(context, scanner_.GetAssessedDisks()) {}

void RedundancyTracker::Start() {
  for (DiskIndex disk = 0; disk < scanner_.GetAssessedDisks().size(); ++disk) {
    if (context_.GetChunks().GetInventory(disk).bad_slots.empty() &&
        !context_.GetServers().GetDisk(disk).has_changed_rack) {
      continue;
    }
    scanner_.ForceWalk(disk);
  }
  context_.Spawn(AssessContinuously());
}

Task<> RedundancyTracker::AssessContinuously() {
  if (context_.IsActive()) co_await LoadIrregularChunks();
  for (size_t step_count = 0; context_.IsActive();) {
    AssessChunks();
    if (!changed_chunk_ids_.empty() || scanner_.HasWork()) {
      if (++step_count % kStepsPerSlice != 0) {
        co_await context_.EndStep();
        continue;
      }
      if (!HasUrgentWork()) co_await context_.Sleep(kDeferredWalkPause);
      // Without this, the steps of a deferred walk would precede all other background tasks.
      co_await context_.EndSlice();
      continue;
    }
    const TimePoint timer = backoffs_.GetNextEndTime();
    co_await change_.Wait(std::min(timer, context_.GetTime() + LeaderContext::kMaxWaitTime));
  }
}

bool RedundancyTracker::HasUrgentWork() const {
  return !changed_chunk_ids_.empty() || scanner_.HasUrgentWork();
}

void RedundancyTracker::RecordChunkChange(ChunkId chunk_id) {
  changed_chunk_ids_.push_back(chunk_id);
  change_.NotifyOne();
}

void RedundancyTracker::ExamineDisk(DiskIndex disk) {
  // A dead server that returns without the disk confirms a loss, but does not change its view.
  if (!context_.GetServers().GetDisk(disk).is_failed) {
    failed_disks_.erase(disk);
  } else if (failed_disks_.insert(disk).second && !lost_chunk_ids_.empty()) {
    scanner_.ForceWalk(disk);
    change_.NotifyOne();
  }
  if (scanner_.ExamineDisk(disk, !backoffs_.IsEmpty())) change_.NotifyOne();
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
  if (task.stripe != nullptr &&
      (outcome == proto::REPLICA_OUTCOME_DAMAGED || outcome == proto::REPLICA_OUTCOME_PARTIAL)) {
    undecodable_chunk_ids_.insert(chunk_id);
  }
  if (outcome == proto::REPLICA_OUTCOME_OK && !task.destination) {
    verification_requests_.erase(chunk_id);
    callbacks_.on_chunk_verified(chunk_id);
    // A trim can keep the source, such as when another replica has begun to drain. The move would
    // then be repeated without end.
    if (!task.request.trimmed_disks.empty()) moves_.erase(chunk_id);
  }
  if (outcome == proto::REPLICA_OUTCOME_OK || context_.GetChunks().FindChunk(chunk_id) == nullptr) {
    backoffs_.ForgetBackoff(chunk_id);
    return;
  }
  moves_.erase(chunk_id);
  backoffs_.RecordFailure(chunk_id, *outcome, task);
}

bool RedundancyTracker::ReserveTrim(ChunkId chunk_id, const DiskList& kept_disks) {
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr ||
      (context_.GetState().GetStripes().ListStripesOfChunk(chunk_id).empty() &&
       context_.GetState().GetRetiredStripes().ListStripesOfChunk(chunk_id).empty())) {
    return true;
  }
  const std::optional<RepairRequest> request = ComputeAssessment(chunk_id).request;
  if (!request || request->priority != RepairPriority::kTrim) return false;
  const DiskList choices[] = {kept_disks, request->sources};
  if (advisor_.ChooseKeptDisks(chunk_id, /*ends_move=*/true, choices) != kept_disks) return false;
  advisor_.RecordTrim(chunk_id, kept_disks);
  return true;
}

uint32_t RedundancyTracker::GetCopyBytes(ChunkId chunk_id) const {
  const ChunkRecord* record = context_.GetChunks().FindChunk(chunk_id);
  if (record == nullptr) return 0;
  return std::max<uint32_t>(record->length, backoffs_.GetHistory(chunk_id).file_bytes);
}

void RedundancyTracker::RecordFileBytes(ChunkId chunk_id, uint64_t file_bytes) {
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr) return;
  backoffs_.RecordFileBytes(chunk_id, static_cast<uint32_t>(std::clamp<uint64_t>(
                                          file_bytes, GetCopyBytes(chunk_id), UINT32_MAX)));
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
  return !HasPendingWork(chunk_id) &&
         IsFullyReplicated(GetChunkCopies(context_.GetChunks(), chunk_id),
                           scanner_.GetAssessedDisks());
}

bool RedundancyTracker::IsChunkMovable(ChunkId chunk_id) const {
  const std::span<const DiskView> disks = scanner_.GetAssessedDisks();
  ChunkCopies copies = GetChunkCopies(context_.GetChunks(), chunk_id);
  const auto dead_replicas = std::ranges::remove_if(copies.replicas, [&](Replica replica) {
    return disks[replica.disk_index].condition >= DiskCondition::kDead;
  });
  copies.replicas.erase(dead_replicas.begin(), dead_replicas.end());
  return !HasPendingWork(chunk_id) && IsFullyReplicated(copies, disks);
}

bool RedundancyTracker::IsChunkAbandoned(ChunkId chunk_id, bool is_urgent) const {
  if (lost_chunk_ids_.contains(chunk_id)) return true;
  // Damaged replicas on working disks are merged first, which fails if the chunk is lost.
  bool has_abandoned_disk = false;
  for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
    const DiskView& view = context_.GetCatalog().GetDisk(replica.disk_index);
    const bool is_working =
        view.condition == DiskCondition::kHealthy || (view.is_reconciling && !view.is_evacuated);
    const bool is_abandoned = (!is_working && !view.IsMember()) ||
                              (is_urgent && view.condition >= DiskCondition::kOverdue);
    if (!is_abandoned && replica.state == ReplicaState::kGood) return false;
    has_abandoned_disk |= is_abandoned;
  }
  return has_abandoned_disk;
}

int RedundancyTracker::ComputeRetiredMargin(ChunkId chunk_id) const {
  const auto is_absent = [&](ChunkId id) {
    return context_.GetChunks().FindChunk(id) == nullptr || ListGoodDisks(context_, id).empty();
  };
  int margin = -1;
  for (const Stripe* stripe :
       context_.GetState().GetRetiredStripes().ListStripesOfChunk(chunk_id)) {
    const auto absent_count = static_cast<int>(std::ranges::count_if(stripe->chunk_ids, is_absent));
    margin = std::max(margin, stripe->parity_count - absent_count);
  }
  return margin;
}

uint64_t RedundancyTracker::CountPendingRetiredRebuilds() const {
  return std::ranges::count_if(
      absent_retired_members_ | std::views::take(kMaxExaminedRetiredCount), [&](ChunkId chunk_id) {
        const ChunkRecord* record = context_.GetChunks().FindChunk(chunk_id);
        return record != nullptr && record->referenced_bytes == 0 &&
               lost_chunk_ids_.contains(chunk_id) && ComputeRetiredMargin(chunk_id) >= 0;
      });
}

bool RedundancyTracker::IsMemberBlocked(ChunkId chunk_id) const {
  return blocked_members_.contains(chunk_id) &&
         context_.GetChunks().FindChunk(chunk_id) != nullptr && HasOnlySlowSources(chunk_id);
}

bool RedundancyTracker::HasOnlySlowSources(ChunkId chunk_id) const {
  const DiskList disks = ListGoodDisks(context_, chunk_id);
  return !disks.empty() && std::ranges::all_of(disks, [&](DiskIndex disk) {
    return context_.GetCatalog().GetDisk(disk).is_slow;
  });
}

bool RedundancyTracker::HasPendingWork(ChunkId chunk_id) const {
  return moves_.contains(chunk_id) || busy_chunk_ids_.contains(chunk_id);
}

void RedundancyTracker::FillCounts(proto::ClusterStatus::Chunks& counts) const {
  counts.set_surplus(counters_.GetCount(Redundancy::kSurplus));
  counts.set_single_replica(counters_.GetCount(Redundancy::kOneRack));
  const StripeOutages::Counts outages =
      stripe_outages_.ComputeCounts(context_.GetState().GetStripes());
  const uint64_t absent_count =
      counters_.GetCount(Redundancy::kNoLiveRack) + counters_.GetCount(Redundancy::kLost);
  const uint64_t unassessed_count = scanner_.CountUnassessedChunks();
  const StripeOutages::UnverifiedCounts& unverified = stripe_outages_.GetUnverifiedCounts();
  counts.set_lost(counters_.GetCount(Redundancy::kLost) - outages.restorable_count -
                  unverified.lost_count);
  // The chunks that are still to be assessed may include other members of the same stripes.
  counts.set_recoverable(unassessed_count == 0 && unverified.member_count == 0
                             ? outages.recoverable_count - outages.safe_count
                             : 0);
  counts.set_unavailable(absent_count - unverified.member_count -
                         (unassessed_count == 0 ? outages.readable_count : outages.safe_count));
  counts.set_lost_for_backup(std::ranges::count_if(
      unreferenced_lost_chunk_ids_,
      [&](ChunkId chunk_id) { return context_.GetState().GetBackupHolds().IsHeld(chunk_id); }));

  // The lost history of a frozen cluster may have deleted any replica.
  const uint64_t unchecked_count = context_.GetState().GetFreezeReason().empty()
                                       ? counters_.GetCount(Redundancy::kReconciling)
                                       : context_.GetChunks().GetChunkCount();
  uint64_t count = counters_.GetCount(Redundancy::kTwoRacks) + counts.single_replica() +
                   absent_count + unchecked_count + CountPendingRetiredRebuilds();
  counts.set_under_replicated(count);
  counts.set_max_missing_racks(
      unchecked_count > 0 || unverified.member_count > 0
          ? kStandardRedundancy.GetCopyCount()
          : scanner_.ComputeMaxMissingRacks(CountKnownMissingRacks(counts)));
  count += unassessed_count;
  counts.set_under_replicated(std::min(count, context_.GetChunks().GetChunkCount()));
}

Task<> RedundancyTracker::LoadIrregularChunks() {
  size_t loaded_count = 0;
  for (size_t page = 0; page < context_.GetChunks().GetExtraReplicas().GetPageCount(); ++page) {
    for (const auto& [slot, replicas] : context_.GetChunks().GetExtraReplicas().GetPage(page)) {
      changed_chunk_ids_.push_back(context_.GetChunks().GetChunkId(slot));
      ++loaded_count;
    }
    if (loaded_count < kStepsPerSlice * kChunksPerStep) continue;
    loaded_count = 0;
    if (!co_await context_.EndSlice()) co_return;
  }
  for (ChunkSlot next_slot = 0;;) {
    const absl::btree_set<ChunkSlot>& slots = context_.GetChunks().GetIrregularSlots();
    const auto slot = slots.lower_bound(next_slot);
    if (slot == slots.end()) break;
    next_slot = *slot + 1;
    changed_chunk_ids_.push_back(context_.GetChunks().GetChunkId(*slot));
    if (++loaded_count % (kStepsPerSlice * kChunksPerStep) != 0) continue;
    if (!co_await context_.EndSlice()) break;
  }
}

void RedundancyTracker::AssessChunks() {
  size_t count = 0;
  for (; count < kChunksPerStep; ++count) {
    const std::optional<ChunkId> chunk_id = backoffs_.PopEndedBackoff();
    if (!chunk_id) break;
    RefreshChunk(*chunk_id);
  }
  for (; count < kChunksPerStep && !changed_chunk_ids_.empty(); ++count) {
    callbacks_.on_chunk_changed(changed_chunk_ids_.front());
    RefreshChunk(changed_chunk_ids_.front());
    changed_chunk_ids_.pop_front();
  }
  if (!scanner_.HasWaitingWalks() && !overflowed_disks_.empty() &&
      queue_.GetChunkCount() < kMaxQueuedChunkCount / 2) {
    const DiskIndex disk = overflowed_disks_.extract(overflowed_disks_.begin()).value();
    scanner_.ForceWalk(disk);
  }
  if (!scanner_.HasWork() && context_.GetTime() >= placement_time_) {
    for (const DiskIndex disk : std::exchange(vacated_disks_, {})) scanner_.ForceWalk(disk);
  }
  scanner_.AdvanceWalks(kChunksPerStep - count);
}

void RedundancyTracker::RefreshChunk(ChunkId chunk_id) {
  const ChunkTable& chunks = context_.GetChunks();
  const ChunkRecord* record = chunks.FindChunk(chunk_id);
  lost_chunk_ids_.erase(chunk_id);
  unreferenced_lost_chunk_ids_.erase(chunk_id);
  absent_retired_members_.erase(chunk_id);
  blocked_members_.erase(chunk_id);
  stripe_outages_.RemoveMember(chunk_id);
  if (record == nullptr || record->length == 0) {
    undecodable_chunk_ids_.erase(chunk_id);
    UpdateQueue(chunk_id, 0, std::nullopt);
    counters_.SetRedundancy(GetChunkSlot(chunk_id), Redundancy::kFull);
    const ChunkId successor_id = chunks.GetChunkId(GetChunkSlot(chunk_id));
    if (successor_id != chunk_id) RefreshChunk(successor_id);
    return;
  }

  if (!busy_chunk_ids_.contains(chunk_id)) backoffs_.ReviseBackoff(chunk_id, std::nullopt);
  ChunkAssessment assessment = ComputeAssessment(chunk_id);
  counters_.SetRedundancy(GetChunkSlot(chunk_id),
                          RecordRedundancy(chunk_id, *record, assessment.redundancy));
  if (!record->is_sealed) assessment.request.reset();
  if (assessment.request && IsSlowInPlace(*assessment.request)) {
    assessment.request->preferred_destination.reset();
  }
  // Such copies would hold the rates of their destinations until they time out, and pause encoding.
  if (assessment.request &&
      (IsRebuildPreferred(chunk_id) ||
       HasOnlyUnreachableSources(chunks.GetReplicas(chunk_id), context_.GetCatalog()))) {
    assessment.request->priority = RepairPriority::kLostChunk;
  }
  const bool is_waiting = backoffs_.IsWaiting(chunk_id);
  if (record->is_single_copy && !busy_chunk_ids_.contains(chunk_id)) {
    if (assessment.request && !is_waiting) PlaceSingleCopy(chunk_id, assessment.request);
    // The rebuilder owns the destination of an absent chunk.
    if (!assessment.request && assessment.redundancy < Redundancy::kNoLiveRack) {
      advisor_.ReleaseDestination(chunk_id);
    }
  }
  // A server that drops large packets or refuses its peers counts as slow, not as silent.
  if (assessment.request && assessment.request->priority != RepairPriority::kTrim &&
      assessment.request->priority != RepairPriority::kRebalance &&
      backoffs_.GetHistory(chunk_id).failure_count > 0 && HasOnlySlowSources(chunk_id) &&
      (FindDecodingStripe(context_.GetState().GetStripes(), chunk_id) != nullptr ||
       !context_.GetState().GetRetiredStripes().ListStripesOfChunk(chunk_id).empty())) {
    blocked_members_.insert(chunk_id);
  }
  if (!assessment.request || !is_waiting) UpdateQueue(chunk_id, record->length, assessment.request);
}

void RedundancyTracker::PlaceSingleCopy(ChunkId chunk_id, std::optional<RepairRequest>& request) {
  if (request->priority == RepairPriority::kTrim) return;
  const DiskIndex source = request->sources.front();
  std::optional<DiskIndex>& destination = request->preferred_destination;
  if (!destination) {
    destination = advisor_.ReserveDestination(chunk_id, source, request->avoided_destination);
  }
  // A replica that can be read is worth more than a copy that crowds its stripe, also if its disk
  // is evacuated.
  if (std::ranges::none_of(context_.GetChunks().GetReplicas(chunk_id), [&](Replica replica) {
        const DiskView& view = context_.GetCatalog().GetDisk(replica.disk_index);
        return replica.state == ReplicaState::kGood &&
               (view.condition == DiskCondition::kHealthy || view.is_reconciling);
      })) {
    return;
  }
  if (vacated_disks_.empty()) {
    placement_time_ = context_.GetTime() + kPlacementInterval +
                      kPlacementIntervalPerChunk * queue_.GetChunkCount();
  }
  vacated_disks_.insert(source);
  request->requires_preferred_destination = true;
  if (destination && context_.GetCatalog().GetDisk(*destination).IsWritable() &&
      !advisor_.WeakensSpread(chunk_id, source, *destination)) {
    return;
  }
  request.reset();
  if (const auto displacement = advisor_.PlanDisplacement(chunk_id))
    RequestMove(displacement->first, displacement->second);
}

Redundancy RedundancyTracker::RecordRedundancy(ChunkId chunk_id, const ChunkRecord& record,
                                               Redundancy redundancy) {
  if (redundancy < Redundancy::kNoLiveRack) {
    undecodable_chunk_ids_.erase(chunk_id);
    return redundancy;
  }
  const bool is_lost = redundancy == Redundancy::kLost;
  if (is_lost) lost_chunk_ids_.insert(chunk_id);
  // Repair does not wait for a dead server, but its silence is no evidence of a loss.
  // Neither is the failure of a disk that can still be read, until a copy has missed a block.
  const ReplicaList replicas = context_.GetChunks().GetReplicas(chunk_id);
  const auto may_be_copied = [&](Replica replica) {
    return replica.state == ReplicaState::kGood &&
           scanner_.GetAssessedDisks()[replica.disk_index].is_source_only &&
           !backoffs_.GetHistory(chunk_id).has_unreadable_block;
  };
  if (is_lost && (HasReplicaOnDeadServer(replicas, context_.GetServers()) ||
                  std::ranges::any_of(replicas, may_be_copied))) {
    redundancy = Redundancy::kNoLiveRack;
  }
  const bool is_referenced = !record.is_sealed || record.referenced_bytes > 0;
  if (const Stripe* stripe = FindDecodingStripe(context_.GetState().GetStripes(), chunk_id)) {
    const auto may_supply_blocks = [&](Replica replica) {
      return replica.state == ReplicaState::kDamaged &&
             scanner_.GetAssessedDisks()[replica.disk_index].IsReadable();
    };
    const uint32_t output_bytes = IsChunkAbandoned(chunk_id) ? record.length : 0;
    stripe_outages_.AddMember(
        chunk_id,
        {.stripe_id = stripe->stripe_id,
         .parity_count = stripe->parity_count,
         .redundancy = redundancy,
         .is_referenced = is_referenced,
         .has_second_stripe =
             stripe->IsCold() && context_.GetState().GetStripes().IsCommittedMember(chunk_id),
         .may_supply_blocks = std::ranges::any_of(replicas, may_supply_blocks),
         .has_failed_rebuild = undecodable_chunk_ids_.contains(chunk_id),
         .output_bytes = output_bytes,
         .input_bytes = output_bytes * stripe->GetDataChunkIds().size()});
    // Without a parity or vacant member, the stripe is degraded, but no file is unreadable.
    return is_referenced ? redundancy : Redundancy::kTwoRacks;
  }
  if (!context_.GetState().GetRetiredStripes().ListStripesOfChunk(chunk_id).empty())
    absent_retired_members_.insert(chunk_id);
  if (is_referenced || (!is_lost && !record.is_single_copy)) return redundancy;
  // Such a chunk is only held for an older state of the masters, and no file has lost data.
  // The single copies of that state depend even on the parity of their stripe.
  if (is_lost &&
      (record.is_single_copy || context_.GetChunks().GetOwner(chunk_id) != kStripeOwner)) {
    unreferenced_lost_chunk_ids_.insert(chunk_id);
  }
  return Redundancy::kFull;
}

int RedundancyTracker::ComputeColdMargin(ChunkId chunk_id) const {
  const Stripe* stripe =
      context_.GetState().GetStripes().FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD);
  if (stripe == nullptr) return 0;
  int margin = stripe->parity_count;
  for (const ChunkId member_id : stripe_outages_.ListAbsentMembers(stripe->stripe_id)) {
    const auto is_presumed_good = [&](Replica replica) {
      return replica.state == ReplicaState::kGood &&
             scanner_.GetAssessedDisks()[replica.disk_index].condition <= DiskCondition::kSuspect;
    };
    if (std::ranges::none_of(context_.GetChunks().GetReplicas(member_id), is_presumed_good))
      --margin;
  }
  return margin;
}

ChunkAssessment RedundancyTracker::ComputeAssessment(ChunkId chunk_id) const {
  ChunkCopies copies = GetChunkCopies(context_.GetChunks(), chunk_id, ComputeColdMargin(chunk_id));
  if (copies.policy.GetCopyCount() == 1) {
    advisor_.SortReplicas(chunk_id, copies.replicas);
  } else {
    copies.choose_kept_disks = [this, chunk_id](std::span<const DiskList> choices) {
      return advisor_.ChooseKeptDisks(chunk_id, moves_.contains(chunk_id), choices);
    };
  }
  const RepairHistory history = backoffs_.GetHistory(chunk_id);
  const auto move = moves_.find(chunk_id);
  ChunkAssessment assessment =
      AssessChunk(copies, scanner_.GetAssessedDisks(), history,
                  move == moves_.end() ? std::nullopt : std::optional(move->second),
                  context_.GetState().FindUnlistedReplicas(chunk_id));
  if (!assessment.request && verification_requests_.contains(chunk_id)) {
    assessment.request = PlanVerification(copies, scanner_.GetAssessedDisks(), history);
  }
  if (assessment.request && history.file_bytes > 0) {
    const uint32_t length = context_.GetChunks().FindChunk(chunk_id)->length;
    assessment.request->is_mostly_padding = history.file_bytes / kMostlyPaddingRatio >= length;
    assessment.request->link_percent = EstimateLinkPercent(length, history.file_bytes);
  }
  return assessment;
}

bool RedundancyTracker::IsRebuildPreferred(ChunkId chunk_id) const {
  const auto member = stripe_outages_.GetMembers().find(chunk_id);
  return member != stripe_outages_.GetMembers().end() &&
         stripe_outages_.CountAbsentMembers(member->second.stripe_id) <=
             member->second.parity_count &&
         IsChunkAbandoned(chunk_id) &&
         std::ranges::any_of(context_.GetChunks().GetReplicas(chunk_id), [&](Replica replica) {
           return context_.GetCatalog().GetDisk(replica.disk_index).IsFailingSource();
         });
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
    if (backoffs_.HasHistory(chunk_id) && length > 0 &&
        !IsFullyReplicated(GetChunkCopies(context_.GetChunks(), chunk_id),
                           scanner_.GetAssessedDisks())) {
      backoffs_.ResetBackoff(chunk_id);
    } else {
      backoffs_.ForgetBackoff(chunk_id);
    }
    moves_.erase(chunk_id);
    verification_requests_.erase(chunk_id);
  } else if (queue_.GetChunkCount() < kMaxQueuedChunkCount ||
             request->priority == RepairPriority::kLastReplica) {
    queue_.PutChunk(chunk_id, GetCopyBytes(chunk_id), *request);
    callbacks_.on_chunk_queued();
  } else {
    queue_.RemoveChunk(chunk_id);
    const std::optional<DiskIndex> disk = scanner_.GetCurrentDisk();
    overflowed_disks_.insert(disk && context_.GetChunks().FindReplica(chunk_id, *disk)
                                 ? *disk
                                 : request->sources.front());
  }
}

}  // namespace rackfs
