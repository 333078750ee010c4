#include "master/encoding/stripe_encoder.h"

#include <algorithm>
#include <tuple>

#include "master/encoding/class_surveyor.h"
#include "master/encoding/encoding_job.h"
#include "master/encoding/stripe_placement.h"
#include "master/encoding/stripe_reclaimer.h"
#include "master/encoding/stripe_release.h"

namespace rackfs {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kSlotPollInterval = 50ms;
// The passes between two complete ones start only the stripes that are full.
constexpr int kPassesPerInterval = 10;
constexpr size_t kChunksPerStep = 32;
constexpr size_t kChunksPerSlice = 8 * kChunksPerStep;
constexpr size_t kStripesPerSlice = 16;

// Without this allowance, a writer of one chunk in each pass would have each chunk encoded 16 times
// before its stripe is wide. Merges may rewrite this many members for each new one and each pass.
constexpr int64_t kMergedMembersPerNewMember = 2;
constexpr int64_t kMergedMembersPerPass = 4;

}  // namespace

StripeEncoder::StripeEncoder(LeaderTerm& term, const MasterSettings& settings,
                             EncodingThrottle& throttle)
    : term_(term),
      context_(term.GetContext()),
      settings_(settings),
      throttle_(throttle),
      jobs_(context_.runtime) {}

Task<> StripeEncoder::RunPasses() {
  term_.GetEncodingState().chunk_bytes = settings_.chunk_bytes;
  planning_time_ = flush_time_ = context_.GetTime();
  for (TimePoint complete_pass_time = flush_time_; context_.IsActive();
       co_await context_.Sleep(kPollInterval)) {
    const absl::StatusOr<StripeShape> shape = RefreshShape();
    // Servers that are too few for new stripes may still have room for the parity of a replacement,
    // and this shape leaves each by itself.
    creates_stripes_ = shape.ok();
    shape_ = shape.value_or(StripeShape{.max_data_count = 1});
    if (!shape.ok() && !(settings_.enable_parity && context_.AllowsChanges() &&
                         context_.GetCatalog().AcceptsNewChunks())) {
      continue;
    }
    const TimePoint now = context_.GetTime();
    // The interval lets new chunks fill their stripes, so replacements alone need not wait for it.
    const Duration interval =
        settings_.parity_interval / (creates_stripes_ ? 1 : kPassesPerInterval);
    if (std::exchange(term_.GetEncodingState().is_pass_requested, false) ||
        now - complete_pass_time >= interval) {
      complete_pass_time = now;
      co_await RunCompletePass();
    } else {
      co_await RunShortPassIfDue(/*allows_narrow_stripes=*/false);
    }
  }
  co_await jobs_.Join();
}

absl::StatusOr<StripeShape> StripeEncoder::RefreshShape() {
  absl::StatusOr<StripeShape> shape;
  if (!settings_.enable_parity) {
    shape = absl::FailedPreconditionError("parity.enable is false");
  } else if (!context_.GetState().HasFeatureLevel(kFeatureLevel4)) {
    shape = absl::FailedPreconditionError("parity needs feature level 4");
  } else if (!context_.AllowsChanges()) {
    shape = absl::FailedPreconditionError("the masters are frozen or unconfirmed");
  } else {
    shape = ChooseStripeShape(term_);
  }
  term_.GetEncodingState().inactive_reason = std::string(shape.status().message());
  return shape;
}

Task<> StripeEncoder::RunCompletePass() {
  StripePlanner planner(shape_);
  merge_debt_ = std::max<int64_t>(merge_debt_ - kMergedMembersPerPass, 0);
  const bool merges_stripes = merge_debt_ == 0 && throttle_.HasFreeSlot();
  planning_time_ = context_.GetTime();
  // A plan is never divided, so stripes go first, and single chunks fill them up.
  co_await PlanReplacements(planner, merges_stripes);
  flush_time_ = context_.GetTime();
  co_await PlanUnprotectedChunks(planner);
  std::vector<StripePlan> replacements;
  for (StripePlan& plan : planner.TakeRemainingPlans()) {
    if (!HasNewChunk(plan)) {
      replacements.push_back(std::move(plan));
    } else {
      co_await StartJob(std::move(plan));
    }
  }
  for (StripePlan& plan : replacements) co_await StartReplacement(std::move(plan));
}

