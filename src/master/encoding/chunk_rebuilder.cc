#include "master/encoding/chunk_rebuilder.h"

#include <algorithm>
#include <functional>
#include <memory>

#include <spdlog/spdlog.h>

#include "master/encoding/stripe_placement.h"
#include "master/encoding/stripe_sources.h"
#include "protocol/stripe_layout.h"

namespace rackfs {
namespace {

constexpr Duration kScanInterval = 500ms;
// Lets one pass use the rates of all tasks that end at about the same time.
constexpr Duration kMinPassInterval = 20ms;
constexpr size_t kStripesPerSlice = 64;
constexpr size_t kPlansPerSlice = 16;
constexpr size_t kMaxCandidateCount = 1024;
// A pass ends after this many candidates for which too little is free.
constexpr size_t kMaxBlockedCount = 256;
constexpr size_t kDestinationSampleCount = 64;
// The rate of a task is fixed, so a slow one would outlast the others and prolong the repair.
constexpr double kMinRateFraction = 0.7;
// A cold stripe is urgent once its margin is below its parity count divided by this.
constexpr int kUrgentMarginDivisor = 4;
constexpr Duration kMinBackoff = 1s;
constexpr Duration kMaxBackoff = 10min;

}  // namespace

ChunkRebuilder::ChunkRebuilder(LeaderTerm& term)
    : term_(term),
      context_(term.GetContext()),
      outages_(term.GetTracker().GetStripeOutages()),
      task_end_(context_.runtime),
      tasks_(context_.runtime) {}

Task<> ChunkRebuilder::RebuildContinuously() {
  while (co_await context_.Sleep(kMinPassInterval)) {
    absl::erase_if(attempts_, [&](const auto& entry) {
      return entry.second.next_time != kNoDeadline && !outages_.GetMembers().contains(entry.first);
    });
    std::vector<Candidate> candidates;
    if (GetRebuildFraction() > 0) candidates = co_await ListCandidates();
    if (!co_await StartTasks(std::move(candidates)))
      co_await task_end_.Wait(context_.GetTime() + kScanInterval);
  }
  co_await tasks_.Join();
}

double ChunkRebuilder::GetRebuildFraction() const {
  const proto::BackgroundPolicy& policy = context_.GetState().GetBackgroundPolicy();
  return context_.AllowsChanges() ? GetRateFraction(policy.has_repair_rate(), policy.repair_rate())
                                  : 0;
}

ChunkRebuilder::Attempts ChunkRebuilder::GetAttempts(ChunkId chunk_id) const {
  const auto entry = attempts_.find(chunk_id);
  return entry == attempts_.end() ? Attempts() : entry->second;
}

bool ChunkRebuilder::NeedsRebuild(const Candidate& candidate) const {
  const ChunkId chunk_id = candidate.chunk_id;
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr) return false;
  const bool is_lost = term_.GetTracker().GetLostChunkIds().contains(chunk_id);
  if (!candidate.is_urgent) return is_lost && !term_.GetMonitor().IsRepairHeld();
  // A last replica is repaired once the others are overdue, so a chunk without any waits no longer.
  return is_lost || std::ranges::all_of(
                        context_.GetChunks().GetReplicas(chunk_id), [&](const Replica& replica) {
                          return replica.state == ReplicaState::kMissing ||
                                 context_.GetCatalog().GetDisk(replica.disk_index).condition >=
                                     DiskCondition::kOverdue;
                        });
}

Task<std::vector<ChunkRebuilder::Candidate>> ChunkRebuilder::ListCandidates() {
  const auto& margins = outages_.GetMargins();
  std::vector<Candidate> candidates;
  size_t stripe_count = 0;
  for (auto entry = margins.begin();
       entry != margins.end() && candidates.size() < kMaxCandidateCount;) {
    const auto [margin, stripe_id] = *entry;
    if (const Stripe* stripe = context_.GetState().GetStripes().FindStripe(stripe_id))
      AppendCandidates(*stripe, margin, candidates);
    if (++stripe_count % kStripesPerSlice == 0 && !co_await context_.EndSlice()) break;
    entry = margins.upper_bound({margin, stripe_id});
  }
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::pair(candidate.margin, candidate.chunk_id);
  });
  co_return candidates;
}

