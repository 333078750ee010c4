#include "master/control/repair/repair_scheduler.h"

#include <algorithm>
#include <tuple>

namespace rackfs {
namespace {

constexpr size_t kMaxExaminedGroupCount = 16;
constexpr size_t kMaxTaskChunkCount = 256;
constexpr Duration kPostponement = 1s;

// A batch lasts long enough to amortize two log commands and a sync.
constexpr double kMinTaskSeconds = 0.1;
constexpr double kMaxTaskSeconds = 2;

// The range of the least rate of a task, as fractions of the capacity of its narrowest resource.
constexpr double kLowMinRateFraction = 0.125;
constexpr double kHighMinRateFraction = 0.75;

// A task may last this many times the backlog, which excludes the running tasks, before it counts
// as delaying the end.
constexpr double kBacklogToleranceFactor = 1.5;

// With few waiting chunks, a free source rarely has a chunk whose usual substitutes are free. Small
// copysets then get more substitutes, which can add only as many copysets as they have chunks.
constexpr size_t kMaxTailChunkCount = 512;
constexpr uint64_t kMaxTailCopysetChunkCount = 8;
constexpr size_t kTailSubstituteCount = 32;
// On fuller disks, a small copyset is part of a divided one. Dividing it again at every repair
// would multiply the copysets.
constexpr uint64_t kMaxUsualCopysetChunkCount = 2;

// Unlike an uplink, a host link runs its tasks one after another.
constexpr double kHostBacklogWeight = 2;

// Among otherwise equal destinations, the emptier one is chosen.
constexpr double kUsedSpaceWeight = 0.1;

DiskList GetTaskSources(const RepairRequest& request, DiskIndex source) {
  return request.needs_all_sources ? request.sources : DiskList{source};
}

double GetMinCapacity(const ResourceList& resources) {
  return static_cast<double>(std::ranges::min(resources, {}, &Resource::capacity).capacity);
}

}  // namespace

std::vector<RackIndex> RepairScheduler::StartPass(TimePoint now,
                                                  const RateFractions& rate_fractions) {
  now_ = now;
  rate_fractions_ = rate_fractions;
  queue_.ResumeGroups(now);

  // A disk also writes its share of the copies.
  const double incoming_bytes = static_cast<double>(queue_.GetOfferedByteCount()) /
                                std::max<double>(1, std::ssize(catalog_.GetWritableDisks()));
  remaining_seconds_ = 0;
  std::vector<std::tuple<RepairPriority, double, RackIndex>> ranking;
  for (const auto& [rack, disks] : queue_.GetSourcesByRack()) {
    RepairPriority priority = RepairPriority::kRebalance;
    double rack_seconds = 0;
    for (const DiskIndex disk : disks) {
      const RepairQueue::Source& source = queue_.GetSource(disk);
      std::array<double, 3> seconds = queue_.GetBacklogSeconds(disk);
      seconds[0] += incoming_bytes / static_cast<double>(source.resources[0].capacity);
      rack_seconds = std::max(rack_seconds, std::ranges::max(seconds));
      priority = std::min(priority, source.groups.begin()->first.first);
    }
    remaining_seconds_ = std::max(remaining_seconds_, rack_seconds);
    ranking.emplace_back(priority, -rack_seconds, rack);
  }
  std::ranges::sort(ranking);
  std::vector<RackIndex> racks;
  racks.reserve(ranking.size());
  for (const auto& [priority, negated_seconds, rack] : ranking) racks.push_back(rack);
  return racks;
}

std::optional<RepairTask> RepairScheduler::CreateTask(RackIndex rack) {
  if (budget_.GetReservationCount() >= kMaxTaskCount) return std::nullopt;
  group_cursors_.resize(catalog_.GetDiskCount());
  // Postponing a blocked group can expose a less urgent one to the second search.
  for (int search_count = 0; search_count < 2; ++search_count) {
    const auto sources = queue_.GetSourcesByRack().find(rack);
    if (sources == queue_.GetSourcesByRack().end()) break;
    Candidate best;
    std::vector<RepairGroup*> blocked_groups;
    for (const DiskIndex source : sources->second) ConsiderSource(source, blocked_groups, best);
    for (RepairGroup* group : blocked_groups) queue_.PostponeGroup(*group, now_ + kPostponement);
    if (best.group != nullptr) return BuildTask(best);
    if (blocked_groups.empty()) break;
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

  ResourceList resources = budget_.ListOutgoingResources(source);
  const double min_rate =
      GetMinCapacity(resources) * GetRateFraction(priority) * GetMinRateFraction();
  if (priority == RepairPriority::kTrim) resources.resize(1);
  const uint64_t available_rate = budget_.GetAvailableRate(resources, GetRateFraction(priority));
  if (static_cast<double>(available_rate) < min_rate) return;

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
    } else if (priority == RepairPriority::kTrim) {
      ConsiderTask({&group, source}, best);
    } else if (catalog_.GetDisk(source).IsReadable()) {
      const double max_capacity = FindMaxCapacity(group);
      const size_t destination_count = CountUsableDestinations(group, source);
      for (size_t index = 0; index < destination_count; ++index) {
        ConsiderTask({.group = &group,
                      .source = source,
                      .destination = group.destinations[index],
                      .max_capacity = max_capacity},
                     best);
      }
    }
  }
}

