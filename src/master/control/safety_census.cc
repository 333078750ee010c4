#include "master/control/safety_census.h"

#include <algorithm>
#include <array>

#include "master/control/placement/cold_layout.h"
#include "master/control/repair/stripe_outages.h"
#include "metadata/cluster/cold_spread.h"

namespace rackfs {
namespace {

constexpr Duration kRoundInterval = 100ms;
// A result may omit the changes of chunks for this long.
constexpr Duration kMaxBacklogAge = 2s;

constexpr ChunkSlot kSlotsPerPage = 256;
constexpr size_t kReplicasPerOperation = 32;
constexpr size_t kOperationsPerStep = 8;
constexpr size_t kStepsPerSlice = 8;
// One walk of the chunk table is cheaper than those of over one in this many disks.
constexpr size_t kTableWalkDivisor = 8;

// In the order of DiskState::domains.
constexpr std::array kToleranceFields = {
    &FailureTolerance::server_count, &FailureTolerance::rack_count, &FailureTolerance::zone_count};

void LowerCount(int limit, uint8_t& count) {
  count = static_cast<uint8_t>(std::clamp<int>(limit, 0, count));
}

bool IsUsedByFile(const ChunkRecord& record) { return record.referenced_bytes > 0; }

}  // namespace

Task<> SafetyCensus::CountContinuously() {
  for (size_t step_count = 1; context_.IsActive(); ++step_count) {
    RunOperations(kOperationsPerStep);
    if (!HasWork()) {
      co_await context_.Sleep(kRoundInterval);
      ScheduleOpenChunks();
    } else if (step_count % kStepsPerSlice == 0) {
      co_await context_.EndSlice();
    } else {
      co_await context_.EndStep();
    }
  }
}

void SafetyCensus::CatchUp() { RunOperations(kOperationsPerStep * kStepsPerSlice); }

void SafetyCensus::ExamineDisk(DiskIndex disk) {
  const DiskView& view = context_.GetCatalog().GetDisk(disk);
  const DiskState state = {.domains = {view.GetHost(), view.rack, view.GetDomain().GetZoneKey()},
                           .is_healthy = view.condition == DiskCondition::kHealthy,
                           .is_dead = view.condition >= DiskCondition::kDead};
  if (disk >= disks_.size()) disks_.resize(disk + 1);
  const DiskState old_state = std::exchange(disks_[disk], state);
  if (state == old_state || context_.GetChunks().GetInventory(disk).slots.empty()) return;
  may_overrate_ |=
      state.domains != old_state.domains || (old_state.is_healthy && !state.is_healthy);
  // A walk of the table that has not begun covers the disk.
  if (!walk_ || walk_->disk || walk_->next_slot > 0) changed_disks_.insert(disk);
}

std::optional<SafetyCensus::Result> SafetyCensus::GetResult() const {
  if (may_overrate_ ||
      (backlog_start_time_ && context_.GetTime() - *backlog_start_time_ > kMaxBacklogAge)) {
    return std::nullopt;
  }
  // The next write lowers any higher count.
  const uint8_t max_count = kStandardRedundancy.GetCopyCount() - 1;
  Result result = {.all_data = {max_count, max_count, max_count}};
  LowerCount(static_cast<int>(context_.GetCatalog().GetZoneCount()) - 1,
             result.all_data.zone_count);
  for (const auto& [rating, unit_count] : unit_counts_) {
    result.all_data.LimitTo(rating.tolerance);
    LowerCount(rating.encoded_server_count, result.encoded_server_count);
    if (rating.is_crowded) result.crowded_stripe_count += unit_count;
    result.has_cold_stripe_without_zone_limit |= rating.lacks_zone_limit;
  }
  return result;
}

void SafetyCensus::RunOperations(size_t max_count) {
  for (size_t count = 0; count < max_count && HasWork(); ++count) {
    // The changes of chunks during a repair must not starve the walks.
    if (!changed_units_.empty() && (count % 2 == 0 || !HasDiskWork())) {
      UpdateRating(changed_units_.extract(changed_units_.begin()).value());
    } else if (walk_ || !changed_disks_.empty()) {
      ContinueWalk();
    } else {
      UpdateRating(walked_units_.extract(walked_units_.begin()).value());
    }
  }
  if (!HasDiskWork()) may_overrate_ = false;
  if (changed_units_.empty()) {
    backlog_start_time_.reset();
  } else if (!backlog_start_time_) {
    backlog_start_time_ = context_.GetTime();
  }
}

void SafetyCensus::ContinueWalk() {
  const ChunkTable& chunks = context_.GetChunks();
  if (!walk_ && changed_disks_.size() > disks_.size() / kTableWalkDivisor) {
    changed_disks_.clear();
    walk_ = Walk();
  } else if (!walk_) {
    walk_ = {.disk = changed_disks_.extract(changed_disks_.begin()).value()};
  }
  if (walk_->disk) {
    const absl::btree_set<ChunkSlot>& slots = chunks.GetInventory(*walk_->disk).slots;
    auto slot = slots.lower_bound(walk_->next_slot);
    for (size_t count = 0; slot != slots.end() && count < kReplicasPerOperation; ++count) {
      ScheduleChunk(chunks.GetChunkId(*slot++), walked_units_);
    }
    if (slot == slots.end()) return walk_.reset();
    walk_->next_slot = *slot;
    return;
  }
  const ChunkSlot first_slot = walk_->next_slot;
  walk_->next_slot += kSlotsPerPage;
  walked_units_.emplace(false, first_slot / kSlotsPerPage);
  for (ChunkSlot slot = first_slot; slot < walk_->next_slot; ++slot) {
    if (chunks.IsSlotUsed(slot) && chunks.GetOwner(chunks.GetChunkId(slot)) == kStripeOwner) {
      ScheduleChunk(chunks.GetChunkId(slot), walked_units_);
    }
  }
  if (walk_->next_slot >= chunks.GetRecords().GetSize()) walk_.reset();
}

void SafetyCensus::ScheduleChunk(ChunkId chunk_id, UnitSet& units) const {
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  units.emplace(false, slot / kSlotsPerPage);
  // The removal of a stripe changes all its members.
  if (ratings_.contains({true, slot})) units.emplace(true, slot);
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr) return;
  for (const auto storage_class : {proto::STORAGE_CLASS_STANDARD, proto::STORAGE_CLASS_COLD}) {
    const Stripe* stripe =
        context_.GetState().GetStripes().FindCommittedStripe(chunk_id, storage_class);
    if (stripe != nullptr) units.emplace(true, GetChunkSlot(stripe->chunk_ids.back()));
  }
}

