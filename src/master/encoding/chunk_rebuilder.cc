#include "master/encoding/chunk_rebuilder.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <memory>
#include <tuple>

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
// One in this many attempts gives up a preference that may have caused the failure of the others.
constexpr uint32_t kFallbackPeriod = 3;
constexpr size_t kMaxFailedDestinationCount = 8;
constexpr Duration kMinBackoff = 1s;
constexpr Duration kMaxBackoff = 10min;

bool IsFallbackAttempt(uint32_t attempt_count) {
  return (attempt_count + 1) % kFallbackPeriod == 0;
}

// Keeps `disks` if all are slow.
void EraseSlowDisks(const DiskCatalog& catalog, DiskList& disks) {
  const auto is_slow = [&](DiskIndex disk) { return catalog.GetDisk(disk).is_slow; };
  if (std::ranges::all_of(disks, is_slow)) return;
  disks.erase(std::ranges::remove_if(disks, is_slow).begin(), disks.end());
}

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
      return entry.second.next_time != kNoDeadline &&
             !outages_.GetMembers().contains(entry.first) &&
             !term_.GetTracker().GetBlockedMembers().contains(entry.first) &&
             !term_.GetTracker().GetAbsentRetiredMembers().contains(entry.first);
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

size_t ChunkRebuilder::CountAbsentMembers(ChunkId chunk_id) const {
  const auto member = outages_.GetMembers().find(chunk_id);
  return member == outages_.GetMembers().end()
             ? 0
             : outages_.CountAbsentMembers(member->second.stripe_id);
}

bool ChunkRebuilder::IsAttemptDue(ChunkId chunk_id) const {
  const Attempts attempts = GetAttempts(chunk_id);
  return attempts.next_time <= context_.GetTime() ||
         (attempts.next_time != kNoDeadline &&
          CountAbsentMembers(chunk_id) < attempts.absent_count);
}

bool ChunkRebuilder::NeedsRebuild(const Candidate& candidate) const {
  return context_.GetChunks().FindChunk(candidate.chunk_id) != nullptr &&
         (candidate.is_urgent || !term_.GetMonitor().IsRepairHeld()) &&
         (term_.GetTracker().IsChunkAbandoned(candidate.chunk_id, candidate.is_urgent) ||
          term_.GetTracker().IsMemberBlocked(candidate.chunk_id));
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
  co_await AppendOtherCandidates(term_.GetTracker().GetBlockedMembers(), candidates);
  co_await AppendOtherCandidates(term_.GetTracker().GetAbsentRetiredMembers(), candidates);
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::pair(candidate.margin, candidate.chunk_id);
  });
  co_return candidates;
}

void ChunkRebuilder::AppendCandidates(const Stripe& stripe, int margin,
                                      std::vector<Candidate>& candidates) const {
  const StripeOutages::ChunkIdList chunk_ids = outages_.ListAbsentMembers(stripe.stripe_id);
  // Damaged replicas may suffice for each block.
  const bool is_undecodable =
      margin < 0 && std::ranges::count_if(
                        chunk_ids,
                        [&](ChunkId chunk_id) {
                          return context_.GetChunks().FindChunk(chunk_id) == nullptr ||
                                 SelectSources(chunk_id, /*attempt_count=*/0,
                                               /*includes_failing_disks=*/true)
                                     .empty();
                        }) > stripe.parity_count;
  for (const ChunkId chunk_id : chunk_ids) {
    if (GetAttempts(chunk_id).next_time == kNoDeadline) ++margin;
  }
  for (const ChunkId chunk_id : chunk_ids) {
    // The survivors of an undecodable cold stripe get a standard one.
    if (is_undecodable &&
        (!stripe.IsCold() || context_.GetChunks().FindChunk(chunk_id) == nullptr ||
         !context_.GetState().GetStripes().IsCommittedMember(chunk_id))) {
      continue;
    }
    const Candidate candidate = {margin, chunk_id, !stripe.IsCold() || margin < kMinSafeMargin};
    if (!IsAttemptDue(chunk_id) || !NeedsRebuild(candidate)) continue;
    candidates.push_back(candidate);
    ++margin;
  }
}

