#include "master/control/repair/copy_plan.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <optional>
#include <utility>

#include <absl/algorithm/container.h>
#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

namespace rackfs {
namespace {

// The least rate of a copy, as a fraction of the capacity of its narrowest resource. It bounds the
// time for which a chunk that is lost later waits for the plan. Without a plan, each round of
// copies takes about 15% longer than its bytes need, and the last is nearly idle. The 25% that the
// time bound allows cover both only from about twelve rounds on.
constexpr double kMinRateFraction = 1.0 / 12;

// A slower copy fetches pieces so small that their overhead costs more than the plan gains.
constexpr double kMinBytesPerSecond = 160 * kKiB;

// A plan has no idle rounds, so it could keep every disk at its cap, and would leave the clients
// less disk time than a longer repair does. The time bound allows kEvenSpreadFactor times an even
// spread, and the time of one copy. A plan uses that, less a margin for late copies.
constexpr double kEvenSpreadFactor = 1.25;
constexpr double kUsedCopyTimeFraction = 0.7;
constexpr double kOverheadSeconds = 1.5;
// Later tasks would take that disk time, so such a plan also keeps short chunks down to this rate.
constexpr double kMinShortRateFraction = 1.0 / 48;

// A plan would keep its low rates after the other tasks on a resource have ended.
constexpr double kMinFreeFraction = 0.75;

// Each round lets every chunk change its disk. The first rounds favor a change, since one that
// gains nothing itself can make room for another chunk.
constexpr int kSourceRoundCount = 8;
constexpr int kExploringRoundCount = 6;
constexpr int kDestinationRoundCount = 3;
constexpr double kUnchangedDiskPenalty = 1.2;
// If the copies divide evenly between the sources, only a long chain of changes may even them out.
constexpr int kSmallPlanSearchCount = 4;
constexpr size_t kMaxSmallPlanCopyCount = 512;

// A round compares about this many destinations in all, which bounds the time for which a plan
// occupies the event loop of the leader. A large plan has many racks, so few choices even them out.
constexpr size_t kComparisonsPerRound = 16'384;
constexpr size_t kMinComparedDestinationCount = 8;

// Among equally loaded destinations, the emptier one is chosen.
constexpr double kUsedSpaceWeight = 0.1;

// The choice of disks minimizes the sum of the eighth power of each resource's time, which the
// longest times dominate.
double ComputeCost(double seconds) {
  const double square = seconds * seconds;
  return (square * square) * (square * square);
}

// The bytes that the planned copies send over each resource.
class ResourceLoads {
 public:
  explicit ResourceLoads(const BandwidthBudget& budget) : budget_(budget) {}

  void AddBytes(const ResourceList& resources, double byte_count) {
    for (const Resource& resource : resources) {
      FindLoad(resource).byte_count += resource.weight * byte_count;
    }
  }

  // The time that the busiest of `resources` needs.
  double GetMaxSeconds(const ResourceList& resources) const {
    double seconds = 0;
    for (const Resource& resource : resources) {
      const Load& load = FindLoad(resource);
      seconds = std::max(seconds, load.byte_count / load.free_rate);
    }
    return seconds;
  }

  double GetAddedCost(const ResourceList& resources, double byte_count) const {
    double cost = 0;
    for (const Resource& resource : resources) {
      const Load& load = FindLoad(resource);
      cost += ComputeCost((load.byte_count + resource.weight * byte_count) / load.free_rate) -
              ComputeCost(load.byte_count / load.free_rate);
    }
    return cost;
  }

 private:
  struct Load {
    double byte_count = 0;
    double free_rate = 0;
  };

  // The result is valid until the next call.
  Load& FindLoad(Resource resource) const {
    Load& load = loads_[resource.id];
    if (load.free_rate == 0) {
      resource.weight = 1;
      load.free_rate =
          static_cast<double>(std::max<uint64_t>(budget_.GetAvailableRate({resource}, 1), 1));
    }
    return load;
  }

  const BandwidthBudget& budget_;
  mutable absl::flat_hash_map<uint32_t, Load> loads_;
};

class CopyPlanner {
 public:
  CopyPlanner(const std::vector<CopyChoices>& choices, const DiskCatalog& catalog,
              const BandwidthBudget& budget)
      : catalog_(catalog), budget_(budget), loads_(budget) {
    for (const CopyChoices& group_choices : choices) {
      choices_[group_choices.group] = group_choices;
      for (const auto& [chunk_id, byte_count] : group_choices.group->chunks) {
        copies_.push_back({group_choices.group, chunk_id, byte_count});
      }
    }
    std::ranges::sort(copies_, std::greater(), [](const PlannedCopy& copy) {
      return std::pair(copy.byte_count, copy.chunk_id);
    });
  }