void RepairScheduler::ConsiderTask(Candidate candidate, Candidate& best) const {
  const RepairRequest& request = *candidate.group->request;
  if (best.group != nullptr && best.group->request->priority < request.priority) return;
  candidate.bytes_per_second = ChooseRate(
      candidate,
      budget_.ListResources(GetTaskSources(request, candidate.source), candidate.destination));
  if (candidate.bytes_per_second == 0) return;

  // The task shortens the backlog of all sources of the group, and competes with that of the
  // destination's disk.
  for (const DiskIndex source : request.sources) candidate.score += GetBacklogScore(source);
  candidate.score /= static_cast<double>(request.sources.size());
  if (candidate.destination) {
    candidate.score -= queue_.GetDiskBacklogSeconds(*candidate.destination);
    candidate.score -= kUsedSpaceWeight * remaining_seconds_ *
                       catalog_.GetDisk(*candidate.destination).GetUsedFraction();
  }
  if (best.group == nullptr || request.priority < best.group->request->priority ||
      candidate.score > best.score) {
    best = candidate;
  }
}

bool RepairScheduler::RefreshDestinations(RepairGroup& group) const {
  const RepairRequest& request = *group.request;
  const auto reachable_count = std::ranges::count_if(
      request.sources, [&](DiskIndex disk) { return catalog_.GetDisk(disk).IsReadable(); });
  if (reachable_count < (request.needs_all_sources ? std::ssize(request.sources) : 1)) return false;
  if (request.priority == RepairPriority::kTrim) return true;

  const uint64_t chunk_bytes = group.chunks.begin()->second;
  const bool is_tail = queue_.GetChunkCount() <= kMaxTailChunkCount &&
                       group.total_byte_count <= kMaxTailCopysetChunkCount * chunk_bytes &&
                       placement_.GetUsualCopysetBytes(request.sources.front()) <=
                           kMaxUsualCopysetChunkCount * chunk_bytes;
  if (group.catalog_version != catalog_.GetVersion() || group.has_tail_destinations != is_tail) {
    group.catalog_version = catalog_.GetVersion();
    group.has_tail_destinations = is_tail;
    const std::optional<DiskIndex> preferred = request.preferred_destination;
    DiskList& destinations = group.destinations;
    if (preferred && catalog_.GetDisk(*preferred).IsWritable()) {
      destinations = {*preferred};
    } else if (is_tail) {
      destinations = placement_.FindSubstitutes(request.kept_disks, kTailSubstituteCount);
    } else {
      destinations = placement_.FindSubstitutes(request.kept_disks);
    }
    const auto* avoided = std::ranges::find(destinations, request.avoided_destination);
    if (avoided != destinations.end() && destinations.size() > 1) destinations.erase(avoided);
  }
  return !group.destinations.empty();
}

