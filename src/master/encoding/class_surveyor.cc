#include "master/encoding/class_surveyor.h"

#include <algorithm>
#include <functional>

#include "common/metrics.h"
#include "master/control/placement/stripe_vacancy.h"
#include "master/encoding/stripe_placement.h"
#include "master/encoding/stripe_reclaimer.h"
#include "metadata/queries/storage_scan.h"

namespace rackfs {
namespace {

constexpr size_t kStepsPerSlice = 8;
constexpr Duration kSlicePause = 7ms;
constexpr size_t kChunksPerStep = 2048;
constexpr size_t kStripesPerStep = 8;
constexpr size_t kMaxRemovalCount = 32;
constexpr size_t kMaxMoveCount = 2048;
constexpr size_t kMaxVacatedStripeCount = 16384;
constexpr size_t kMaxEndangeredChunkCount = 1 << 20;

// Cold stripes are removed only while fewer chunks than this wait for standard parity.
constexpr size_t kMaxUnprotectedChunkCount = 4096;

// The stripes of a team are replaced when they take this much more than full ones would, and until
// half of that is left.
constexpr uint64_t kWasteDivisor = 16;
constexpr size_t kMaxSparseStripeCount = 256;

bool IsSparser(const SparseStripe& first, const SparseStripe& second) {
  return std::tie(first.wasted_fraction, second.stripe_id) >
         std::tie(second.wasted_fraction, first.stripe_id);
}

}  // namespace

Task<bool> ScanPacer::EndStep() {
  if (++step_count_ % kStepsPerSlice != 0) co_return co_await context_.EndStep();
  co_await context_.Sleep(kSlicePause);
  co_return co_await context_.EndSlice();
}

bool IsColdCandidate(LeaderTerm& term, ChunkId chunk_id) {
  const ClusterState& state = term.GetContext().GetState();
  const ChunkRecord* record = state.GetChunks().FindChunk(chunk_id);
  // Compaction will copy the extents out of a sparser chunk.
  return record != nullptr && record->is_sealed && record->referenced_bytes > record->length / 2 &&
         term.GetChunkClasses().GetTargetClass(chunk_id) == TargetClass::kCold &&
         !state.GetStripes().IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD);
}

bool OccupiesColdStripe(LeaderTerm& term, ChunkId chunk_id) {
  const ClusterState& state = term.GetContext().GetState();
  return state.GetChunks().FindChunk(chunk_id)->referenced_bytes > 0 &&
         (term.GetChunkClasses().GetTargetClass(chunk_id) != TargetClass::kStandard ||
          state.DependsOnColdStripe(chunk_id));
}

Task<ClassSurvey> ClassSurveyor::RunSurvey(std::optional<ColdCode> code) {
  code_ = code;
  const uint64_t zone_version = context_.GetCatalog().GetZoneVersion();
  const TimePoint start_time = context_.GetTime();
  co_await ScanFiles();
  if (context_.IsActive()) ForgetRegroupedChunks();
  co_await CountChunks();
  co_await ExamineStripes();
  co_await removals_.Join();
  if (!context_.IsActive()) co_return ClassSurvey();
  SelectSparseStripes();
  if (!std::ranges::includes(classes_.vacated_stripe_ids, vacated_stripe_ids_)) {
    term_.GetEncodingState().is_pass_requested = true;
  }
  classes_.vacated_stripe_ids = std::move(vacated_stripe_ids_);
  classes_.SetEndangeredChunks(std::move(endangered_chunk_ids_));
  // The other fields belong to other components.
  proto::ColdStatus& status = classes_.status;
  status.set_stripes(status_.stripes());
  status.set_cold_bytes(status_.cold_bytes());
  status.set_overhead_bytes(status_.overhead_bytes());
  status.set_bytes_to_encode(status_.bytes_to_encode());
  status.set_bytes_to_reduce(status_.bytes_to_reduce());
  status.set_bytes_to_restore(status_.bytes_to_restore());
  status.set_remainder_bytes(status_.remainder_bytes());
  status.set_stripes_to_replace(status_.stripes_to_replace());
  status.set_crowded_stripes(status_.crowded_stripes());
  status.set_stripes_to_spread(status_.stripes_to_spread());
  classes_.survey_time = start_time;
  const bool is_spread = !has_stripe_without_zones_ && status_.crowded_stripes() == 0;
  classes_.spread_zone_version = is_spread ? std::optional(zone_version) : std::nullopt;
  co_return std::move(survey_);
}

