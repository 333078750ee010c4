#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "master/control/placement/disk_catalog.h"

namespace rackfs {

// A disk, or one direction of a server's share of its host link or of a rack uplink.
struct Resource {
  // Dense, so that it can index a vector.
  uint32_t id = 0;
  // The bytes per second that background tasks may use.
  uint64_t capacity = 0;
  // Each byte of a task puts `weight / weight_divisor` bytes on it.
  uint32_t weight = 1;
  uint32_t weight_divisor = 1;

  bool operator==(const Resource&) const = default;
};

using ResourceList = absl::InlinedVector<Resource, 6>;

// Returns the highest rate of a task on `resources`, which must not be empty.
double GetMinCapacity(const ResourceList& resources);

// The sum of a set of reservations on each resource.
class RateLedger {
 public:
  // The rate that is free on all `resources` if only `fraction` of each capacity may be used.
  uint64_t GetAvailableRate(const ResourceList& resources, double fraction) const;
  uint64_t GetFreeRate(const Resource& resource, double fraction) const;

  // May exceed the capacities, to account for tasks that are already running.
  void ReserveRate(const ResourceList& resources, uint64_t bytes_per_second);
  void ReleaseRate(const ResourceList& resources, uint64_t bytes_per_second);

  // Like those, but the reservation count, which limits the number of repair tasks, is unchanged.
  void AddRate(const ResourceList& resources, uint64_t bytes_per_second);
  void SubtractRate(const ResourceList& resources, uint64_t bytes_per_second);

  size_t GetReservationCount() const { return reservation_count_; }

 private:
  std::vector<uint64_t> reserved_rates_;
  size_t reservation_count_ = 0;
};

// The resources for which repairs wait, according to the current and the previous scheduling pass.
// Less urgent work leaves the rate of one more copy free on each, so that repair takes over a
// resource as fast as that work releases it.
class RepairDemand {
 public:
  void StartPass() { ++pass_number_; }

  // A copy waits for `resources`, of whose capacities repair may use `fraction`.
  void RecordCopy(const ResourceList& resources, double fraction);

  // The fraction of the capacity up to which less urgent work may reserve `resource`. It is 1
  // unless a repair waits for it.
  double GetUsableFraction(const Resource& resource) const;

  // True if repair needs all of one of `resources`.
  bool IsAnyExhausted(const ResourceList& resources) const;

 private:
  struct Entry {
    uint64_t last_pass_number = 0;
    double usable_fraction = 1;
  };

  // Indexed by Resource::id.
  std::vector<Entry> entries_;
  uint64_t pass_number_ = 0;
};

// The resources of the cluster, and the rates that background tasks have reserved on them. Performs
// no I/O.
//
// Lifetime: `catalog` must outlive the budget.
class BandwidthBudget {
 public:
  // Rates are payload. The rest of kBackgroundBandwidthFraction is left for bursts and, on a link,
  // for protocol overhead.
  static constexpr double kLinkFraction = 0.225;
  static constexpr double kDiskFraction = 0.235;

  // The bandwidths of `catalog` are multiplied by `bandwidth_factor`.
  explicit BandwidthBudget(const DiskCatalog& catalog, uint64_t bandwidth_factor = 1)
      : catalog_(catalog), bandwidth_factor_(bandwidth_factor) {}

  // The distinct resources that a copy from any of `sources` can cross. Without a destination,
  // the task only reads the disks. A copy that `replaces_file` also reads the old and the new file.
  ResourceList ListResources(const DiskList& sources, std::optional<DiskIndex> destination,
                             bool replaces_file = false) const;

  // The disk, the outgoing host link and the outgoing rack uplink of `source`.
  ResourceList ListOutgoingResources(DiskIndex source) const;
  // The disk, the incoming host link and the incoming rack uplink of `destination`.
  ResourceList ListIncomingResources(DiskIndex destination) const;

  // Lets each byte of a task put only `weight / weight_divisor` bytes on the links of `resources`.
  static void SetLinkWeights(ResourceList& resources, uint32_t weight, uint32_t weight_divisor);

  // Returns the `resources` in the tier of `reference`: disks, host links or rack uplinks.
  static ResourceList SelectSameTier(const ResourceList& resources, const Resource& reference);

  // A task has a planned rate from its creation until shortly before its end, and an active rate
  // while it transfers.
  RateLedger& GetPlannedRates() { return planned_rates_; }
  RateLedger& GetActiveRates() { return active_rates_; }
  RepairDemand& GetRepairDemand() { return repair_demand_; }

  // These apply to both ledgers, for a transfer that starts at once.
  uint64_t GetAvailableRate(const ResourceList& resources, double fraction) const;
  void ReserveRate(const ResourceList& resources, uint64_t bytes_per_second);
  void ReleaseRate(const ResourceList& resources, uint64_t bytes_per_second);

 private:
  // SelectSameTier() relies on this order.
  enum class Kind { kDisk, kHostOut, kHostIn, kRackOut, kRackIn, kCount };

  Resource GetResource(Kind kind, DiskIndex disk) const;

  const DiskCatalog& catalog_;
  const uint64_t bandwidth_factor_;
  RateLedger planned_rates_;
  RateLedger active_rates_;
  RepairDemand repair_demand_;
};

}  // namespace rackfs