size_t RepairScheduler::CountUsableDestinations(const RepairGroup& group, DiskIndex source) const {
  if (group.has_tail_destinations) return group.destinations.size();
  return std::min(group.destinations.size(),
                  placement_.GetSubstituteLimit(source, group.total_byte_count));
}

double RepairScheduler::FindMaxCapacity(const RepairGroup& group) const {
  double max_capacity = 0;
  if (group.request->needs_all_sources) return max_capacity;
  for (const DiskIndex source : group.request->sources) {
    if (!catalog_.GetDisk(source).IsReadable()) continue;
    const double source_capacity = GetMinCapacity(budget_.ListOutgoingResources(source));
    const size_t destination_count = CountUsableDestinations(group, source);
    for (size_t index = 0; index < destination_count && max_capacity < source_capacity; ++index) {
      max_capacity = std::max(
          max_capacity, GetMinCapacity(budget_.ListResources({source}, group.destinations[index])));
    }
  }
  return max_capacity;
}

uint64_t RepairScheduler::ChooseRate(const Candidate& candidate,
                                     const ResourceList& resources) const {
  const RepairGroup& group = *candidate.group;
  const double fraction = GetRateFraction(group.request->priority);
  const double capacity = GetMinCapacity(resources) * fraction;
  const auto available_rate = static_cast<double>(budget_.GetAvailableRate(resources, fraction));

  // Slow tasks fill the gaps of the budget, but one that outlasts the backlog delays the end. Such
  // a chunk waits for its fastest source and destination.
  const double required_rate =
      group.chunks.begin()->second / std::max(kBacklogToleranceFactor * remaining_seconds_, 1e-3);
  const double max_capacity = std::max(capacity, candidate.max_capacity * fraction);
  const double min_rate = std::clamp(required_rate, capacity * GetMinRateFraction(),
                                     max_capacity * kHighMinRateFraction);
  return available_rate < min_rate ? 0 : static_cast<uint64_t>(available_rate);
}

double RepairScheduler::GetMinRateFraction() const {
  // Reusing gaps splits the budget into ever more tasks, so the gaps must grow with their number.
  return std::clamp(static_cast<double>(budget_.GetReservationCount()) / kMaxTaskCount,
                    kLowMinRateFraction, kHighMinRateFraction);
}

double RepairScheduler::GetBacklogScore(DiskIndex source) const {
  const auto [disk_seconds, host_seconds, rack_seconds] = queue_.GetBacklogSeconds(source);
  return disk_seconds + kHostBacklogWeight * host_seconds + rack_seconds;
}

double RepairScheduler::GetRateFraction(RepairPriority priority) const {
  return rate_fractions_[static_cast<size_t>(priority)];
}

RepairTask RepairScheduler::BuildTask(const Candidate& candidate) {
  const RepairGroup& group = *candidate.group;
  RepairTask task = {.request = *group.request,
                     .sources = GetTaskSources(*group.request, candidate.source),
                     .destination = candidate.destination,
                     .bytes_per_second = candidate.bytes_per_second};
  task.resources = budget_.ListResources(task.sources, task.destination);
  budget_.ReserveRate(task.resources, task.bytes_per_second);

  const double max_bytes = static_cast<double>(task.bytes_per_second) *
                           std::clamp(remaining_seconds_ / 4, kMinTaskSeconds, kMaxTaskSeconds);
  for (const auto& [chunk_id, byte_count] : group.chunks) {
    const bool is_full = task.chunk_ids.size() == kMaxTaskChunkCount ||
                         static_cast<double>(task.byte_count + byte_count) > max_bytes;
    if (is_full && !task.chunk_ids.empty()) break;
    task.chunk_ids.push_back(chunk_id);
    task.byte_count += byte_count;
  }
  for (const ChunkId chunk_id : task.chunk_ids) queue_.RemoveChunk(chunk_id);
  return task;
}

}  // namespace rackfs
