#include "master/control/repair/repair_scheduler.h"

#include <algorithm>
#include <iterator>
#include <random>
#include <ranges>
#include <tuple>
#include <utility>

#include <absl/algorithm/container.h>
#include <absl/container/btree_map.h>

#include "master/control/repair/copy_plan.h"

namespace rackfs {
namespace {

constexpr size_t kMaxExaminedGroupCount = 16;
// Each task is the best of this many sources, so that a pass over a dense rack is not quadratic.
constexpr size_t kMaxComparedSourceCount = 32;
constexpr size_t kMaxTaskChunkCount = 256;
// A plan of this size occupies the event loop of the leader for about 60 ms.
constexpr size_t kMaxPlannedChunkCount = 4096;
constexpr Duration kPostponement = 1s;
constexpr uint32_t kMaxRateHalvingCount = 6;

// A batch lasts long enough to amortize two log commands and a sync.
constexpr double kMinTaskSeconds = 0.1;
constexpr double kMaxTaskSeconds = 2;

// The range of the least rate of a task, as fractions of the capacity of its narrowest resource.
constexpr double kLowMinRateFraction = 0.125;
constexpr double kHighMinRateFraction = 0.75;

// Among otherwise equal destinations, the emptier one is chosen.
constexpr double kUsedSpaceWeight = 0.1;

template <typename Predicate>
void EraseUnlessAll(DiskList& disks, Predicate predicate) {
  if (std::ranges::all_of(disks, predicate)) return;
  disks.erase(std::ranges::remove_if(disks, predicate).begin(), disks.end());
}

// A copy from a slow disk would run until its timeout, so that is the last resort.
bool IsUsableSource(const DiskCatalog& catalog, const RepairRequest& request, DiskIndex source) {
  const auto is_fast = [&](DiskIndex disk) {
    return catalog.GetDisk(disk).IsReadable() && !catalog.GetDisk(disk).is_slow &&
           disk != request.failed_source;
  };
  return is_fast(source) ||
         (catalog.GetDisk(source).IsReadable() && std::ranges::none_of(request.sources, is_fast));
}

// Less is more urgent.
using Urgency = std::pair<RepairPriority, bool>;

// A failed disk is a source only of chunks without a good replica, and may soon be unreadable.
Urgency GetUrgency(const DiskCatalog& catalog, RepairPriority priority, DiskIndex source) {
  return {priority, !catalog.GetDisk(source).is_source_only};
}

DiskList GetTaskSources(const RepairRequest& request, DiskIndex source) {
  if (!request.needs_all_sources) return {source};
  DiskList sources = request.sources;
  if (request.failed_source) {
    std::ranges::rotate(sources, std::ranges::upper_bound(sources, *request.failed_source));
  }
  return sources;
}

ResourceList ListTaskResources(const BandwidthBudget& budget, const RepairRequest& request,
                               const DiskList& sources, std::optional<DiskIndex> destination) {
  const bool replaces_file = request.ReplacesFile(destination);
  ResourceList resources = budget.ListResources(sources, destination, replaces_file);
  if (request.link_percent < 100 && destination) {
    BandwidthBudget::SetLinkWeights(resources, request.link_percent, 100);
  }
  // The rate counts the sectors of the source. Reserving it on the destination's disk, which is the
  // first resource and enforces its own cap, would keep that disk from being a source meanwhile.
  if (destination && request.is_mostly_padding && !replaces_file &&
      !absl::c_linear_search(sources, *destination)) {
    resources.erase(resources.begin());
  }
  return resources;
}

}  // namespace

double RepairScheduler::EstimateRateFraction(const RepairTask& task,
                                             const RateFractions& rate_fractions) {
  // No task is slower than this, relative to the fraction at its creation.
  double estimate = std::min(1.0, static_cast<double>(task.bytes_per_second) /
                                      GetMinCapacity(task.resources) / kLowMinRateFraction);
  // That of a lost chunk is lower under every policy.
  for (const double fraction :
       std::span(rate_fractions).first(static_cast<size_t>(RepairPriority::kLostChunk))) {
    if (fraction > 0) estimate = std::min(estimate, fraction);
  }
  return estimate;
}

std::vector<RackIndex> RepairScheduler::StartPass(TimePoint now,
                                                  const RateFractions& rate_fractions) {
  now_ = now;
  rate_fractions_ = rate_fractions;
  queue_.ResumeGroups(now);
  budget_.GetRepairDemand().StartPass();
  remaining_sources_.clear();

  remaining_seconds_ = 0;
  std::vector<std::tuple<Urgency, double, RackIndex>> ranking;
  for (const auto& [rack, disks] : queue_.GetSourcesByRack()) {
    Urgency urgency = {RepairPriority::kLostChunk, true};
    double rack_seconds = 0;
    for (const DiskIndex disk : disks) {
      const RepairQueue::Source& source = queue_.GetSource(disk);
      const std::array<double, 3> seconds = EstimateBusySeconds(disk);
      const RepairPriority source_priority = source.groups.begin()->first.first;
      // A paused priority counts at the full rate.
      const double fraction = GetRateFraction(source_priority);
      rack_seconds =
          std::max(rack_seconds, std::ranges::max(seconds) / (fraction > 0 ? fraction : 1));
      urgency = std::min(urgency, GetUrgency(catalog_, source_priority, disk));
    }
    remaining_seconds_ = std::max(remaining_seconds_, rack_seconds);
    ranking.emplace_back(urgency, -rack_seconds, rack);
  }
  std::ranges::sort(ranking);
  std::vector<RackIndex> racks;
  racks.reserve(ranking.size());
  for (const auto& [urgency, negated_seconds, rack] : ranking) racks.push_back(rack);
  return racks;
}

bool RepairScheduler::MayPlanCopies() const {
  return queue_.GetByteCount(RepairPriority::kRepair) > 0 && !HasLastReplica() &&
         queue_.GetChunkCount() <= kMaxPlannedChunkCount;
}

std::vector<RepairTask> RepairScheduler::CreateConcurrentTasks() {
  plan_end_time_ = now_;
  // A slowed repair has no time bound.
  if (!MayPlanCopies() || GetRateFraction(RepairPriority::kRepair) < 1) return {};
  absl::btree_map<uint64_t, RepairGroup*> groups;
  for (const auto& [rack, disks] : queue_.GetSourcesByRack()) {
    for (const DiskIndex disk : disks) {
      for (const auto& [key, group] : queue_.GetSource(disk).groups) {
        if (key.first == RepairPriority::kRepair) groups[group->id] = group;
      }
    }
  }
  std::vector<CopyChoices> choices;
  for (const auto& [id, group] : groups) {
    const RepairRequest& request = *group->request;
    if (request.needs_all_sources || request.is_mostly_padding || request.link_percent < 100 ||
        !RefreshDestinations(*group)) {
      continue;
    }
    DiskList sources;
    std::ranges::copy_if(request.sources, std::back_inserter(sources),
                         [&](DiskIndex disk) { return IsUsableSource(catalog_, request, disk); });
    choices.push_back({group, sources, CountUnusedDestinations(*group, sources.front())});
    for (const auto& [chunk_id, byte_count] : group->chunks) {
      choices.back().conflicts[chunk_id] = FindConflicts(*group, chunk_id);
    }
  }

  std::vector<RepairTask> tasks;
  for (const PlannedCopy& copy : PlanConcurrentCopies(choices, catalog_, budget_)) {
    if (!TryRecordCopy(*copy.group, copy.chunk_id, copy.destination)) continue;
    RepairTask& task = tasks.emplace_back(
        ReserveTask({copy.group, copy.source, copy.destination, copy.bytes_per_second}));
    task.chunk_ids = {copy.chunk_id};
    task.byte_count = copy.byte_count;
    task.is_concurrent = true;
    queue_.RemoveChunk(copy.chunk_id);
    plan_end_time_ = std::max(plan_end_time_, now_ + task.GetNominalDuration());
  }
  return tasks;
}

std::optional<RepairTask> RepairScheduler::CreateTask(RackIndex rack) {
  if (budget_.GetPlannedRates().GetReservationCount() >= GetMaxTaskCount()) return std::nullopt;
  group_cursors_.resize(catalog_.GetDiskCount());
  if (std::exchange(searched_rack_, rack) != rack || remaining_sources_.empty()) {
    remaining_sources_ = ListSources(rack);
  }
  while (!remaining_sources_.empty()) {
    const size_t count = std::min(remaining_sources_.size(), kMaxComparedSourceCount);
    if (auto task = CreateTaskFromSources(std::span(remaining_sources_).last(count))) return task;
    remaining_sources_.resize(remaining_sources_.size() - count);
  }
  return std::nullopt;
}

std::vector<DiskIndex> RepairScheduler::ListSources(RackIndex rack) const {
  const auto entry = queue_.GetSourcesByRack().find(rack);
  if (entry == queue_.GetSourcesByRack().end()) return {};
  std::vector<DiskIndex> sources(entry->second.begin(), entry->second.end());
  if (sources.size() <= kMaxComparedSourceCount) return sources;
  std::vector<std::tuple<Urgency, double, DiskIndex>> ranking;
  ranking.reserve(sources.size());
  for (const DiskIndex disk : sources) {
    ranking.emplace_back(
        GetUrgency(catalog_, queue_.GetSource(disk).groups.begin()->first.first, disk),
        -GetBacklogScore(disk), disk);
  }
  std::ranges::sort(ranking, std::greater());
  std::ranges::copy(ranking | std::views::elements<2>, sources.begin());
  return sources;
}

std::optional<RepairTask> RepairScheduler::CreateTaskFromSources(
    std::span<const DiskIndex> sources) {
  // Postponing a blocked group can expose a less urgent one to the second search.
  for (int search_count = 0; search_count < 2;) {
    Candidate best;
    std::vector<RepairGroup*> blocked_groups;
    for (const DiskIndex source : sources) ConsiderSource(source, blocked_groups, best);
    for (RepairGroup* group : blocked_groups) queue_.PostponeGroup(*group, now_ + kPostponement);
    if (best.group == nullptr) {
      if (blocked_groups.empty()) break;
      ++search_count;
    } else if (TryRecordCopy(*best.group, best.group->chunks.begin()->first, best.destination)) {
      return BuildTask(best);
    } else {
      // A copy of another chunk has started since the conflicts were cached.
      best.group->conflict_chunk_id.reset();
    }
  }
  return std::nullopt;
}

void RepairScheduler::ConsiderSource(DiskIndex source, std::vector<RepairGroup*>& blocked_groups,
                                     Candidate& best) {
  const auto& groups = queue_.GetSource(source).groups;
  auto first_group = groups.begin();
  // A paused priority does not block the less urgent ones.
  while (first_group != groups.end() && GetRateFraction(first_group->first.first) == 0) {
    first_group = groups.upper_bound({first_group->first.first, UINT64_MAX});
  }
  if (first_group == groups.end()) return;
  const RepairPriority priority = first_group->first.first;
  if (best.group != nullptr && best.group->request->priority < priority) return;

  ResourceList resources = budget_.ListOutgoingResources(source);
  // A copy without a destination has no demand: it may wait for the space that other work frees.
  bool is_demand_unrecorded = priority <= RepairPriority::kRepair;
  const auto record_demand = [&] {
    if (std::exchange(is_demand_unrecorded, false))
      budget_.GetRepairDemand().RecordCopy(resources, GetRateFraction(priority));
  };
  const double min_rate =
      GetMinCapacity(resources) * GetRateFraction(priority) * GetMinRateFraction();
  if (priority == RepairPriority::kTrim) resources.resize(1);
  const uint64_t available_rate =
      budget_.GetPlannedRates().GetAvailableRate(resources, GetRateFraction(priority));
  if (static_cast<double>(available_rate) < min_rate) return record_demand();

  auto entry = groups.lower_bound({priority, group_cursors_[source]});
  const RepairGroup* first_examined_group = nullptr;
  for (size_t count = 0; count < kMaxExaminedGroupCount; ++count, ++entry) {
    if (entry == groups.end() || entry->first.first != priority) entry = first_group;
    RepairGroup& group = *entry->second;
    if (&group == first_examined_group) break;
    if (count == 0) first_examined_group = &group;
    group_cursors_[source] = group.id + 1;

    if (!RefreshDestinations(group)) {
      blocked_groups.push_back(&group);
      continue;
    }
    record_demand();
    if (priority == RepairPriority::kTrim) {
      ConsiderTask({&group, source}, best);
    } else if (IsUsableSource(catalog_, *group.request, source)) {
      ConsiderCopies(group, source, best);
    }
  }
}

void RepairScheduler::ConsiderCopies(RepairGroup& group, DiskIndex source, Candidate& best) const {
  Candidate candidate = {.group = &group, .source = source, .max_capacity = FindMaxCapacity(group)};
  size_t unused_count = CountUnusedDestinations(group, source);
  bool has_free_destination = false;
  DiskList busy_destinations;
  for (const DiskIndex destination : group.candidate_destinations) {
    if (absl::c_linear_search(group.conflicting_destinations, destination)) continue;
    const bool is_used = absl::c_linear_search(group.used_destinations, destination);
    if (!is_used && unused_count == 0) continue;
    candidate.destination = destination;
    // A later candidate only replaces a busy one, so that separate repairs of a copyset agree.
    if (ConsiderTask(candidate, best)) {
      has_free_destination = true;
      if (!is_used) --unused_count;
    } else {
      busy_destinations.push_back(destination);
    }
  }
  const RepairRequest& request = *group.request;
  if (has_free_destination || request.priority > RepairPriority::kRepair) return;
  for (const DiskIndex destination : busy_destinations) {
    budget_.GetRepairDemand().RecordCopy(
        ListTaskResources(budget_, request, GetTaskSources(request, source), destination),
        GetRateFraction(request.priority));
  }
}

bool RepairScheduler::ConsiderTask(Candidate candidate, Candidate& best) const {
  const RepairRequest& request = *candidate.group->request;
  candidate.bytes_per_second = ChooseRate(
      candidate, ListTaskResources(budget_, request, GetTaskSources(request, candidate.source),
                                   candidate.destination));
  if (candidate.bytes_per_second == 0) return false;

  // The task shortens the backlog of all sources of the group, and competes with that of the
  // destination's disk.
  for (const DiskIndex source : request.sources) candidate.score += GetBacklogScore(source);
  candidate.score /= static_cast<double>(request.sources.size());
  // Long copies start first, and short ones fill the end of the repair.
  if (candidate.max_capacity > 0) {
    candidate.score += candidate.group->chunks.begin()->second / candidate.max_capacity;
  }
  if (candidate.destination) {
    candidate.score -= queue_.GetDiskBacklogSeconds(*candidate.destination);
    candidate.score -= kUsedSpaceWeight * remaining_seconds_ *
                       catalog_.GetDisk(*candidate.destination).GetUsedFraction();
  }
  const auto get_rank = [&](const Candidate& task) {
    return std::pair(GetUrgency(catalog_, task.group->request->priority, task.source), -task.score);
  };
  if (best.group == nullptr || get_rank(candidate) < get_rank(best)) best = candidate;
  return true;
}

bool RepairScheduler::RefreshDestinations(RepairGroup& group) const {
  const RepairRequest& request = *group.request;
  const auto reachable_count = std::ranges::count_if(
      request.sources, [&](DiskIndex disk) { return catalog_.GetDisk(disk).IsReadable(); });
  if (reachable_count < (request.needs_all_sources ? std::ssize(request.sources) : 1)) return false;
  if (request.priority == RepairPriority::kTrim) return true;
  if (request.requires_preferred_destination &&
      !catalog_.GetDisk(request.preferred_destination.value()).IsWritable()) {
    return false;
  }

  DiskList& candidates = group.candidate_destinations;
  if (std::exchange(group.catalog_version, catalog_.GetVersion()) != catalog_.GetVersion()) {
    group.conflict_chunk_id.reset();
    const std::optional<DiskIndex> preferred = request.preferred_destination;
    if (preferred && catalog_.GetDisk(*preferred).IsWritable()) {
      candidates = {*preferred};
    } else {
      // The only zone without a replica may accept no copy although it appears writable.
      candidates = placement_.FindSubstituteCandidates(
          request.kept_disks, /*ignores_zones=*/request.failure_count >= 2);
    }
    if (candidates.empty() && catalog_.GetZoneCount() > 0) {
      candidates = placement_.FindSubstituteCandidates(request.kept_disks, /*ignores_zones=*/true);
    }
    if (candidates.empty() && request.priority == RepairPriority::kLastReplica) {
      // The rack of an overdue replica is better than no second copy.
      DiskList present_disks;
      std::ranges::copy_if(request.kept_disks, std::back_inserter(present_disks),
                           [&](DiskIndex disk) {
                             return catalog_.GetDisk(disk).condition < DiskCondition::kOverdue;
                           });
      candidates = placement_.FindSubstituteCandidates(present_disks);
    }
    EraseUnlessAll(candidates, [&](DiskIndex disk) { return catalog_.GetDisk(disk).is_slow; });
    if (request.avoided_destination) AvoidFailedDestination(request, candidates);
    const auto unusable = std::ranges::remove_if(group.used_destinations, [&](DiskIndex disk) {
      return !absl::c_linear_search(candidates, disk);
    });
    group.used_destinations.erase(unusable.begin(), unusable.end());
  }
  if (candidates.empty()) candidates = FindFullDestinations(group);
  const ChunkId first_chunk_id = group.chunks.begin()->first;
  if (std::exchange(group.conflict_chunk_id, first_chunk_id) != first_chunk_id) {
    group.conflicting_destinations = FindConflicts(group, first_chunk_id);
  }
  return !candidates.empty();
}

DiskList RepairScheduler::FindConflicts(const RepairGroup& group, ChunkId chunk_id) const {
  if (advisor_ == nullptr) return {};
  return advisor_->FindConflicts(chunk_id, group.request->kept_disks, group.candidate_destinations);
}

bool RepairScheduler::TryRecordCopy(const RepairGroup& group, ChunkId chunk_id,
                                    std::optional<DiskIndex> destination) {
  if (advisor_ == nullptr || !destination) return true;
  if (absl::c_linear_search(FindConflicts(group, chunk_id), *destination)) return false;
  advisor_->RecordCopy(chunk_id, *destination);
  return true;
}

void RepairScheduler::AvoidFailedDestination(const RepairRequest& request,
                                             DiskList& candidates) const {
  // The fault may be that of the disk's server or uplink.
  const RackIndex rack = catalog_.GetDisk(*request.avoided_destination).rack;
  EraseUnlessAll(candidates, [&](DiskIndex disk) { return catalog_.GetDisk(disk).rack == rack; });
  EraseUnlessAll(candidates, [&](DiskIndex disk) { return disk == request.avoided_destination; });
  if (request.failure_count < 2 || candidates.empty()) return;
  // Only the latest failure is known, so a fixed order could alternate between two bad racks.
  std::mt19937 generator(request.failure_count);
  std::ranges::rotate(candidates, candidates.begin() + generator() % candidates.size());
}

DiskList RepairScheduler::FindFullDestinations(const RepairGroup& group) const {
  const RepairRequest& request = *group.request;
  const auto has_space = [&](DiskIndex disk) {
    const DiskView& view = catalog_.GetDisk(disk);
    return view.IsInService() && view.available_bytes > group.chunks.begin()->second;
  };
  std::optional<DiskIndex> best_disk = request.in_place_destination;
  if (best_disk && !has_space(*best_disk)) best_disk.reset();
  if (request.priority == RepairPriority::kLastReplica &&
      (!best_disk || best_disk == request.avoided_destination)) {
    const CopySpread spread = catalog_.GetSpread(request.kept_disks);
    const auto get_rank = [&](DiskIndex disk) {
      return std::pair(disk != request.avoided_destination, catalog_.GetDisk(disk).available_bytes);
    };
    for (DiskIndex disk = 0; disk < catalog_.GetDiskCount(); ++disk) {
      if (has_space(disk) && !spread.HasRack(catalog_.GetDisk(disk).rack) &&
          (!best_disk || get_rank(disk) > get_rank(*best_disk))) {
        best_disk = disk;
      }
    }
  }
  return best_disk ? DiskList{*best_disk} : DiskList();
}

size_t RepairScheduler::CountUnusedDestinations(const RepairGroup& group, DiskIndex source) const {
  const size_t limit = placement_.GetSubstituteLimit(source, group.total_byte_count);
  // The first chunk needs a further destination if it avoids all that the group has used.
  const bool avoids_used = std::ranges::all_of(group.used_destinations, [&](DiskIndex disk) {
    return absl::c_linear_search(group.conflicting_destinations, disk);
  });
  return std::max<size_t>(limit - std::min(limit, group.used_destinations.size()),
                          avoids_used ? 1 : 0);
}

double RepairScheduler::FindMaxCapacity(const RepairGroup& group) const {
  double max_capacity = 0;
  if (group.request->needs_all_sources) return max_capacity;
  for (const DiskIndex source : group.request->sources) {
    if (!IsUsableSource(catalog_, *group.request, source)) continue;
    const double source_capacity = GetMinCapacity(budget_.ListOutgoingResources(source));
    const bool has_choice = CountUnusedDestinations(group, source) > 0;
    for (const DiskIndex disk :
         has_choice ? group.candidate_destinations : group.used_destinations) {
      if (max_capacity >= source_capacity) break;
      if (absl::c_linear_search(group.conflicting_destinations, disk)) continue;
      max_capacity = std::max(
          max_capacity, GetMinCapacity(ListTaskResources(budget_, *group.request, {source}, disk)));
    }
  }
  return max_capacity;
}

uint64_t RepairScheduler::ChooseRate(const Candidate& candidate,
                                     const ResourceList& resources) const {
  const RepairGroup& group = *candidate.group;
  const double fraction = GetRateFraction(group.request->priority);
  const double capacity = GetMinCapacity(resources) * fraction;
  const auto available_rate =
      static_cast<double>(budget_.GetPlannedRates().GetAvailableRate(resources, fraction));

  // Slow tasks fill the gaps of the budget, but must not outlast the rest of the repair: the
  // backlog, and the running copies, which are half done on average. Otherwise the chunk waits for
  // its fastest source and destination.
  const double max_capacity = std::max(capacity, candidate.max_capacity * fraction);
  const double chunk_bytes = group.chunks.begin()->second;
  const double repair_seconds = std::max(remaining_seconds_, ToSeconds(plan_end_time_ - now_));
  const double required_rate = chunk_bytes / (repair_seconds + chunk_bytes / 2 / max_capacity);
  const double min_rate = std::clamp(required_rate, capacity * GetMinRateFraction(),
                                     max_capacity * kHighMinRateFraction);
  if (available_rate < min_rate) return 0;

  // A last replica may use any gap, because less urgent tasks would take that rate.
  if (available_rate >= capacity * kHighMinRateFraction ||
      group.request->priority == RepairPriority::kLastReplica) {
    return static_cast<uint64_t>(available_rate);
  }

  // The last waiting chunks need the full rate, so a task in a gap must end before the backlog.
  const double seconds = chunk_bytes / available_rate;
  if (seconds > repair_seconds - chunk_bytes / 2 / capacity) return 0;

  // A gap in another resource must not fragment the free rate of the bottleneck for longer than a
  // batch: the fragments are released at different times, and each is idle until both ends of some
  // copy are free.
  if (seconds > kMaxTaskSeconds &&
      available_rate <
          GetBottleneckRate(candidate.source, resources, fraction) * kHighMinRateFraction) {
    return 0;
  }
  return static_cast<uint64_t>(available_rate);
}

double RepairScheduler::GetBottleneckRate(DiskIndex source, const ResourceList& resources,
                                          double fraction) const {
  const std::array<double, 3> seconds = EstimateBusySeconds(source);
  const Resource& busiest_resource =
      queue_.GetSource(source).resources[std::ranges::max_element(seconds) - seconds.begin()];
  const ResourceList bottlenecks = BandwidthBudget::SelectSameTier(resources, busiest_resource);
  if (bottlenecks.empty()) return 0;
  return static_cast<double>(budget_.GetPlannedRates().GetAvailableRate(bottlenecks, fraction));
}

std::array<double, 3> RepairScheduler::EstimateBusySeconds(DiskIndex source) const {
  const double incoming_bytes = static_cast<double>(queue_.GetOfferedByteCount()) /
                                std::max<double>(1, std::ssize(catalog_.GetWritableDisks()));
  std::array<double, 3> seconds = queue_.GetBacklogSeconds(source);
  seconds[0] +=
      incoming_bytes / static_cast<double>(queue_.GetSource(source).resources[0].capacity);
  return seconds;
}

double RepairScheduler::GetMinRateFraction() const {
  // Reusing gaps splits the budget into ever more tasks, so the gaps must grow with their number.
  return std::clamp(static_cast<double>(budget_.GetPlannedRates().GetReservationCount()) /
                        static_cast<double>(GetMaxTaskCount()),
                    kLowMinRateFraction, kHighMinRateFraction);
}

double RepairScheduler::GetBacklogScore(DiskIndex source) const {
  const auto [disk_seconds, host_seconds, rack_seconds] = queue_.GetBacklogSeconds(source);
  return disk_seconds + host_seconds + rack_seconds;
}

double RepairScheduler::GetRateFraction(RepairPriority priority) const {
  return rate_fractions_[static_cast<size_t>(priority)];
}

RepairTask RepairScheduler::ReserveTask(const Candidate& candidate) {
  RepairGroup& group = *candidate.group;
  if (candidate.destination &&
      !absl::c_linear_search(group.used_destinations, *candidate.destination)) {
    group.used_destinations.push_back(*candidate.destination);
  }
  RepairTask task = {.request = *group.request,
                     .sources = GetTaskSources(*group.request, candidate.source),
                     .destination = candidate.destination,
                     .bytes_per_second = candidate.bytes_per_second,
                     .rate_fraction = GetRateFraction(group.request->priority)};
  if (!task.destination) {
    // The timeout follows the rate, and a slow disk should not hold the shares of the other two.
    task.bytes_per_second = std::max<uint64_t>(
        task.bytes_per_second >> std::min(2 * task.request.expiry_count, kMaxRateHalvingCount), 1);
  }
  task.resources = ListTaskResources(budget_, task.request, task.sources, task.destination);
  budget_.GetPlannedRates().ReserveRate(task.resources, task.bytes_per_second);
  return task;
}

RepairTask RepairScheduler::BuildTask(const Candidate& candidate) {
  RepairTask task = ReserveTask(candidate);
  const double max_bytes = static_cast<double>(task.bytes_per_second) *
                           std::clamp(remaining_seconds_ / 4, kMinTaskSeconds, kMaxTaskSeconds);
  size_t examined_count = 0;
  for (const auto& [chunk_id, byte_count] : candidate.group->chunks) {
    const bool is_full = examined_count++ == kMaxTaskChunkCount ||
                         static_cast<double>(task.byte_count + byte_count) > max_bytes;
    if (!task.chunk_ids.empty()) {
      if (is_full) break;
      if (!TryRecordCopy(*candidate.group, chunk_id, candidate.destination)) continue;
    }
    task.chunk_ids.push_back(chunk_id);
    task.byte_count += byte_count;
  }
  for (const ChunkId chunk_id : task.chunk_ids) queue_.RemoveChunk(chunk_id);
  return task;
}

}  // namespace rackfs