  std::vector<PlannedCopy> BuildPlan() && {
    ChooseSources();
    if (copies_.empty() || !ChooseDestinations()) return {};
    const double min_seconds = ComputeMinSeconds();
    if (!RemoveSlowCopies(min_seconds)) return {};
    ChooseRates(min_seconds);
    return std::move(copies_);
  }

 private:
  void ChooseSources() {
    std::vector<PlannedCopy> best_copies;
    double min_seconds = std::numeric_limits<double>::infinity();
    const int search_count = copies_.size() <= kMaxSmallPlanCopyCount ? kSmallPlanSearchCount : 1;
    for (int search = 0; search < search_count; ++search) {
      SearchSources();
      double seconds = 0;
      for (const PlannedCopy& copy : copies_) {
        seconds = std::max(seconds, loads_.GetMaxSeconds(copy.resources));
      }
      if (seconds >= min_seconds) continue;
      min_seconds = seconds;
      best_copies = copies_;
    }
    for (const PlannedCopy& copy : std::exchange(copies_, std::move(best_copies))) {
      loads_.AddBytes(copy.resources, -static_cast<double>(copy.byte_count));
    }
    for (const PlannedCopy& copy : copies_) loads_.AddBytes(copy.resources, copy.byte_count);
  }

  // Continues from the present sources.
  void SearchSources() {
    for (int round = 0; round < kSourceRoundCount; ++round) {
      for (PlannedCopy& copy : copies_) {
        loads_.AddBytes(copy.resources, -static_cast<double>(copy.byte_count));
        const DiskIndex old_source = copy.source;
        double min_cost = std::numeric_limits<double>::infinity();
        for (const DiskIndex source : choices_[copy.group].sources) {
          ResourceList resources = budget_.ListOutgoingResources(source);
          const bool is_penalized =
              round > 0 && round < kExploringRoundCount && source == old_source;
          const double cost = loads_.GetAddedCost(resources, copy.byte_count) *
                              (is_penalized ? kUnchangedDiskPenalty : 1);
          if (cost >= min_cost) continue;
          min_cost = cost;
          copy.source = source;
          copy.resources = std::move(resources);
        }
        loads_.AddBytes(copy.resources, copy.byte_count);
      }
    }
  }

  // Returns false if a chunk has no destination.
  bool ChooseDestinations() {
    for (int round = 0; round < kDestinationRoundCount; ++round) {
      for (PlannedCopy& copy : copies_) {
        absl::btree_map<DiskIndex, size_t>& new_counts = new_destination_counts_[copy.group];
        const auto entry = new_counts.find(copy.destination);
        if (round > 0 && entry != new_counts.end() && --entry->second == 0) new_counts.erase(entry);
        loads_.AddBytes(copy.resources, -static_cast<double>(copy.byte_count));
        if (!ChooseDestination(copy, round > 0 && round < kDestinationRoundCount - 1)) return false;
        loads_.AddBytes(copy.resources, copy.byte_count);
        if (!absl::c_linear_search(copy.group->used_destinations, copy.destination)) {
          ++new_counts[copy.destination];
        }
      }
    }
    return true;
  }