void SafetyCensus::ScheduleOpenChunks() {
  const auto& open_chunks = context_.GetState().GetOpenChunks();
  auto entry = open_chunks.lower_bound(next_open_chunk_id_);
  for (size_t count = 0; entry != open_chunks.end() && count < kOperationsPerStep; ++count) {
    ExamineChunk((entry++)->first);
  }
  next_open_chunk_id_ = entry == open_chunks.end() ? 0 : entry->first;
}

void SafetyCensus::UpdateRating(Unit unit) {
  if (const auto entry = ratings_.extract(unit); entry && --unit_counts_[entry.mapped()] == 0) {
    unit_counts_.erase(entry.mapped());
  }
  const auto [is_stripe, index] = unit;
  Rating rating;
  if (!is_stripe) {
    rating = RatePage(index);
  } else if (context_.GetChunks().IsSlotUsed(index)) {
    const ChunkId chunk_id = context_.GetChunks().GetChunkId(index);
    const Stripe* stripe = FindDecodingStripe(context_.GetState().GetStripes(), chunk_id);
    if (stripe != nullptr && stripe->chunk_ids.back() == chunk_id) rating = RateStripe(*stripe);
  }
  if (rating == Rating()) return;
  ratings_.emplace(unit, rating);
  ++unit_counts_[rating];
}