Task<> ClassSurveyor::ScanFiles() {
  using Use = ChunkClasses::Use;
  ChunkClasses::UseMap uses;
  metadata::StorageScanner scanner;
  while (!scanner.IsFinished()) {
    if (!co_await pacer_.EndStep()) co_return;
    scanner.ScanStep(state_.GetTables(), context_.liveness.GetClusterTimeMs(),
                     [&](ChunkId chunk_id, const metadata::StorageScanner::FileUse& use) {
                       const Use cold_use = use.is_due ? Use::kCold : Use::kTooYoung;
                       uses.AddUse(GetChunkSlot(chunk_id), use.is_cold ? cold_use : Use::kStandard);
                     });
  }
  classes_.SetUses(std::move(uses));
}

void ClassSurveyor::ForgetRegroupedChunks() {
  absl::btree_set<ChunkId> chunk_ids = classes_.GetRegroupedChunks();
  absl::erase_if(chunk_ids, [&](ChunkId chunk_id) {
    return context_.GetState().GetStripes().FindCommittedStripe(
               chunk_id, proto::STORAGE_CLASS_COLD) == nullptr;
  });
  classes_.SetRegroupedChunks(std::move(chunk_ids));
}

Task<> ClassSurveyor::CountChunks() {
  for (ChunkSlot slot = 0;
       context_.IsActive() && slot < context_.GetChunks().GetRecords().GetSize(); ++slot) {
    if (context_.GetChunks().IsSlotUsed(slot)) {
      const ChunkId chunk_id = context_.GetChunks().GetChunkId(slot);
      const uint64_t length = context_.GetChunks().GetRecords()[slot].length;
      if (IsColdCandidate(term_, chunk_id)) {
        if (classes_.remainder_chunk_ids.contains(chunk_id)) {
          status_.set_remainder_bytes(status_.remainder_bytes() + length);
        } else {
          status_.set_bytes_to_encode(status_.bytes_to_encode() + length);
        }
      }
    }
    if (slot % kChunksPerStep == 0) co_await pacer_.EndStep();
  }
  survey_.has_chunks_to_encode = status_.bytes_to_encode() > 0;
}

Task<> ClassSurveyor::ExamineStripes() {
  const auto get_stripes = [this]() -> const StripeTable& {
    return context_.GetState().GetStripes();
  };
  size_t stripe_count = 0;
  for (size_t index = 0; context_.IsActive() && index < get_stripes().GetShards().GetPageCount();
       ++index) {
    for (StripeId cursor = 0; context_.IsActive();) {
      const auto& shard = get_stripes().GetShards().GetPage(index);
      const auto entry = shard.upper_bound(cursor);
      if (entry == shard.end()) break;
      cursor = entry->first;
      has_stripe_without_zones_ |= PredatesZones(entry->second);
      if (entry->second.IsPending()) continue;
      entry->second.IsCold() ? ExamineColdStripe(entry->second)
                             : ExamineStandardStripe(entry->second);
      co_await removals_.WaitForCapacity(kMaxRemovalCount);
      if (++stripe_count % kStripesPerStep == 0) co_await pacer_.EndStep();
    }
  }
}

void ClassSurveyor::ExamineStandardStripe(const Stripe& stripe) {
  const StripeTable& stripes = context_.GetState().GetStripes();
  if (stripes.GetCommittedColdCount() == 0) return;
  bool has_cold_member = false;
  bool has_other_member = false;
  for (const ChunkId chunk_id : stripe.GetDataChunkIds()) {
    if (context_.GetChunks().FindChunk(chunk_id)->referenced_bytes == 0) continue;
    if (stripes.IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD)) {
      has_cold_member |= classes_.GetTargetClass(chunk_id) == TargetClass::kCold;
      continue;
    }
    // A replacement for each member that becomes cold would read the others many times.
    if (code_ && IsColdCandidate(term_, chunk_id) &&
        !classes_.remainder_chunk_ids.contains(chunk_id)) {
      return;
    }
    has_other_member = true;
  }
  if (!has_cold_member) return;
  if (has_other_member && settings_.enable_parity) {
    if (vacated_stripe_ids_.size() < kMaxVacatedStripeCount)
      vacated_stripe_ids_.insert(stripe.stripe_id);
  } else if (std::ranges::all_of(stripe.GetDataChunkIds(), [&](ChunkId chunk_id) {
               return context_.GetChunks().FindChunk(chunk_id)->referenced_bytes == 0 ||
                      ListGoodDisks(context_, chunk_id).size() >= kReplicaCount;
             })) {
    removals_.Spawn(RemoveStripe(stripe.stripe_id));
  }
}