  bool ChooseDestination(PlannedCopy& copy, bool favors_change) {
    const absl::btree_map<DiskIndex, size_t>& new_counts = new_destination_counts_[copy.group];
    const bool has_choice = new_counts.size() < choices_[copy.group].unused_destination_count;
    const DiskIndex old_destination = copy.destination;
    const DiskList& conflicts = choices_[copy.group].conflicts[copy.chunk_id];
    std::optional<std::pair<bool, double>> min_cost;
    const DiskList& candidates = copy.group->candidate_destinations;
    const size_t compared_count =
        std::max(kMinComparedDestinationCount, kComparisonsPerRound / copies_.size());
    // Groups may have the same candidates.
    const size_t first_index = compared_count < candidates.size() ? copy.group->id : 0;
    for (size_t count = 0; count < candidates.size(); ++count) {
      if (count >= compared_count && min_cost && !min_cost->first) break;
      const DiskIndex disk = candidates[(first_index + count) % candidates.size()];
      if (!has_choice && !new_counts.contains(disk) &&
          !absl::c_linear_search(copy.group->used_destinations, disk)) {
        continue;
      }
      ResourceList resources =
          budget_.ListResources({copy.source}, disk, copy.group->request->ReplacesFile(disk));
      const double cost = loads_.GetAddedCost(resources, copy.byte_count) *
                          (1 + kUsedSpaceWeight * catalog_.GetDisk(disk).GetUsedFraction()) *
                          (favors_change && disk == old_destination ? kUnchangedDiskPenalty : 1);
      const std::pair ranked_cost(absl::c_linear_search(conflicts, disk), cost);
      if (min_cost && ranked_cost >= *min_cost) continue;
      min_cost = ranked_cost;
      copy.destination = disk;
      copy.resources = std::move(resources);
    }
    return min_cost.has_value();
  }

  // Returns a duration that is within the time bound, and that matters only if the disks limit it.
  double ComputeMinSeconds() const {
    double capacity = 1;
    for (DiskIndex disk = 0; disk < catalog_.GetDiskCount(); ++disk) {
      if (catalog_.GetDisk(disk).condition != DiskCondition::kHealthy) continue;
      capacity += GetMinCapacity(budget_.ListResources({disk}, /*destination=*/std::nullopt));
    }
    capacity *= kBackgroundBandwidthFraction / BandwidthBudget::kDiskFraction;
    double byte_count = 0;
    // Each byte is read and written.
    for (const PlannedCopy& copy : copies_) byte_count += 2.0 * copy.byte_count;
    const PlannedCopy& longest = copies_.front();
    return kEvenSpreadFactor * byte_count / capacity +
           kUsedCopyTimeFraction * longest.byte_count / GetMinCapacity(longest.resources) -
           kOverheadSeconds;
  }

  // Leaves short chunks to later tasks. Returns false if a long one would be too slow.
  bool RemoveSlowCopies(double min_seconds) {
    std::vector<PlannedCopy> kept_copies;
    for (const PlannedCopy& copy : copies_) {
      const bool is_long = copy.byte_count > copies_.front().byte_count / 2;
      const double seconds = loads_.GetMaxSeconds(copy.resources);
      const double fraction =
          is_long || seconds > min_seconds ? kMinRateFraction : kMinShortRateFraction;
      const double min_rate =
          std::max(fraction * GetMinCapacity(copy.resources), kMinBytesPerSecond);
      if (copy.byte_count / seconds >= min_rate && IsNearlyFree(copy.resources)) {
        kept_copies.push_back(copy);
      } else if (is_long) {
        return false;
      }
    }
    copies_ = std::move(kept_copies);
    return true;
  }

  bool IsNearlyFree(const ResourceList& resources) const {
    return std::ranges::all_of(resources, [&](const Resource& resource) {
      return static_cast<double>(budget_.GetAvailableRate({resource}, 1)) >=
             kMinFreeFraction * GetMinCapacity({resource});
    });
  }

  // The copies on any resource then need at most its free rate.
  void ChooseRates(double min_seconds) {
    ResourceLoads loads(budget_);
    for (const PlannedCopy& copy : copies_) loads.AddBytes(copy.resources, copy.byte_count);
    for (PlannedCopy& copy : copies_) {
      const double seconds = std::max(min_seconds, loads.GetMaxSeconds(copy.resources));
      copy.bytes_per_second =
          std::max<uint64_t>(1, static_cast<uint64_t>(copy.byte_count / seconds));
    }
  }

  const DiskCatalog& catalog_;
  const BandwidthBudget& budget_;
  absl::flat_hash_map<const RepairGroup*, CopyChoices> choices_;
  // For each group, the copies to each destination that it has not used before.
  absl::flat_hash_map<const RepairGroup*, absl::btree_map<DiskIndex, size_t>>
      new_destination_counts_;
  // The longest first.
  std::vector<PlannedCopy> copies_;
  ResourceLoads loads_;
};

}  // namespace

std::vector<PlannedCopy> PlanConcurrentCopies(const std::vector<CopyChoices>& choices,
                                              const DiskCatalog& catalog,
                                              const BandwidthBudget& budget) {
  return CopyPlanner(choices, catalog, budget).BuildPlan();
}

}  // namespace rackfs