Task<> ChunkRebuilder::AppendOtherCandidates(const absl::btree_set<ChunkId>& chunk_ids,
                                             std::vector<Candidate>& candidates) {
  const RedundancyTracker& tracker = term_.GetTracker();
  size_t chunk_count = 0;
  for (auto entry = chunk_ids.begin();
       context_.IsActive() && entry != chunk_ids.end() && candidates.size() < kMaxCandidateCount;) {
    const ChunkId chunk_id = *entry;
    if (IsAttemptDue(chunk_id) && NeedsRebuild({.chunk_id = chunk_id})) {
      if (tracker.IsMemberBlocked(chunk_id)) {
        const bool is_urgent = tracker.FindPriority(chunk_id) == RepairPriority::kLastReplica;
        candidates.push_back(
            {is_urgent ? kMinSafeMargin - 1 : kMinSafeMargin, chunk_id, is_urgent});
      } else if (const int margin = tracker.ComputeRetiredMargin(chunk_id); margin >= 0) {
        candidates.push_back({std::max<int>(margin, kMinSafeMargin), chunk_id});
      }
    }
    if (++chunk_count % kStripesPerSlice == 0) co_await context_.EndSlice();
    entry = chunk_ids.upper_bound(chunk_id);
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
      task->resources, std::bind_front(&ChunkRebuilder::GetRebuildFraction, this), /*max_share=*/1,
      candidate.is_urgent);
  if (!rate.ok()) co_return false;
  // The dispatcher releases the rate like that of any other task.
  term_.GetRateQueue().ReleaseRate(task->resources, *rate);
  term_.GetBudget().ReserveRate(task->resources, *rate);
  StartTask(candidate, *std::move(task), *rate);
  co_return true;
}

void ChunkRebuilder::StartTask(const Candidate& candidate, RepairTask task,
                               uint64_t bytes_per_second) {
  task.bytes_per_second = bytes_per_second;
  task.rate_fraction = GetRebuildFraction();
  Attempts& attempts = attempts_[candidate.chunk_id];
  attempts.next_time = kNoDeadline;
  attempts.absent_count = CountAbsentMembers(candidate.chunk_id);
  if (attempts.destinations.size() == kMaxFailedDestinationCount)
    attempts.destinations.erase(attempts.destinations.begin());
  attempts.destinations.push_back(task.destination.value());
  ++running_count_;
  running_bytes_ += task.byte_count;
  running_rate_ += bytes_per_second;
  term_.GetStripeSpreads().RecordCopy(candidate.chunk_id, task.destination.value());
  tasks_.Spawn(RunTask(candidate, std::move(task)));
}

Task<> ChunkRebuilder::RunTask(Candidate candidate, RepairTask task) {
  const TimePoint start_time = context_.GetTime();
  const DiskIndex destination = task.destination.value();
  const uint64_t byte_count = task.byte_count;
  const uint64_t bytes_per_second = task.bytes_per_second;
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
  if (term_.GetMonitor().HasBecomeSlow(destination, start_time))
    attempts.next_time = context_.GetTime();
  --running_count_;
  running_bytes_ -= byte_count;
  running_rate_ -= bytes_per_second;
  task_end_.NotifyOne();
}