void ChunkRebuilder::AppendCandidates(const Stripe& stripe, int margin,
                                      std::vector<Candidate>& candidates) const {
  const StripeOutages::ChunkIdList chunk_ids = outages_.ListAbsentMembers(stripe.stripe_id);
  // Damaged replicas may suffice for each block.
  if (margin < 0 && std::ranges::count_if(
                        chunk_ids,
                        [&](ChunkId chunk_id) {
                          return context_.GetChunks().FindChunk(chunk_id) == nullptr ||
                                 SelectSources(chunk_id, /*attempt_count=*/0).empty();
                        }) > stripe.parity_count) {
    return;
  }
  for (const ChunkId chunk_id : chunk_ids) {
    if (GetAttempts(chunk_id).next_time == kNoDeadline) ++margin;
  }
  for (const ChunkId chunk_id : chunk_ids) {
    const Candidate candidate = {
        margin, chunk_id, !stripe.IsCold() || kUrgentMarginDivisor * margin < stripe.parity_count};
    if (GetAttempts(chunk_id).next_time > context_.GetTime() || !NeedsRebuild(candidate)) continue;
    candidates.push_back(candidate);
    ++margin;
  }
}

Task<bool> ChunkRebuilder::StartTasks(std::vector<Candidate> candidates) {
  if (co_await StartUnblockedTasks(candidates)) co_return true;
  term_.GetDispatcher().SetRebuildWaiting(!candidates.empty());
  if (candidates.empty()) co_return false;
  const Candidate first_candidate = candidates.front();
  // In a small cluster a stripe has room in only one rack, and the emptiest would get most members.
  // A later move costs a k-th of a rebuild.
  for (Candidate& candidate : candidates) candidate.may_crowd_rack = true;
  if (co_await StartUnblockedTasks(candidates)) co_return true;
  co_return co_await WaitForRate(first_candidate);
}

Task<bool> ChunkRebuilder::StartUnblockedTasks(std::vector<Candidate>& candidates) {
  bool has_started = false;
  std::vector<Candidate> blocked_candidates;
  size_t plan_count = 0;
  for (const Candidate& candidate : candidates) {
    if (!context_.IsActive() || blocked_candidates.size() == kMaxBlockedCount) break;
    // The others must not take the rates for which an urgent member waits.
    if (!blocked_candidates.empty() && blocked_candidates.front().is_urgent &&
        blocked_candidates.front().margin < candidate.margin) {
      break;
    }
    if (std::optional<RepairTask> task = PlanTask(candidate)) {
      const uint64_t rate = GetAvailableRate(task->resources);
      if (static_cast<double>(rate) >
          kMinRateFraction * GetRebuildFraction() * GetMinCapacity(task->resources)) {
        term_.GetBudget().ReserveRate(task->resources, rate);
        StartTask(candidate, *std::move(task), rate);
        has_started = true;
      } else {
        blocked_candidates.push_back(candidate);
      }
    }
    if (++plan_count % kPlansPerSlice == 0) co_await context_.EndSlice();
  }
  candidates = std::move(blocked_candidates);
  co_return has_started;
}

Task<bool> ChunkRebuilder::WaitForRate(Candidate candidate) {
  // The queued copies of a repair would never leave enough free. They cost a k-th of a rebuild, so
  // only an urgent one competes with them.
  if (!context_.IsActive() ||
      (term_.HasWaitingUrgentRepairs() ? !candidate.is_urgent : running_count_ > 0)) {
    co_return false;
  }
  std::optional<RepairTask> task = PlanTask(candidate);
  if (!task) co_return false;
  const absl::StatusOr<uint64_t> rate = co_await term_.GetRateQueue().ReserveRate(
      task->resources, std::bind_front(&ChunkRebuilder::GetRebuildFraction, this));
  if (rate.ok()) StartTask(candidate, *std::move(task), *rate);
  co_return rate.ok();
}