Task<> StripeEncoder::RunShortPassIfDue(bool allows_narrow_stripes) {
  const TimePoint now = context_.GetTime();
  if (now - planning_time_ < settings_.parity_interval / kPassesPerInterval) co_return;
  StripePlanner planner(shape_);
  co_await PlanUnprotectedChunks(planner);
  if (!allows_narrow_stripes || (now - flush_time_ < settings_.parity_interval &&
                                 !term_.GetEncodingState().is_pass_requested)) {
    co_return;
  }
  flush_time_ = now;
  for (StripePlan& plan : planner.TakeRemainingPlans()) co_await StartJob(std::move(plan));
}

Task<> StripeEncoder::PlanUnprotectedChunks(StripePlanner& planner) {
  const ParityCensus& census = term_.GetParityCensus();
  planning_time_ = context_.GetTime();
  if (!creates_stripes_) co_return;
  size_t chunk_count = 0;
  for (size_t page_index = 0; page_index < census.GetPages().size(); ++page_index) {
    if (census.GetPages()[page_index].unprotected_count == 0) continue;
    for (size_t index = 0; index < ParityCensus::kSlotsPerPage; ++index) {
      if (!context_.IsActive()) co_return;
      const auto slot = static_cast<ChunkSlot>(page_index * ParityCensus::kSlotsPerPage + index);
      if (census.LacksParity(slot))
        co_await PlanChunk(planner, context_.GetChunks().GetChunkId(slot), chunk_count);
    }
  }
  // A survey can replace the set during each wait.
  const absl::btree_set<ChunkId>& restored_ids = term_.GetChunkClasses().restored_chunk_ids;
  for (auto entry = restored_ids.begin(); entry != restored_ids.end() && context_.IsActive();) {
    const ChunkId chunk_id = *entry;
    const StripeTable& stripes = context_.GetState().GetStripes();
    if (stripes.FindCommittedStripe(chunk_id) == nullptr &&
        stripes.FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD) != nullptr) {
      co_await PlanChunk(planner, chunk_id, chunk_count);
    }
    entry = restored_ids.upper_bound(chunk_id);
  }
}

Task<> StripeEncoder::PlanChunk(StripePlanner& planner, ChunkId chunk_id, size_t& chunk_count) {
  if (const StripePlan plan = {.members = ListMembers({&chunk_id, 1}), .is_required = true};
      !plan.members.empty()) {
    if (auto full_plan = planner.AddPlan(plan)) co_await StartJob(*std::move(full_plan));
  }
  if (++chunk_count % kChunksPerSlice == 0) {
    co_await context_.EndSlice();
  } else if (chunk_count % kChunksPerStep == 0) {
    co_await context_.EndStep();
  }
}

Task<> StripeEncoder::PlanReplacements(StripePlanner& planner, bool merges_stripes) {
  const auto get_stripes = [this]() -> const StripeTable& {
    return context_.GetState().GetStripes();
  };
  const StripeOutages& outages = term_.GetTracker().GetStripeOutages();
  size_t work_count = 0;
  for (size_t index = 0; context_.IsActive() && index < get_stripes().GetShards().GetPageCount();
       ++index) {
    std::vector<StripeId> stripe_ids;
    const auto& shard = get_stripes().GetShards().GetPage(index);
    const bool is_empty = shard.empty();
    for (const auto& [stripe_id, stripe] : shard) {
      if (stripe.IsCold()) continue;
      if (term_.GetChunkClasses().vacated_stripe_ids.contains(stripe_id) ||
          stripe.vacancy_unix_ms || 2 * stripe.GetDataChunkIds().size() <= shape_.max_data_count ||
          outages.CountAbsentMembers(stripe_id) > 0 || NeedsDivision(stripe)) {
        stripe_ids.push_back(stripe_id);
      }
    }
    for (const StripeId stripe_id : stripe_ids) {
      co_await RunShortPassIfDue(/*allows_narrow_stripes=*/true);
      if (!context_.IsActive()) co_return;
      const Stripe* stripe = get_stripes().FindStripe(stripe_id);
      if (stripe == nullptr || stripe->IsPending()) continue;
      if (const StripePlan plan = PlanReplacement(*stripe, merges_stripes); !plan.members.empty()) {
        if (auto full_plan = planner.AddPlan(plan))
          co_await StartReplacement(*std::move(full_plan));
      }
      if (++work_count % kStripesPerSlice == 0) co_await context_.EndSlice();
    }
    if (!is_empty && ++work_count % kStripesPerSlice == 0) co_await context_.EndSlice();
  }
}

