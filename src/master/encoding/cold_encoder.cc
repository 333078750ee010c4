#include "master/encoding/cold_encoder.h"

#include <algorithm>
#include <cstdlib>
#include <functional>

#include "master/encoding/cold_moves.h"
#include "master/encoding/encoding_job.h"
#include "master/encoding/stripe_release.h"

namespace rackfs {
namespace {

constexpr Duration kPollInterval = 250ms;
// Longer than that of the standard class, whose chunks have no parity while they wait.
constexpr Duration kSlotPollInterval = 200ms;
// While a conversion is under way.
constexpr Duration kBusySurveyInterval = 1s;
// A narrow stripe waits until its team has changed none of its files for this many intervals.
constexpr int kQuietIntervalCount = 12;
constexpr Duration kMaxPassDuration = 6h;
// For this long after `wait-healthy --encoded` has asked, nothing waits for further chunks.
constexpr Duration kRequestLifetime = 10s;
// A job whose moves fail this often is left to a later pass.
constexpr int kMaxMoveRoundCount = 3;

bool HasPendingWork(const proto::ColdStatus& status) {
  return status.bytes_to_encode() + status.bytes_to_reduce() + status.bytes_to_restore() +
             status.stripes_to_replace() + status.stripes_to_spread() >
         0;
}

std::vector<ChunkId> ListChunkIds(std::span<const ColdPlan> plans) {
  std::vector<ChunkId> chunk_ids;
  for (const ColdPlan& plan : plans) {
    for (const ColdPlan::Member& member : plan.members) chunk_ids.push_back(member.chunk_id);
  }
  return chunk_ids;
}

// Moves replicas until each chunk has a position in a stripe of `code`. That precedes the commit,
// because from then on only the cold stripe decodes them. `term` must outlive the call.
Task<> SpreadChunks(LeaderTerm& term, ColdCode code, std::vector<ChunkId> chunk_ids) {
  LeaderContext& context = term.GetContext();
  const auto is_moving = [&](ChunkId id) { return term.GetTracker().GetMoves().contains(id); };
  for (int round = 0; round < kMaxMoveRoundCount && context.IsActive(); ++round) {
    if (!RequestColdMoves(term, code.CreateLayout(context.GetCatalog()), chunk_ids)) break;
    while (co_await context.Sleep(kPollInterval) && std::ranges::any_of(chunk_ids, is_moving)) {
    }
  }
}

}  // namespace

Task<> ColdEncoder::RunPasses() {
  jobs_.Spawn(RunSurveys());
  while (co_await context_.Sleep(kPollInterval)) {
    if (!survey_) continue;
    ClassSurvey survey = *std::exchange(survey_, std::nullopt);
    if (const std::optional<ColdCode> code = RefreshCode())
      co_await RunPass(std::move(survey), *code);
  }
  co_await jobs_.Join();
}

Task<> ColdEncoder::RunSurveys() {
  uint64_t rule_version = 0;
  TimePoint start_time = TimePoint::min();
  TimePoint due_time = TimePoint::min();
  TimePoint earliest_time = TimePoint::min();
  bool had_outage = false;
  uint64_t zone_version = 0;
  size_t lost_count = 0;
  while (co_await context_.Sleep(kPollInterval)) {
    // Each of these can change the spread of a stripe, or make room for its members.
    const bool has_outage = !term_.GetTracker().GetStripeOutages().GetMargins().empty();
    const uint64_t latest_zone_version = context_.GetCatalog().GetZoneVersion();
    // A further loss can make a stripe undecodable, whose other members then need three copies.
    const size_t latest_lost_count = term_.GetTracker().GetLostChunkIds().size();
    if (latest_lost_count > lost_count || (had_outage && !has_outage) ||
        zone_version != latest_zone_version || classes_.has_changed_single_copy ||
        !classes_.compacted_chunk_ids.empty()) {
      due_time = std::min(due_time, earliest_time);
    }
    lost_count = latest_lost_count;
    had_outage = has_outage;
    zone_version = latest_zone_version;
    const uint64_t latest_version = state_.GetStorageRuleVersion();
    if (latest_version == 0 || (latest_version == rule_version && context_.GetTime() < due_time &&
                                classes_.request_time <= start_time)) {
      continue;
    }
    const std::optional<ColdCode> code = RefreshCode();
    if (!context_.AllowsChanges()) continue;
    rule_version = latest_version;
    start_time = context_.GetTime();
    classes_.has_changed_single_copy = false;
    ClassSurveyor surveyor(term_, state_, settings_);
    ClassSurvey survey = co_await surveyor.RunSurvey(code);
    if (survey.has_chunks_to_encode || !survey.sparse_stripes.empty()) survey_ = std::move(survey);
    const TimePoint now = context_.GetTime();
    earliest_time =
        now + std::max(std::min(kBusySurveyInterval, settings_.parity_interval), now - start_time);
    due_time = HasPendingWork(classes_.status)
                   ? earliest_time
                   : std::max(earliest_time, now + settings_.parity_interval);
  }
}

std::optional<ColdCode> ColdEncoder::RefreshCode() {
  absl::StatusOr<ColdCode> code = ChooseColdCode(context_.GetCatalog());
  if (!context_.AllowsChanges()) {
    code = absl::FailedPreconditionError("the masters are frozen or unconfirmed");
  }
  classes_.status.set_code(code.ok() ? code->Describe() : "");
  classes_.status.set_inactive_reason(std::string(code.status().message()));
  return code.ok() ? std::optional(*code) : std::nullopt;
}

Task<> ColdEncoder::RunPass(ClassSurvey survey, ColdCode code) {
  Teams teams;
  ScanPacer pacer(context_);
  for (const auto& [team_id, stripes] : survey.sparse_stripes) {
    ColdPlanner& planner =
        teams.try_emplace(team_id, TeamPlans{{context_.GetCatalog(), code}}).first->second.planner;
    for (const SparseStripe& stripe : stripes) {
      if (!co_await pacer.EndStep()) co_return;
      if (std::optional<ColdPlan> plan = ListOccupants(stripe.stripe_id)) {
        planner.AddSparseStripe(*std::move(plan), stripe.has_vacancy);
      }
    }
  }
  const bool has_seen_all_files = co_await PlanChunks(teams, code);
  co_await PlanRemainders(teams, code, has_seen_all_files);
  planned_chunk_ids_.clear();
}

std::optional<ColdPlan> ColdEncoder::ListOccupants(StripeId stripe_id) const {
  const Stripe* stripe = context_.GetState().GetStripes().FindStripe(stripe_id);
  if (stripe == nullptr) return std::nullopt;
  ColdPlan plan = {.replaced_stripe_id = stripe_id};
  absl::btree_set<ChunkId> chunk_ids;
  for (const ChunkId chunk_id : stripe->GetDataChunkIds()) {
    if (!OccupiesColdStripe(term_, chunk_id)) continue;
    const DiskList disks = ListGoodDisks(context_, chunk_id);
    if (disks.empty() || running_chunk_ids_.contains(chunk_id) ||
        !context_.GetState().IsEncodable(chunk_id)) {
      return std::nullopt;
    }
    plan.members.push_back(
        {chunk_id, context_.GetChunks().FindChunk(chunk_id)->length, disks, stripe_id});
    chunk_ids.insert(chunk_id);
  }
  if (chunk_ids.empty() || !PrepareRelease(term_, {&stripe, 1}, chunk_ids).ok())
    return std::nullopt;
  return plan;
}

Task<bool> ColdEncoder::PlanChunks(Teams& teams, ColdCode code) {
  const int64_t quiet_ms = ToMilliseconds(kQuietIntervalCount * settings_.parity_interval);
  ScanPacer pacer(context_);
  std::vector<ColdPlan> plans;
  const auto plan_chunk = [&](ChunkId chunk_id, const metadata::StorageScanner::FileUse& use) {
    if (!use.is_due || !IsColdCandidate(term_, chunk_id) || planned_chunk_ids_.contains(chunk_id) ||
        running_chunk_ids_.contains(chunk_id)) {
      return;
    }
    TeamPlans& team = teams
                          .try_emplace(context_.GetChunks().GetOwner(chunk_id),
                                       TeamPlans{{context_.GetCatalog(), code}})
                          .first->second;
    // A change time far in the future is from a wrong clock, and says nothing about the team.
    const bool is_recent = std::abs(use.age_ms) < quiet_ms &&
                           classes_.request_time < context_.GetTime() - kRequestLifetime;
    team.is_growing |= is_recent;
    const DiskList disks = ListGoodDisks(context_, chunk_id);
    if (!context_.GetState().IsEncodable(chunk_id) || disks.size() < kReplicaCount) {
      team.is_blocked |= !is_recent && !disks.empty();
      return;
    }
    planned_chunk_ids_.insert(chunk_id);
    const uint64_t length = context_.GetChunks().FindChunk(chunk_id)->length;
    if (auto plan =
            team.planner.AddChunk({.chunk_id = chunk_id,
                                   .length = length,
                                   .disks = disks,
                                   .is_required = classes_.compacted_chunk_ids.contains(chunk_id)}))
      plans.push_back(*std::move(plan));
  };
  // No linked file uses these yet.
  for (const ChunkId chunk_id : classes_.compacted_chunk_ids)
    plan_chunk(chunk_id, {.is_cold = true, .is_due = true, .age_ms = quiet_ms});
  const bool is_continuation = scanner_.has_value();
  metadata::StorageScanner scanner =
      std::exchange(scanner_, std::nullopt).value_or(metadata::StorageScanner());
  const TimePoint end_time = context_.GetTime() + kMaxPassDuration;
  while (!scanner.IsFinished()) {
    if (!co_await pacer.EndStep() || context_.GetTime() >= end_time) {
      scanner_ = scanner;
      co_return false;
    }
    scanner.ScanStep(state_.GetTables(), context_.liveness.GetClusterTimeMs(), plan_chunk);
    for (const ColdPlan& plan : std::exchange(plans, {}))
      co_await StartJob(std::vector(1, plan), code);
  }
  co_return !is_continuation;
}

Task<> ColdEncoder::PlanRemainders(Teams& teams, ColdCode code, bool has_seen_all_files) {
  absl::btree_set<ChunkId> remainder_chunk_ids;
  ScanPacer pacer(context_);
  for (auto& [team_id, team] : teams) {
    if (!co_await pacer.EndStep()) co_return;
    if (team.is_blocked) continue;
    const WritableSpace space = term_.GetWritableSpace();
    // Below feature level 5, the log could refuse the second commit of a regrouping.
    const bool allows_regrouping =
        !space.is_nearly_full && context_.GetState().HasFeatureLevel(kFeatureLevel5);
    ColdPlanner::Remainder remainder = team.planner.TakeRemainder(
        allows_regrouping ? space.byte_count / kWritableSpaceDivisor : 0);
    remainder_chunk_ids.insert(remainder.chunk_ids.begin(), remainder.chunk_ids.end());
    for (ColdPlanner::Regrouping& regrouping : remainder.regroupings) {
      if (!context_.IsActive()) co_return;
      PrepareRegrouping(regrouping);
      if (!regrouping.plans.empty()) co_await StartJob(std::move(regrouping.plans), code);
    }
    for (const ColdPlan& plan : remainder.plans) {
      if (plan.replaced_stripe_id == 0 && (team.is_growing || !has_seen_all_files) &&
          std::ranges::none_of(plan.members, &ColdPlan::Member::is_required)) {
        continue;
      }
      co_await StartJob(std::vector(1, plan), code);
    }
  }
  if (has_seen_all_files) classes_.remainder_chunk_ids = std::move(remainder_chunk_ids);
}

void ColdEncoder::PrepareRegrouping(const ColdPlanner::Regrouping& regrouping) {
  absl::btree_set<StripeId> stripe_ids = classes_.dissolved_stripe_ids;
  stripe_ids.insert(regrouping.dissolved_stripe_ids.begin(), regrouping.dissolved_stripe_ids.end());
  uint64_t byte_count = 0;
  for (const StripeId stripe_id : stripe_ids) {
    const Stripe* stripe = context_.GetState().GetStripes().FindStripe(stripe_id);
    if (stripe == nullptr) continue;
    for (const ChunkId chunk_id : stripe->GetDataChunkIds()) {
      const ChunkRecord& record = *context_.GetChunks().FindChunk(chunk_id);
      if (record.referenced_bytes > 0) byte_count += record.length;
    }
  }
  if (!throttle_.HasSpace(byte_count)) return;
  classes_.dissolved_stripe_ids = std::move(stripe_ids);
  classes_.regrouped_stripe_ids.insert(regrouping.stripe_ids.begin(), regrouping.stripe_ids.end());
}

std::optional<uint64_t> ColdEncoder::AdmitParity(std::span<const ColdPlan> plans,
                                                 const ColdCode& code) {
  uint64_t parity_bytes = 0;
  for (const ColdPlan& plan : plans) {
    parity_bytes +=
        code.parity_count * std::ranges::max(plan.members, {}, &ColdPlan::Member::length).length;
  }
  // Earlier stripes free their space only after a backup, and must not fill the cluster until then.
  const uint64_t waiting_bytes =
      plans.front().replaced_stripe_id != 0
          ? term_.GetParityCensus().GetTotals().held_bytes
          : classes_.status.bytes_to_reduce() / code.data_count * code.parity_count;
  const uint64_t byte_count = (parity_bytes + waiting_bytes) / kReplicaCount;
  if (plans.front().replaced_stripe_id == 0) {
    classes_.awaits_reductions =
        byte_count > term_.GetWritableSpace().byte_count / kWritableSpaceDivisor;
  }
  // Compaction and a narrower stripe free more than they take, so one job at a time may use all the
  // space. Stripes with another code can be larger.
  const Stripe* old_stripe =
      context_.GetState().GetStripes().FindStripe(plans.front().replaced_stripe_id);
  const bool is_narrower =
      plans.size() == 1 && old_stripe != nullptr &&
      plans.front().members.size() + code.parity_count < old_stripe->chunk_ids.size();
  const bool may_use_all_space =
      running_chunk_ids_.empty() &&
      (is_narrower || std::ranges::any_of(plans.front().members, &ColdPlan::Member::is_required));
  if (!throttle_.HasSpace(byte_count) &&
      !(may_use_all_space && byte_count <= term_.GetWritableSpace().byte_count)) {
    return std::nullopt;
  }
  return parity_bytes / kReplicaCount;
}

Task<> ColdEncoder::StartJob(std::vector<ColdPlan> plans, ColdCode code) {
  while (context_.IsActive() && !throttle_.HasFreeSlot())
    co_await context_.Sleep(kSlotPollInterval);
  if (!co_await context_.EndSlice()) co_return;
  const std::vector<ChunkId> chunk_ids = ListChunkIds(plans);
  for (const ChunkId chunk_id : chunk_ids) planned_chunk_ids_.erase(chunk_id);
  // Files may have been deleted or moved during the wait. The next pass plans the others again.
  const auto is_unchanged = [&](const ColdPlan::Member& member) {
    if (member.stripe_id == 0) return IsColdCandidate(term_, member.chunk_id);
    return context_.GetState().GetStripes().FindStripe(member.stripe_id) != nullptr &&
           OccupiesColdStripe(term_, member.chunk_id);
  };
  for (const ColdPlan& plan : plans) {
    if (!std::ranges::all_of(plan.members, is_unchanged)) co_return;
  }
  const std::optional<uint64_t> parity_bytes = AdmitParity(plans, code);
  if (!parity_bytes || code.Describe() != classes_.status.code()) co_return;
  running_chunk_ids_.insert(chunk_ids.begin(), chunk_ids.end());
  const EncodingThrottle::JobId job_id =
      throttle_.AddJob(*parity_bytes, plans.front().members.size());
  jobs_.Spawn(RunJob(std::move(plans), code, job_id));
}

Task<> ColdEncoder::RunJob(std::vector<ColdPlan> plans, ColdCode code,
                           EncodingThrottle::JobId job_id) {
  const std::vector<ChunkId> chunk_ids = ListChunkIds(plans);
  if (plans.front().replaced_stripe_id == 0) co_await SpreadChunks(term_, code, chunk_ids);
  (co_await RepeatWithoutSlowDisks(term_, [&](TimePoint start_time) {
    return EncodePlans(plans, code, job_id, start_time, {});
  })).IgnoreError();
  throttle_.RemoveJob(job_id);
  for (const ChunkId chunk_id : chunk_ids) running_chunk_ids_.erase(chunk_id);
}

Task<absl::Status> ColdEncoder::EncodePlans(std::span<const ColdPlan> plans, ColdCode code,
                                            EncodingThrottle::JobId job_id, TimePoint start_time,
                                            std::vector<proto::CommitStripe> commits) {
  if (plans.empty()) co_return co_await CommitStripes(term_, settings_, std::move(commits));
  // Each stripe stays pending during the later ones, and is aborted if one of those fails.
  EncodingJob job(term_, throttle_, job_id,
                  {.place_parity = [&] { return PlaceParity(plans.front(), code); },
                   .commit_stripe =
                       [&](proto::CommitStripe commit) {
                         commits.push_back(std::move(commit));
                         return EncodePlans(plans.subspan(1), code, job_id, start_time,
                                            std::move(commits));
                       }});
  co_return co_await job.EncodeStripe(code.Encode(), ListChunkIds(plans.first(1)), start_time);
}

absl::StatusOr<std::vector<DiskList>> ColdEncoder::PlaceParity(const ColdPlan& plan,
                                                               const ColdCode& code) {
  DiskCatalog& catalog = context_.GetCatalog();
  ColdLayout layout = code.CreateLayout(catalog);
  for (const ColdPlan::Member& member : plan.members) {
    if (!layout.AddMember(ListGoodDisks(context_, member.chunk_id))) {
      return absl::AbortedError(
          absl::StrFormat("a member has no replica within the limits of the code: chunk_id=%016x",
                          member.chunk_id));
    }
  }
  ASSIGN_OR_RETURN(const DiskList disks,
                   PlaceColdParity(catalog, std::move(layout), code.parity_count,
                                   std::bind_front(&Runtime::GetRandomBelow, &context_.runtime)));
  std::vector<DiskList> parity_disks;
  for (const DiskIndex disk : disks) {
    catalog.AddLoad(disk);
    parity_disks.push_back({disk});
  }
  return parity_disks;
}

}  // namespace rackfs