std::optional<RepairTask> ChunkRebuilder::PlanTask(const Candidate& candidate) const {
  const ChunkId chunk_id = candidate.chunk_id;
  const Attempts attempts = GetAttempts(chunk_id);
  // A chunk whose stripe is retired during a pass can be a candidate twice.
  if (attempts.next_time == kNoDeadline || !NeedsRebuild(candidate)) return std::nullopt;
  const Stripe* stripe = FindDecodingStripe(context_.GetState().GetStripes(), chunk_id);
  const uint32_t attempt_count = attempts.count;
  // Each such disk delays the task, and the copies that are tried from it hold its whole rate.
  bool includes_failing_disks = candidate.is_urgent && IsFallbackAttempt(attempt_count);
  const auto select_sources = [&](ChunkId member_id) {
    if (member_id == chunk_id && term_.GetTracker().IsMemberBlocked(chunk_id)) return DiskList();
    return SelectSources(member_id, attempt_count, includes_failing_disks);
  };
  const auto layout = std::make_shared<proto::StripeLayout>();
  const auto try_stripe = [&](const Stripe* tried_stripe) {
    if (tried_stripe == nullptr) return false;
    stripe = tried_stripe;
    *layout = BuildStripeLayout(context_.GetState(), *stripe, select_sources);
    return CanDecodeMember(*layout, chunk_id);
  };
  // A chunk can have a stripe of each class. Later attempts alternate between them.
  StripeList stripes = {stripe, context_.GetState().GetStripes().FindCommittedStripe(chunk_id)};
  if (stripe == nullptr)
    stripes = context_.GetState().GetRetiredStripes().ListStripesOfChunk(chunk_id);
  if (attempt_count % 2 == 1) std::ranges::reverse(stripes);
  if (std::ranges::none_of(stripes, try_stripe)) {
    includes_failing_disks = true;
    if (std::ranges::none_of(stripes, try_stripe)) return std::nullopt;
  }
  const DiskList holders = select_sources(chunk_id);
  const size_t input_count = stripe->GetDataChunkIds().size();
  const std::optional<DiskIndex> destination =
      ChooseDestination(candidate, holders, attempts, input_count);
  if (!destination) return std::nullopt;
  if (stripe->IsCold() && attempt_count == 0) RemoveSpareSources(*layout, chunk_id);
  // Some block may be undecodable. One replica stores all others, and later attempts update it.
  const bool has_partial_replica = std::ranges::any_of(holders, [&](DiskIndex disk) {
    return context_.GetChunks().FindReplica(chunk_id, disk) == ReplicaState::kDamaged &&
           context_.GetCatalog().GetDisk(disk).IsMember();
  });
  return RepairTask{.request = {.priority = candidate.is_urgent ? RepairPriority::kLastReplica
                                                                : RepairPriority::kRepair,
                                .needs_all_sources = true,
                                .allows_partial_copy = attempt_count > 0 && !has_partial_replica,
                                .allows_partial_update = attempt_count > 0,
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

DiskList ChunkRebuilder::SelectSources(ChunkId chunk_id, uint32_t attempt_count,
                                       bool includes_failing_disks) const {
  DiskList disks = ListGoodDisks(context_, chunk_id);
  if (!disks.empty()) {
    std::swap(disks.front(), disks[context_.runtime.GetRandomBelow(disks.size())]);
    std::iter_swap(disks.begin(), std::ranges::min_element(disks, {}, [&](DiskIndex disk) {
                     return context_.GetCatalog().GetDisk(disk).is_slow;
                   }));
    if (attempt_count == 0) return {disks.front()};
  }
  for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
    const DiskIndex disk = replica.disk_index;
    const DiskView& view = context_.GetCatalog().GetDisk(disk);
    if (view.IsReadable() && (includes_failing_disks || !view.IsFailingSource()) &&
        std::ranges::count(disks, disk) == 0) {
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
    if (member_id == chunk_id || member.sources().empty() ||
        ListGoodDisks(context_, member_id).empty()) {
      continue;
    }
    const DiskIndex disk = context_.GetServers().FindDisk(member.sources(0).disk_id()).value();
    const uint64_t rate = GetAvailableRate(term_.GetBudget().ListOutgoingResources(disk));
    rates_and_indexes.emplace_back(context_.GetCatalog().GetDisk(disk).is_slow ? 0 : rate + 1,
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

DiskList ChunkRebuilder::ListDestinations(const Candidate& candidate,
                                          const DiskList& holders) const {
  const DiskCatalog& catalog = context_.GetCatalog();
  const auto has_space = [&](DiskIndex disk) {
    const DiskView& view = catalog.GetDisk(disk);
    return view.IsWritable() ||
           (view.IsInService() &&
            view.available_bytes > context_.GetChunks().FindChunk(candidate.chunk_id)->length);
  };
  // A repair in place may use the reserve of a full disk, because it frees as much as it takes.
  DiskList destinations;
  std::ranges::copy_if(holders, std::back_inserter(destinations), has_space);
  // Like a last replica, an urgent member may use any reserve.
  std::vector<DiskIndex> reserve_disks;
  if (candidate.is_urgent && catalog.GetWritableDisks().empty()) {
    for (DiskIndex disk = 0; disk < catalog.GetDiskCount(); ++disk) {
      if (has_space(disk)) reserve_disks.push_back(disk);
    }
  }
  const std::vector<DiskIndex>& disks =
      catalog.GetWritableDisks().empty() ? reserve_disks : catalog.GetWritableDisks();
  if (disks.empty()) return destinations;
  // A stripe may have room in only one rack, so a small cluster offers every disk.
  const size_t sample_count = std::min(disks.size(), kDestinationSampleCount);
  const size_t first_index = context_.runtime.GetRandomBelow(disks.size());
  for (size_t index = 0; index < sample_count; ++index) {
    destinations.push_back(
        disks[(first_index + index * disks.size() / sample_count) % disks.size()]);
  }
  return destinations;
}

std::optional<DiskIndex> ChunkRebuilder::ChooseDestination(const Candidate& candidate,
                                                           const DiskList& holders,
                                                           const Attempts& attempts,
                                                           size_t input_count) const {
  const ChunkId chunk_id = candidate.chunk_id;
  DiskList destinations = ListDestinations(candidate, holders);
  if (destinations.empty()) return std::nullopt;
  // Less is better. The fault may be that of the disk's server or uplink.
  const CopySpread failed_racks = context_.GetCatalog().GetSpread(attempts.destinations);
  const auto rate_failures = [&](DiskIndex disk) {
    return std::ranges::count(attempts.destinations, disk) +
           (failed_racks.HasRack(context_.GetCatalog().GetDisk(disk).rack) ? 1 : 0);
  };
  if (IsFallbackAttempt(attempts.count)) {
    const auto min_rating = rate_failures(std::ranges::min(destinations, {}, rate_failures));
    const auto failed_disks = std::ranges::remove_if(
        destinations, [&](DiskIndex disk) { return rate_failures(disk) > min_rating; });
    destinations.erase(failed_disks.begin(), failed_disks.end());
  }
  const DiskList conflicts = term_.GetStripeSpreads().FindConflicts(chunk_id, {}, destinations);
  const ColdOccupancy occupancy = term_.GetStripeSpreads().GetColdOccupancy(chunk_id);
  const bool is_cold =
      context_.GetState().GetStripes().IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD);
  // A silent server that is only draining may return, and its replica would then be trimmed.
  const bool may_return =
      std::ranges::any_of(context_.GetChunks().GetReplicas(chunk_id), [&](Replica replica) {
        const DiskView& view = context_.GetCatalog().GetDisk(replica.disk_index);
        return replica.state == ReplicaState::kGood && view.condition < DiskCondition::kDead &&
               (!view.is_reachable || view.is_reconciling);
      });
  if (may_return && !candidate.is_urgent) {
    const auto crowding_disks = std::ranges::remove_if(
        destinations, [&](DiskIndex disk) { return !occupancy.AllowsDisk(disk); });
    destinations.erase(crowding_disks.begin(), crowding_disks.end());
    if (destinations.empty()) return std::nullopt;
  }
  // A rebuild on such a disk may never end, whereas a later move corrects the spread.
  EraseSlowDisks(context_.GetCatalog(), destinations);
  const DiskList slow_disks = ListSlowDestinations(chunk_id, destinations, input_count);
  const auto is_slow = [&](DiskIndex disk) { return std::ranges::count(slow_disks, disk) > 0; };
  // The later move needs a disk within the limits.
  const bool prefers_crowding =
      (candidate.may_crowd_rack ||
       (!slow_disks.empty() && std::ranges::all_of(destinations,
                                                   [&](DiskIndex disk) {
                                                     return is_slow(disk) ||
                                                            std::ranges::count(conflicts, disk) > 0;
                                                   }))) &&
      std::ranges::any_of(destinations, [&](DiskIndex disk) { return occupancy.AllowsDisk(disk); });
  return std::ranges::max(destinations, {}, [&](DiskIndex disk) {
    // Repair in place preserves the copyset, and reuses the intact blocks.
    const bool is_holder = std::ranges::count(holders, disk) > 0;
    const bool has_spread = std::ranges::count(conflicts, disk) == 0 || (is_holder && !is_cold);
    const ColdExcess excess = occupancy.ComputeExcess(disk);
    const bool may_crowd_rack = prefers_crowding && is_cold && excess.host_count == 0 &&
                                excess <= ColdExcess{.rack_count = 1};
    return std::tuple(has_spread || may_crowd_rack, has_spread && is_holder, -rate_failures(disk),
                      !is_slow(disk),
                      GetAvailableRate(term_.GetBudget().ListIncomingResources(disk)));
  });
}

DiskList ChunkRebuilder::ListSlowDestinations(ChunkId chunk_id, const DiskList& destinations,
                                              size_t input_count) const {
  const auto get_rate = [&](DiskIndex disk) {
    ResourceList resources = term_.GetBudget().ListIncomingResources(disk);
    // The disk stores one member, and the links carry all inputs.
    resources.front().weight_divisor = input_count;
    return GetRebuildFraction() * GetMinCapacity(resources);
  };
  double required_rate = kMinRateFraction * get_rate(std::ranges::max(destinations, {}, get_rate));
  const double waiting_bytes = static_cast<double>(outages_.GetRebuildBytes().input_bytes) -
                               static_cast<double>(running_bytes_);
  if (waiting_bytes > 0 && running_rate_ > 0) {
    const auto task_bytes =
        static_cast<double>(input_count * context_.GetChunks().FindChunk(chunk_id)->length);
    required_rate =
        std::min(required_rate, static_cast<double>(running_rate_) * task_bytes / waiting_bytes);
  }
  DiskList slow_disks;
  std::ranges::copy_if(destinations, std::back_inserter(slow_disks),
                       [&](DiskIndex disk) { return get_rate(disk) < required_rate; });
  return slow_disks;
}

uint64_t ChunkRebuilder::GetAvailableRate(const ResourceList& resources) const {
  return term_.GetBudget().GetAvailableRate(resources, GetRebuildFraction());
}

}  // namespace rackfs