bool StripeEncoder::NeedsDivision(const Stripe& stripe) const {
  const StripeSpreadTracker& spreads = term_.GetStripeSpreads();
  if (!creates_stripes_ || !context_.GetState().HasFeatureLevel(kFeatureLevel5) ||
      spreads.GetCapacity().GetTargetSpread(stripe.chunk_ids.size()) != StripeSpread::kNone) {
    return false;
  }
  const auto entry = spreads.GetWeakStripes().find(stripe.stripe_id);
  return entry != spreads.GetWeakStripes().end() && entry->second == StripeSpread::kNone;
}

StripePlan StripeEncoder::PlanReplacement(const Stripe& stripe, bool merges_stripes) const {
  const std::span<const ChunkId> data_ids = stripe.GetDataChunkIds();
  // The other members cannot rebuild that many.
  const bool is_undecodable = term_.GetTracker().GetStripeOutages().CountAbsentMembers(
                                  stripe.stripe_id) > stripe.parity_count;
  const bool is_required = is_undecodable || NeedsDivision(stripe) ||
                           HasExcessVacancy(context_, stripe) ||
                           (stripe.vacancy_unix_ms && term_.GetWritableSpace().is_nearly_full) ||
                           term_.GetChunkClasses().vacated_stripe_ids.contains(stripe.stripe_id);
  if (!is_required && (!merges_stripes || 2 * data_ids.size() > shape_.max_data_count)) return {};
  StripePlan plan = {
      .members = ListMembers(data_ids), .replaced_count = 1, .is_required = is_required};
  absl::btree_set<ChunkId> chunk_ids;
  for (const StripePlan::Member& member : plan.members) chunk_ids.insert(member.chunk_id);
  const Stripe* const stripes[] = {&stripe};
  return PrepareRelease(term_, stripes, chunk_ids).ok() ? plan : StripePlan();
}

std::vector<StripePlan::Member> StripeEncoder::ListMembers(
    std::span<const ChunkId> chunk_ids) const {
  std::vector<StripePlan::Member> members;
  for (const ChunkId chunk_id : chunk_ids) {
    const ChunkRecord& record = *context_.GetChunks().FindChunk(chunk_id);
    if (!NeedsStandardStripe(term_, chunk_id)) continue;
    if (!context_.GetState().IsEncodable(chunk_id)) return {};
    const DiskList disks = ListGoodDisks(context_, chunk_id);
    if (!kStandardRedundancy.IsSatisfied(context_.GetCatalog().GetSpread(disks)) ||
        kStandardRedundancy.HasSurplus(disks.size())) {
      return {};
    }
    members.push_back({chunk_id, record.length, GetServerSet(context_.GetCatalog(), disks)});
  }
  return members;
}

bool StripeEncoder::HasNewChunk(const StripePlan& plan) const {
  return context_.IsActive() &&
         std::ranges::any_of(plan.members, [&](const StripePlan::Member& member) {
           return context_.GetState().GetStripes().FindCommittedStripe(member.chunk_id) == nullptr;
         });
}

// The replacements can wait for slots for days, and their members have parity meanwhile.
Task<> StripeEncoder::StartReplacement(StripePlan plan) {
  while (true) {
    co_await RunShortPassIfDue(/*allows_narrow_stripes=*/true);
    if (!context_.IsActive() || throttle_.HasFreeSlot()) break;
    co_await context_.Sleep(kSlotPollInterval);
  }
  co_await StartJob(std::move(plan));
}