void ChunkRebuilder::StartTask(const Candidate& candidate, RepairTask task,
                               uint64_t bytes_per_second) {
  task.bytes_per_second = bytes_per_second;
  task.rate_fraction = GetRebuildFraction();
  attempts_[candidate.chunk_id].next_time = kNoDeadline;
  ++running_count_;
  term_.GetStripeSpreads().RecordCopy(candidate.chunk_id, task.destination.value());
  tasks_.Spawn(RunTask(candidate, std::move(task)));
}

Task<> ChunkRebuilder::RunTask(Candidate candidate, RepairTask task) {
  if (context_.IsActive() && NeedsRebuild(candidate)) {
    spdlog::log(candidate.is_urgent ? spdlog::level::warn : spdlog::level::debug,
                "decoding a chunk that has no intact replica: chunk_id={:016x}",
                candidate.chunk_id);
    // The dispatcher activates the rate once the task is logged.
    term_.GetBudget().GetActiveRates().ReleaseRate(task.resources, task.bytes_per_second);
    co_await term_.GetDispatcher().RunCopyTask(std::move(task));
  } else {
    term_.GetBudget().ReleaseRate(task.resources, task.bytes_per_second);
  }
  Attempts& attempts = attempts_[candidate.chunk_id];
  ++attempts.count;
  attempts.next_time = context_.GetTime() + attempts.delays.AdvanceDelay(kMinBackoff, kMaxBackoff);
  --running_count_;
  task_end_.NotifyOne();
}

std::optional<RepairTask> ChunkRebuilder::PlanTask(const Candidate& candidate) const {
  const ChunkId chunk_id = candidate.chunk_id;
  if (!NeedsRebuild(candidate)) return std::nullopt;
  const Stripe* stripe = FindDecodingStripe(context_.GetState().GetStripes(), chunk_id);
  if (stripe == nullptr) return std::nullopt;
  const uint32_t attempt_count = GetAttempts(chunk_id).count;
  const auto layout = std::make_shared<proto::StripeLayout>(BuildStripeLayout(
      context_.GetState(), *stripe,
      [&](ChunkId member_id) { return SelectSources(member_id, attempt_count); }));
  const DiskList holders = SelectSources(chunk_id, attempt_count);
  const std::optional<DiskIndex> destination = ChooseDestination(candidate, holders, attempt_count);
  if (!destination || !CanDecodeMember(*layout, chunk_id)) return std::nullopt;
  if (stripe->IsCold() && attempt_count == 0) RemoveSpareSources(*layout, chunk_id);
  const size_t input_count = stripe->GetDataChunkIds().size();
  return RepairTask{.request = {.priority = candidate.is_urgent ? RepairPriority::kLastReplica
                                                                : RepairPriority::kRepair,
                                .needs_all_sources = true,
                                .expiry_count = attempt_count},
                    .sources = holders,
                    .stripe = layout,
                    .destination = destination,
                    .chunk_ids = {chunk_id},
                    .byte_count = input_count * context_.GetChunks().FindChunk(chunk_id)->length,
                    .resources = ListStripeResources(
                        context_.GetServers(), term_.GetBudget(), *layout, *destination,
                        /*offset=*/0, input_count, /*output_count=*/1)};
}

DiskList ChunkRebuilder::SelectSources(ChunkId chunk_id, uint32_t attempt_count) const {
  DiskList disks = ListGoodDisks(context_, chunk_id);
  if (!disks.empty()) {
    std::swap(disks.front(), disks[context_.runtime.GetRandomBelow(disks.size())]);
    if (attempt_count == 0) return {disks.front()};
  }
  for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
    const DiskIndex disk = replica.disk_index;
    if (context_.GetCatalog().GetDisk(disk).IsReadable() && std::ranges::count(disks, disk) == 0) {
      disks.push_back(disk);
    }
  }
  return disks;
}