bool ClassSurveyor::RecordEndangeredMembers(const Stripe& stripe) {
  const auto is_lost = [&](ChunkId id) {
    return term_.GetTracker().GetLostChunkIds().contains(id);
  };
  if (std::ranges::count_if(stripe.chunk_ids, is_lost) <= stripe.parity_count) return false;
  for (const ChunkId chunk_id : stripe.GetDataChunkIds()) {
    if (endangered_chunk_ids_.size() < kMaxEndangeredChunkCount &&
        !ListGoodDisks(context_, chunk_id).empty())
      endangered_chunk_ids_.insert(chunk_id);
  }
  return true;
}

void ClassSurveyor::ExamineColdStripe(const Stripe& stripe) {
  const ChunkTable& chunks = context_.GetChunks();
  status_.set_stripes(status_.stripes() + 1);
  const bool is_undecodable = RecordEndangeredMembers(stripe);
  size_t referenced_count = 0;
  size_t occupied_count = 0;
  uint64_t restored_bytes = 0;
  uint64_t unreduced_bytes = 0;
  TeamId team_id = kAdministratorTeamId;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    const ChunkRecord& record = *chunks.FindChunk(chunk_id);
    if (record.referenced_bytes == 0) {
      status_.set_overhead_bytes(status_.overhead_bytes() + record.length);
      continue;
    }
    ++referenced_count;
    team_id = chunks.GetOwner(chunk_id);
    if (classes_.GetRegroupedChunks().contains(chunk_id))
      team_spaces_[team_id].is_regrouping = true;
    if (!OccupiesColdStripe(term_, chunk_id)) continue;
    ++occupied_count;
    const TargetClass target = classes_.GetTargetClass(chunk_id);
    if (record.is_single_copy) status_.set_cold_bytes(status_.cold_bytes() + record.length);
    if (target == TargetClass::kStandard) restored_bytes += record.length;
    if (target == TargetClass::kCold && !record.is_single_copy) {
      unreduced_bytes += record.length;
    }
  }
  status_.set_bytes_to_restore(status_.bytes_to_restore() + restored_bytes);
  status_.set_bytes_to_reduce(status_.bytes_to_reduce() + unreduced_bytes);
  if (occupied_count > 0) RequestMoves(stripe);
  // The log removes a stripe without references when its last hold ends.
  if (referenced_count == 0 || restored_bytes > 0) return;
  if (occupied_count == 0) {
    status_.set_stripes_to_replace(status_.stripes_to_replace() + 1);
    if (!term_.GetEncodingState().inactive_reason.empty() ||
        term_.GetParityCensus().GetTotals().unprotected_count + released_chunk_count_ <
            kMaxUnprotectedChunkCount) {
      released_chunk_count_ += referenced_count;
      removals_.Spawn(RemoveStripe(stripe.stripe_id));
    }
    return;
  }
  if (is_undecodable || (!code_ && PredatesZones(stripe))) {
    status_.set_stripes_to_replace(status_.stripes_to_replace() + 1);
    return;
  }
  if (code_) MeasureSpace(stripe, occupied_count, team_id);
}

void ClassSurveyor::MeasureSpace(const Stripe& stripe, size_t occupied_count, TeamId team_id) {
  const uint64_t length = context_.GetChunks().FindChunk(stripe.chunk_ids.back())->length;
  const uint64_t stored_bytes = length * stripe.chunk_ids.size();
  const uint64_t needed_bytes = length * occupied_count *
                                (stripe.data_position_count + stripe.parity_count) /
                                stripe.data_position_count;
  const uint64_t wasted_bytes = stored_bytes - needed_bytes;
  SparseStripe sparse = {stripe.stripe_id,
                         static_cast<double>(wasted_bytes) / static_cast<double>(stored_bytes),
                         wasted_bytes, occupied_count < stripe.GetDataChunkIds().size()};
  TeamSpace& space = team_spaces_[team_id];
  if (!topology_.FitsStripe(stripe) || PredatesZones(stripe) ||
      GetVacancyAge(context_, stripe) >= kReplacementAge) {
    sparse.has_vacancy = true;
    status_.set_stripes_to_replace(status_.stripes_to_replace() + 1);
    std::vector<SparseStripe>& selected_stripes = survey_.sparse_stripes[team_id];
    if (selected_stripes.size() < kMaxSparseStripeCount) selected_stripes.push_back(sparse);
    return;
  }
  space.needed_bytes += needed_bytes;
  space.wasted_bytes += wasted_bytes;
  if (wasted_bytes == 0) return;
  space.stripes.push_back(sparse);
  std::ranges::push_heap(space.stripes, IsSparser);
  if (space.stripes.size() <= kMaxSparseStripeCount) return;
  std::ranges::pop_heap(space.stripes, IsSparser);
  space.stripes.pop_back();
}