Task<> StripeEncoder::StartJob(StripePlan plan) {
  const bool has_new_chunk = HasNewChunk(plan);
  while (context_.IsActive() && !throttle_.HasFreeSlot(has_new_chunk))
    co_await context_.Sleep(kSlotPollInterval);
  if (!co_await context_.EndSlice()) co_return;
  // Files may have been deleted during the wait.
  std::erase_if(plan.members, [&](const StripePlan::Member& member) {
    return !NeedsStandardStripe(term_, member.chunk_id);
  });
  if (plan.members.empty()) co_return;
  const uint64_t parity_bytes =
      kStripeParityCount * std::ranges::max(plan.members, {}, &StripePlan::Member::length).length;
  // One job at a time may use all the remaining space: a replacement frees more than it takes, and
  // the members of a stripe that was removed to make room must regain their parity.
  const bool may_use_all_space =
      jobs_.GetRunningCount() == 0 &&
      (plan.replaced_count > 0 || plan.members.size() > kStripeParityCount);
  if (!throttle_.HasSpace(parity_bytes) &&
      !(may_use_all_space && parity_bytes <= term_.GetWritableSpace().byte_count)) {
    co_return;
  }
  for (const StripePlan::Member& member : plan.members) {
    const Stripe* stripe = context_.GetState().GetStripes().FindCommittedStripe(member.chunk_id);
    if (stripe == nullptr) {
      merge_debt_ -= kMergedMembersPerNewMember;
    } else if (!stripe->vacancy_unix_ms) {
      ++merge_debt_;
    }
  }
  const EncodingThrottle::JobId job_id =
      throttle_.AddJob(parity_bytes, plan.members.size(), has_new_chunk);
  jobs_.Spawn(RunJob(std::move(plan), job_id));
}

Task<> StripeEncoder::RunJob(StripePlan plan, EncodingThrottle::JobId job_id) {
  const std::vector<StripePlan> plans = DividePlan(std::move(plan));
  (co_await RepeatWithoutSlowDisks(term_, [&](TimePoint start_time) {
    return EncodePlans(plans, job_id, start_time, {});
  })).IgnoreError();
  throttle_.RemoveJob(job_id);
}

std::vector<StripePlan> StripeEncoder::DividePlan(StripePlan plan) const {
  const Stripe* stripe =
      context_.IsActive()
          ? context_.GetState().GetStripes().FindCommittedStripe(plan.members.front().chunk_id)
          : nullptr;
  if (stripe == nullptr || !NeedsDivision(*stripe)) return {std::move(plan)};
  std::vector<StripePlan> plans((plan.members.size() - 1) / shape_.max_data_count + 1);
  // The members of each server set are dealt out in turn.
  std::ranges::sort(plan.members, {}, [](const StripePlan::Member& member) {
    return std::tie(member.servers, member.chunk_id);
  });
  for (size_t index = 0; index < plan.members.size(); ++index)
    plans[index % plans.size()].members.push_back(plan.members[index]);
  return plans;
}

Task<absl::Status> StripeEncoder::EncodePlans(std::span<const StripePlan> plans,
                                              EncodingThrottle::JobId job_id, TimePoint start_time,
                                              std::vector<proto::CommitStripe> commits) {
  if (plans.empty()) co_return co_await CommitStripes(term_, settings_, std::move(commits));
  proto::StripeCode code;
  code.set_data_position_count(kMaxStripeDataCount);
  std::vector<ChunkId> chunk_ids;
  chunk_ids.reserve(plans.front().members.size());
  for (const StripePlan::Member& member : plans.front().members)
    chunk_ids.push_back(member.chunk_id);
  EncodingJob job(term_, throttle_, job_id,
                  {.place_parity = [&] { return PlaceParity(plans.front()); },
                   .commit_stripe =
                       [&](proto::CommitStripe commit) {
                         commits.push_back(std::move(commit));
                         return EncodePlans(plans.subspan(1), job_id, start_time,
                                            std::move(commits));
                       }});
  co_return co_await job.EncodeStripe(std::move(code), std::move(chunk_ids), start_time);
}

absl::StatusOr<std::vector<DiskList>> StripeEncoder::PlaceParity(const StripePlan& plan) {
  std::vector<ServerSet> member_servers;
  member_servers.reserve(plan.members.size() + kStripeParityCount);
  for (const StripePlan::Member& member : plan.members) member_servers.push_back(member.servers);
  std::vector<DiskList> parity_disks(kStripeParityCount);
  for (DiskList& disks : parity_disks) {
    ASSIGN_OR_RETURN(disks, term_.PlaceParity(StripeOccupancy(member_servers), shape_.spread));
    member_servers.push_back(GetServerSet(context_.GetCatalog(), disks));
  }
  return parity_disks;
}

}  // namespace rackfs
