#include "master/encoding/class_surveyor.h"

#include <algorithm>
#include <functional>

#include "common/metrics.h"
#include "master/control/placement/stripe_vacancy.h"
#include "master/encoding/cold_moves.h"
#include "master/encoding/stripe_reclaimer.h"
#include "master/encoding/stripe_release.h"
#include "metadata/queries/storage_scan.h"

namespace rackfs {
namespace {

constexpr size_t kStepsPerSlice = 8;
constexpr Duration kSlicePause = 7ms;
constexpr size_t kChunksPerStep = 2048;
constexpr size_t kStripesPerStep = 8;
constexpr size_t kMaxRemovalCount = 32;
constexpr size_t kMaxVacatedStripeCount = 16384;
constexpr size_t kMaxEndangeredChunkCount = 1 << 20;
constexpr size_t kMaxRestoredChunkCount = 1 << 16;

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
  return term.GetContext().GetChunks().FindChunk(chunk_id)->referenced_bytes > 0 &&
         term.GetChunkClasses().GetTargetClass(chunk_id) != TargetClass::kStandard;
}

bool NeedsStandardStripe(LeaderTerm& term, ChunkId chunk_id) {
  const ClusterState& state = term.GetContext().GetState();
  const ChunkRecord* record = state.GetChunks().FindChunk(chunk_id);
  return record != nullptr && record->referenced_bytes > 0 && !record->is_single_copy &&
         !term.GetChunkClasses().compacted_chunk_ids.contains(chunk_id) &&
         !(state.GetStripes().IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD) &&
           OccupiesColdStripe(term, chunk_id));
}

Task<ClassSurvey> ClassSurveyor::RunSurvey(std::optional<ColdCode> code) {
  code_ = code;
  const TimePoint start_time = context_.GetTime();
  classes_.has_standard_parity =
      settings_.enable_parity && term_.GetStripeSpreads().GetCapacity().ChooseShape().has_value();
  co_await ScanFiles();
  co_await CountChunks();
  co_await ExamineStripes();
  co_await removals_.Join();
  if (!context_.IsActive()) co_return ClassSurvey();
  SelectSparseStripes();
  for (auto* stripe_ids : {&classes_.regrouped_stripe_ids, &classes_.dissolved_stripe_ids}) {
    absl::erase_if(*stripe_ids, [&](StripeId stripe_id) {
      return context_.GetState().GetStripes().FindStripe(stripe_id) == nullptr;
    });
  }
  // A pass for the first restored chunks of a conversion would give them narrow stripes.
  if (!std::ranges::includes(classes_.vacated_stripe_ids, vacated_stripe_ids_) ||
      (!is_restoring_copies_ &&
       !std::ranges::includes(classes_.restored_chunk_ids, restored_chunk_ids_))) {
    term_.GetEncodingState().is_pass_requested = true;
  }
  classes_.restored_chunk_ids = std::move(restored_chunk_ids_);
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
  status.set_stripes_to_spread(status_.stripes_to_spread());
  classes_.survey_time = start_time;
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
    if (!NeedsStandardStripe(term_, chunk_id)) {
      has_cold_member |= classes_.GetTargetClass(chunk_id) == TargetClass::kCold;
      continue;
    }
    // A replacement for each member that becomes cold would read the others many times.
    if (code_ && !classes_.awaits_reductions && IsColdCandidate(term_, chunk_id) &&
        !classes_.remainder_chunk_ids.contains(chunk_id)) {
      return;
    }
    has_other_member = true;
  }
  if (!has_cold_member) return;
  if (has_other_member && settings_.enable_parity) {
    if (vacated_stripe_ids_.size() < kMaxVacatedStripeCount)
      vacated_stripe_ids_.insert(stripe.stripe_id);
  } else {
    removals_.Spawn(RemoveStripe(stripe.stripe_id, /*allows_no_parity=*/has_other_member));
  }
}