SafetyCensus::Rating SafetyCensus::RatePage(uint32_t page_index) const {
  const ChunkTable& chunks = context_.GetChunks();
  Rating rating;
  for (ChunkSlot index = 0; index < kSlotsPerPage; ++index) {
    const ChunkSlot slot = page_index * kSlotsPerPage + index;
    if (!chunks.IsSlotUsed(slot) || !IsUsedByFile(chunks.GetRecords()[slot])) continue;
    const ChunkId chunk_id = chunks.GetChunkId(slot);
    if (context_.GetState().GetStripes().IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD)) {
      continue;
    }
    const ReplicaList replicas = chunks.GetReplicas(chunk_id);
    for (size_t level = 0; level < kToleranceFields.size(); ++level) {
      LowerCount(static_cast<int>(ListDomains(replicas, level).size()) - 1,
                 rating.tolerance.*kToleranceFields[level]);
    }
  }
  return rating;
}

SafetyCensus::Rating SafetyCensus::RateStripe(const Stripe& stripe) const {
  const ChunkTable& chunks = context_.GetChunks();
  for (const ChunkId chunk_id : stripe.chunk_ids) chunks.PrefetchRecord(GetChunkSlot(chunk_id));
  std::vector<ReplicaList> replica_lists;
  std::vector<size_t> dependent_indexes;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    // A member of both classes is decoded from its cold stripe.
    if (IsUsedByFile(*chunks.FindChunk(chunk_id)) &&
        stripe.IsCold() == context_.GetState().GetStripes().IsCommittedMember(
                               chunk_id, proto::STORAGE_CLASS_COLD)) {
      dependent_indexes.push_back(replica_lists.size());
    }
    replica_lists.push_back(chunks.GetReplicas(chunk_id));
  }
  if (dependent_indexes.empty()) return {};

  FailureTolerance tolerance;
  for (size_t level = 0; level < (stripe.IsCold() ? kToleranceFields.size() : 1); ++level) {
    std::vector<DomainSet> members;
    members.reserve(replica_lists.size());
    for (const ReplicaList& replicas : replica_lists)
      members.push_back(ListDomains(replicas, level));
    const int stripe_count = CountToleratedStripeFailures(members, stripe.parity_count);
    for (const size_t index : dependent_indexes) {
      LowerCount(std::max(stripe_count, static_cast<int>(members[index].size()) - 1),
                 tolerance.*kToleranceFields[level]);
    }
  }
  if (!stripe.IsCold()) return {.encoded_server_count = tolerance.server_count};
  return {.tolerance = tolerance,
          .encoded_server_count = tolerance.server_count,
          .is_crowded = IsCrowded(stripe),
          .lacks_zone_limit = stripe.max_members_per_zone == 0};
}

bool SafetyCensus::IsCrowded(const Stripe& stripe) const {
  const ChunkTable& chunks = context_.GetChunks();
  ColdLayout layout(context_.GetCatalog(), stripe);
  bool has_single_copy = false;
  bool exceeds_limit = false;
  DiskList first_disks;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    const ChunkRecord& record = *chunks.FindChunk(chunk_id);
    has_single_copy |= record.is_single_copy && IsUsedByFile(record);
    // A member on a suspect disk keeps its position.
    DiskList disks;
    for (const Replica replica : chunks.GetReplicas(chunk_id)) {
      if (replica.state == ReplicaState::kGood && replica.disk_index < disks_.size() &&
          !disks_[replica.disk_index].is_dead) {
        disks.push_back(DiskIndex{replica.disk_index});
      }
    }
    exceeds_limit = exceeds_limit || (!disks.empty() && !layout.AddMember(disks));
    if (!disks.empty()) first_disks.push_back(disks.front());
  }
  // Release 0.4.0 let members share a host, and the cluster may have too few hosts to part them.
  // The tolerance accounts for that.
  return has_single_copy && exceeds_limit &&
         !ValidateColdSpread(context_.GetServers(), stripe, first_disks).ok();
}

DomainSet SafetyCensus::ListDomains(const ReplicaList& replicas, size_t level) const {
  DomainSet domains;
  for (const Replica replica : replicas) {
    if (replica.state == ReplicaState::kGood && replica.disk_index < disks_.size() &&
        disks_[replica.disk_index].is_healthy) {
      AddDomain(disks_[replica.disk_index].domains[level], domains);
    }
  }
  return domains;
}

}  // namespace rackfs
