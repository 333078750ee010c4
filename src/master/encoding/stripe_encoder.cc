#include "master/encoding/stripe_encoder.h"

#include <algorithm>
#include <cmath>

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "master/encoding/encoding_job.h"

namespace rackfs {
namespace {

constexpr ChunkSlot kSlotsPerStep = 128;
constexpr ChunkSlot kSlotsPerSlice = 16 * kSlotsPerStep;
constexpr size_t kMaxJobCount = 1024;
constexpr size_t kDisksPerJob = 8;

// Members get distinct servers if a full stripe then needs at most this part of the servers.
constexpr size_t kDistinctServerDivisor = 2;

// A stripe is replaced once this part of its data members is vacant, or one has been for this long.
constexpr size_t kVacancyDivisor = 16;
constexpr Duration kMaxVacancyAge = 80 * 24h;

bool LacksParity(const ClusterState& state, ChunkSlot slot) {
  const ChunkTable& chunks = state.GetChunks();
  return chunks.IsSlotUsed(slot) && chunks.GetRecords()[slot].referenced_bytes > 0 &&
         state.GetStripes().FindCommittedStripe(chunks.GetChunkId(slot)) == nullptr;
}

void PublishUnprotectedCount(double chunk_count) {
  static auto& gauge = GetGauge("rackfs_master_chunks_without_parity",
                                "Referenced chunks without parity in the latest search, or NaN");
  gauge.Set(chunk_count);
}

}  // namespace

StripeEncoder::StripeEncoder(LeaderTerm& term, std::function<bool()> is_rebuild_waiting)
    : term_(term),
      context_(term.GetContext()),
      is_rebuild_waiting_(std::move(is_rebuild_waiting)),
      rates_(context_, term.GetBudget(),
             std::bind_front(&StripeEncoder::GetEncodingFraction, this)),
      jobs_(context_.runtime) {}

Task<> StripeEncoder::RunPasses(Duration interval) {
  for (TimePoint start_time = context_.GetTime();
       co_await context_.Sleep(start_time + interval - context_.GetTime());) {
    start_time = context_.GetTime();
    if (const auto options = ChooseOptions()) {
      co_await RunPass(*options);
    } else {
      PublishUnprotectedCount(NAN);
    }
  }
  co_await jobs_.Join();
  PublishUnprotectedCount(NAN);
}

double StripeEncoder::GetEncodingFraction() const {
  if (!context_.AllowsChanges() || term_.GetMonitor().IsRepairHeld() ||
      term_.HasWaitingUrgentRepairs() || is_rebuild_waiting_()) {
    return 0;
  }
  const proto::BackgroundPolicy& policy = context_.GetState().GetBackgroundPolicy();
  return GetRateFraction(policy.has_rebalance_rate(), policy.rebalance_rate());
}

std::optional<StripePlanner::Options> StripeEncoder::ChooseOptions() const {
  const DiskCatalog& catalog = context_.GetCatalog();
  absl::flat_hash_set<ServerIndex> servers;
  for (const DiskIndex disk : catalog.GetWritableDisks())
    servers.insert(catalog.GetDisk(disk).server);
  if (!context_.GetState().HasFeatureLevel(kFeatureLevel4) || !context_.AllowsChanges() ||
      servers.size() <= kReplicaCount || catalog.GetWritableRacks().size() < kReplicaCount) {
    return std::nullopt;
  }
  StripePlanner::Options options;
  options.requires_distinct_servers =
      (options.data_position_count + options.parity_count) * kReplicaCount <=
      servers.size() / kDistinctServerDivisor;
  return options;
}

Task<> StripeEncoder::RunPass(StripePlanner::Options options) {
  StripePlanner planner(options);
  uint64_t unprotected_count = 0;
  for (ChunkSlot slot = 0;
       context_.IsActive() && slot < context_.GetChunks().GetRecords().GetSize(); ++slot) {
    const ChunkTable& chunks = context_.GetChunks();
    const StripePlan part =
        chunks.IsSlotUsed(slot) ? PlanChunk(chunks.GetChunkId(slot)) : StripePlan();
    if (LacksParity(context_.GetState(), slot)) ++unprotected_count;
    if (!part.members.empty()) {
      if (auto plan = planner.AddPlan(part)) co_await StartJob(options, *std::move(plan));
    }
    if (slot % kSlotsPerSlice == 0) {
      co_await context_.EndSlice();
    } else if (slot % kSlotsPerStep == 0) {
      co_await context_.EndStep();
    }
  }
  PublishUnprotectedCount(static_cast<double>(unprotected_count));
  for (StripePlan& plan : planner.TakeRemainingPlans()) co_await StartJob(options, std::move(plan));
}

StripePlan StripeEncoder::PlanChunk(ChunkId chunk_id) const {
  const Stripe* stripe = context_.GetState().GetStripes().FindCommittedStripe(chunk_id);
  if (stripe == nullptr) return {.members = ListMembers({&chunk_id, 1}), .is_required = true};
  return chunk_id == stripe->chunk_ids.back() ? PlanReplacement(*stripe) : StripePlan();
}

StripePlan StripeEncoder::PlanReplacement(const Stripe& stripe) const {
  const std::span<const ChunkId> data_ids = stripe.GetDataChunkIds();
  bool is_required = false;
  if (stripe.vacancy_unix_ms) {
    const size_t vacant_count = std::ranges::count(data_ids, kStripeOwner, [&](ChunkId chunk_id) {
      return context_.GetChunks().GetOwner(chunk_id);
    });
    is_required = vacant_count * kVacancyDivisor >= data_ids.size() ||
                  context_.liveness.GetClusterTimeMs() - *stripe.vacancy_unix_ms >=
                      ToMilliseconds(kMaxVacancyAge);
  }
  if (!is_required && 2 * data_ids.size() > stripe.data_position_count) return {};
  return {.members = ListMembers(data_ids), .replaced_count = 1, .is_required = is_required};
}

std::vector<StripePlan::Member> StripeEncoder::ListMembers(
    std::span<const ChunkId> chunk_ids) const {
  std::vector<StripePlan::Member> members;
  for (const ChunkId chunk_id : chunk_ids) {
    const ChunkRecord& record = *context_.GetChunks().FindChunk(chunk_id);
    if (record.referenced_bytes == 0) continue;
    if (!context_.GetState().IsEncodable(chunk_id)) return {};
    const DiskList disks = ListGoodDisks(context_, chunk_id);
    if (disks.size() != kReplicaCount) return {};
    members.push_back({chunk_id, record.length, GetServerSet(context_.GetCatalog(), disks)});
  }
  return members;
}

Task<> StripeEncoder::StartJob(StripePlanner::Options options, StripePlan plan) {
  const size_t disk_count = context_.GetCatalog().GetWritableDisks().size();
  co_await jobs_.WaitForCapacity(std::min(disk_count / kDisksPerJob + 1, kMaxJobCount));
  jobs_.Spawn(RunJob(options, std::move(plan)));
}

Task<> StripeEncoder::RunJob(StripePlanner::Options options, StripePlan plan) {
  static auto& commits =
      GetCounter("rackfs_master_encoded_stripes_total", "Stripes that were verified and committed");
  static auto& failures =
      GetCounter("rackfs_master_failed_stripes_total", "Attempts to encode a stripe that failed");
  EncodingJob job(term_, rates_, options);
  const absl::Status status = co_await job.EncodeStripe(std::move(plan));
  (status.ok() ? commits : failures).Increment();
  if (status.ok()) co_return;
  spdlog::log(absl::IsDataLoss(status) ? spdlog::level::warn : spdlog::level::info,
              "encoding failed: {}", status.ToString());
}

}  // namespace rackfs