void ChunkRebuilder::RemoveSpareSources(proto::StripeLayout& layout, ChunkId chunk_id) const {
  std::vector<std::pair<uint64_t, int>> rates_and_indexes;
  for (int index = 0; index < layout.members_size(); ++index) {
    const proto::StripeLayout::Member& member = layout.members(index);
    const ChunkId member_id = member.chunk().chunk_id();
    if (member_id == chunk_id || ListGoodDisks(context_, member_id).empty()) continue;
    const DiskIndex disk = context_.GetServers().FindDisk(member.sources(0).disk_id()).value();
    rates_and_indexes.emplace_back(GetAvailableRate(term_.GetBudget().ListOutgoingResources(disk)),
                                   index);
  }
  const size_t input_count = CountDataMembers(layout);
  if (rates_and_indexes.size() < input_count) return;
  std::ranges::sort(rates_and_indexes, std::greater());
  rates_and_indexes.resize(input_count);
  for (int index = 0; index < layout.members_size(); ++index) {
    if (std::ranges::count(rates_and_indexes, index, &std::pair<uint64_t, int>::second) == 0)
      layout.mutable_members(index)->clear_sources();
  }
}

std::optional<DiskIndex> ChunkRebuilder::ChooseDestination(const Candidate& candidate,
                                                           const DiskList& holders,
                                                           uint32_t attempt_count) const {
  const DiskCatalog& catalog = context_.GetCatalog();
  const ChunkId chunk_id = candidate.chunk_id;
  // Repair in place preserves the copyset.
  for (const DiskIndex disk : holders) {
    if (attempt_count == 0 && catalog.GetDisk(disk).IsWritable()) return disk;
  }
  // Like a last replica, an urgent member may use the reserve of a full disk.
  std::vector<DiskIndex> reserve_disks;
  if (candidate.is_urgent && catalog.GetWritableDisks().empty()) {
    for (DiskIndex disk = 0; disk < catalog.GetDiskCount(); ++disk) {
      const DiskView& view = catalog.GetDisk(disk);
      if (view.IsInService() && view.is_full &&
          view.available_bytes > context_.GetChunks().FindChunk(chunk_id)->length) {
        reserve_disks.push_back(disk);
      }
    }
  }
  const std::vector<DiskIndex>& disks =
      catalog.GetWritableDisks().empty() ? reserve_disks : catalog.GetWritableDisks();
  if (disks.empty()) return std::nullopt;
  DiskList candidates(std::min(disks.size(), kDestinationSampleCount));
  // A stripe may have room in only one rack, so a small cluster offers every disk.
  const size_t first_index = context_.runtime.GetRandomBelow(disks.size());
  for (size_t index = 0; index < candidates.size(); ++index) {
    candidates[index] =
        disks[(first_index + index * disks.size() / candidates.size()) % disks.size()];
  }
  const DiskList conflicts = term_.GetStripeSpreads().FindConflicts(chunk_id, {}, candidates);
  const ColdOccupancy occupancy = term_.GetStripeSpreads().GetColdOccupancy(chunk_id);
  const bool may_crowd_rack =
      candidate.may_crowd_rack &&
      context_.GetState().GetStripes().IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD);
  return std::ranges::max(candidates, {}, [&](DiskIndex disk) {
    return std::pair(
        std::ranges::count(conflicts, disk) == 0 ||
            (may_crowd_rack && occupancy.ComputeExcess(disk) <= ColdExcess{.rack_count = 1}),
        GetAvailableRate(term_.GetBudget().ListIncomingResources(disk)));
  });
}

uint64_t ChunkRebuilder::GetAvailableRate(const ResourceList& resources) const {
  return term_.GetBudget().GetAvailableRate(resources, GetRebuildFraction());
}

}  // namespace rackfs