void ClassSurveyor::SelectSparseStripes() {
  for (auto& [team_id, space] : team_spaces_) {
    const uint64_t max_wasted_bytes = space.needed_bytes / kWasteDivisor;
    if (space.is_regrouping || space.wasted_bytes <= max_wasted_bytes) continue;
    std::ranges::sort(space.stripes, IsSparser);
    for (const SparseStripe& stripe : space.stripes) {
      if (space.wasted_bytes <= max_wasted_bytes / 2) break;
      space.wasted_bytes -= stripe.wasted_bytes;
      survey_.sparse_stripes[team_id].push_back(stripe);
      if (stripe.has_vacancy) status_.set_stripes_to_replace(status_.stripes_to_replace() + 1);
    }
  }
}

void ClassSurveyor::RequestMoves(const Stripe& stripe) {
  RedundancyTracker& tracker = term_.GetTracker();
  const DiskCatalog& catalog = context_.GetCatalog();
  std::vector<std::pair<ChunkId, DiskList>> members;
  bool is_moving = false;
  bool has_single_copy = false;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    const ChunkRecord& record = *context_.GetChunks().FindChunk(chunk_id);
    has_single_copy |= record.is_single_copy && record.referenced_bytes > 0;
    is_moving |= tracker.GetMoves().contains(chunk_id);
    members.emplace_back(chunk_id, ListGoodDisks(context_, chunk_id));
    if (members.back().second.empty()) return;
  }
  const auto is_movable = [&](ChunkId chunk_id) {
    return tracker.IsChunkOrdinary(chunk_id) ||
           (context_.GetChunks().FindChunk(chunk_id)->is_single_copy &&
            !tracker.FindPriority(chunk_id));
  };
  // The members that are left without a position should be those that can move.
  const auto movable_members = std::ranges::partition(
      members, [&](const auto& member) { return !is_movable(member.first); });
  std::ranges::sort(movable_members, {}, [](const auto& member) {
    return std::pair(member.second.size(), member.first);
  });
  ColdLayout layout(catalog, stripe);
  std::erase_if(members, [&](const auto& member) { return layout.AddMember(member.second); });
  if (members.empty()) return;
  if (has_single_copy) status_.set_crowded_stripes(status_.crowded_stripes() + 1);
  if (is_moving || tracker.GetMoves().size() >= kMaxMoveCount) {
    status_.set_stripes_to_spread(status_.stripes_to_spread() + 1);
    return;
  }
  for (const auto& [chunk_id, disks] : members) {
    if (!is_movable(chunk_id)) continue;
    // Returns the replica that one on `destination` can replace without a loss of racks or zones.
    const auto find_source = [&](DiskIndex destination) {
      return std::ranges::find_if(disks, [&](DiskIndex source) {
        DiskList kept_disks = disks;
        kept_disks.erase(std::ranges::find(kept_disks, source));
        return !catalog.GetSpread(kept_disks).HasRack(catalog.GetDisk(destination).rack) &&
               catalog.KeepsZones(kept_disks, source, destination);
      });
    };
    const std::optional<DiskIndex> destination = ChooseColdDisk(
        catalog, layout, [&](DiskIndex disk) { return find_source(disk) != disks.end(); },
        std::bind_front(&Runtime::GetRandomBelow, &context_.runtime));
    if (!destination) break;
    layout.AddMember({&*destination, 1});
    tracker.RequestMove(chunk_id, {*find_source(*destination), *destination});
    term_.GetStripeSpreads().RecordCopy(chunk_id, *destination);
    is_moving = true;
  }
  if (is_moving) status_.set_stripes_to_spread(status_.stripes_to_spread() + 1);
}

Task<> ClassSurveyor::RemoveStripe(StripeId stripe_id) {
  static auto& removals =
      GetCounter("rackfs_master_vacated_stripes_total",
                 "Stripes that were removed because their chunks changed class");
  proto::ClusterCommand command;
  command.mutable_remove_stripe()->set_stripe_id(stripe_id);
  if ((co_await context_.Propose(std::move(command))).ok()) removals.Increment();
}

}  // namespace rackfs