bool ClassSurveyor::RecordEndangeredMembers(const Stripe& stripe) {
  const auto is_lost = [&](ChunkId id) { return term_.GetTracker().IsChunkAbandoned(id); };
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
  const bool is_dissolved = classes_.dissolved_stripe_ids.contains(stripe.stripe_id);
  bool is_referenced = false;
  absl::btree_set<ChunkId> occupant_ids;
  TeamId team_id = kAdministratorTeamId;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    const ChunkRecord& record = *chunks.FindChunk(chunk_id);
    if (record.referenced_bytes == 0) {
      status_.set_overhead_bytes(status_.overhead_bytes() + record.length);
      continue;
    }
    is_referenced = true;
    team_id = chunks.GetOwner(chunk_id);
    if (record.is_single_copy) status_.set_cold_bytes(status_.cold_bytes() + record.length);
    if (!OccupiesColdStripe(term_, chunk_id)) continue;
    occupant_ids.insert(chunk_id);
    if (is_dissolved) {
      if (record.is_single_copy)
        status_.set_bytes_to_restore(status_.bytes_to_restore() + record.length);
    } else if (!record.is_single_copy && classes_.GetTargetClass(chunk_id) == TargetClass::kCold) {
      status_.set_bytes_to_reduce(status_.bytes_to_reduce() + record.length);
    }
  }
  const Stripe* const stripes[] = {&stripe};
  const bool can_release = PrepareRelease(term_, stripes, occupant_ids).ok();
  if (!occupant_ids.empty() || !can_release) RequestMoves(stripe);
  if (!can_release) {
    RecordLeavingMembers(stripe, occupant_ids);
    return;
  }
  // The log removes a stripe without references when its last hold ends.
  if (!is_referenced) return;
  if (occupant_ids.empty() || is_undecodable || (!code_ && PredatesZones(stripe))) {
    status_.set_stripes_to_replace(status_.stripes_to_replace() + 1);
    if (occupant_ids.empty())
      removals_.Spawn(RemoveStripe(stripe.stripe_id, /*allows_no_parity=*/false));
    return;
  }
  if (code_) MeasureSpace(stripe, occupant_ids.size(), team_id);
}

void ClassSurveyor::RecordLeavingMembers(const Stripe& stripe,
                                         const absl::btree_set<ChunkId>& occupant_ids) {
  // A member without references leaves when its hold ends.
  for (const ChunkId chunk_id : stripe.GetDataChunkIds()) {
    const ChunkRecord& record = *context_.GetChunks().FindChunk(chunk_id);
    if (record.referenced_bytes == 0 || occupant_ids.contains(chunk_id)) continue;
    const Stripe* standard_stripe = context_.GetState().GetStripes().FindCommittedStripe(chunk_id);
    const bool has_copies = !record.is_single_copy &&
                            kStandardRedundancy.IsSatisfied(
                                context_.GetCatalog().GetSpread(ListGoodDisks(context_, chunk_id)));
    const bool needs_stripe = standard_stripe == nullptr && classes_.has_standard_parity;
    if (has_copies && !needs_stripe) continue;
    status_.set_bytes_to_restore(status_.bytes_to_restore() + record.length);
    if (!has_copies) {
      is_restoring_copies_ = true;
    } else if (restored_chunk_ids_.size() < kMaxRestoredChunkCount) {
      restored_chunk_ids_.insert(chunk_id);
    }
  }
}

// A stripe whose members only share hosts stays, because a narrower code takes more space. That
// does not apply while it awaits a reduction, which needs distinct hosts.
bool ClassSurveyor::FitsCluster(const Stripe& stripe) const {
  const auto awaits_reduction = [&](ChunkId chunk_id) {
    return OccupiesColdStripe(term_, chunk_id) &&
           !context_.GetChunks().FindChunk(chunk_id)->is_single_copy;
  };
  return host_topology_.FitsStripe(stripe) ||
         (topology_.FitsStripe(stripe) &&
          std::ranges::none_of(stripe.GetDataChunkIds(), awaits_reduction));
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
  const bool is_regrouped = classes_.regrouped_stripe_ids.contains(stripe.stripe_id);
  space.is_regrouping |= is_regrouped;
  if (is_regrouped || !FitsCluster(stripe) || PredatesZones(stripe) ||
      GetVacancyAge(context_, stripe) >= kReplacementAge) {
    sparse.has_vacancy = true;
    status_.set_stripes_to_replace(status_.stripes_to_replace() + 1);
    std::vector<SparseStripe>& selected_stripes = survey_.sparse_stripes[team_id];
    if (is_regrouped || selected_stripes.size() < kMaxSparseStripeCount)
      selected_stripes.push_back(sparse);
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
  ColdLayout layout(context_.GetCatalog(), stripe);
  bool is_moving = RequestColdMoves(term_, layout, stripe.chunk_ids);
  // Without an unused host, the members must still keep the limits of chunkservers and racks.
  if (!is_moving && host_topology_.HasSharedHost()) {
    layout.AllowSharedHosts();
    is_moving = RequestColdMoves(term_, layout, stripe.chunk_ids);
  }
  if (is_moving) status_.set_stripes_to_spread(status_.stripes_to_spread() + 1);
}

Task<> ClassSurveyor::RemoveStripe(StripeId stripe_id, bool allows_no_parity) {
  static auto& removals =
      GetCounter("rackfs_master_vacated_stripes_total",
                 "Stripes that were removed because their chunks changed class");
  if (co_await RemoveCommittedStripe(term_, settings_, stripe_id, allows_no_parity))
    removals.Increment();
}

}  // namespace rackfs
