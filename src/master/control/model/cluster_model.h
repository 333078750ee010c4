#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "master/control/repair/repair_scheduler.h"

namespace rackfs {

// Drives the placement and repair policies without servers, for tests and benchmarks. A task
// takes exactly its nominal duration plus a fixed latency.
class ClusterModel {
 public:
  struct Options {
    // The number of servers in each rack.
    std::vector<size_t> rack_sizes;
    BandwidthSettings bandwidths;
    PlacementPolicy::Options placement;
    uint64_t seed = 1;
    // The servers on the first host of each rack. Every other server has its own host.
    uint32_t first_host_server_count = 1;
    // One log command, one round trip and one sync.
    Duration task_latency = 10ms;
    // RepairLostRack() requires one.
    size_t disks_per_server = 1;
    // Unless this is zero, rack N is in zone N % zone_count.
    uint32_t zone_count = 0;
  };

  struct RepairResult {
    double seconds = 0;
    // The time that an even spread over the survivors takes at 25% of the narrowest resource.
    double ideal_seconds = 0;
    // At least `ideal_seconds`. Also covers any set of hosts that holds all sources of some chunks.
    double min_seconds = 0;
    // At 25% of the narrowest resource of one copy.
    double chunk_copy_seconds = 0;
    // The highest reserved rate of any host direction, disk or uplink direction over its bandwidth.
    double peak_utilization = 0;
    size_t replica_count = 0;
    size_t unrepaired_count = 0;
    size_t peak_task_count = 0;
  };

  explicit ClusterModel(const Options& options);

  DiskCatalog& GetCatalog() { return catalog_; }
  PlacementPolicy& GetPlacement() { return placement_; }

  // Sets the capacity of a disk and makes it empty.
  void SetCapacity(DiskIndex disk, uint64_t capacity_bytes);

  // Places a chunk and subtracts its length from the available space of its disks.
  PlacementPolicy::Placement PlaceChunk(uint64_t length, std::optional<RackIndex> writer_rack = {});

  // Places `sample_count` samples of `chunks_per_sample` chunks each, kills the first rack, and
  // repairs its replicas.
  RepairResult RepairLostRack(size_t sample_count, size_t chunks_per_sample, uint32_t chunk_bytes);

 private:
  void QueueLostReplicas(const std::vector<PlacementPolicy::Placement>& placements,
                         size_t chunks_per_sample, uint32_t chunk_bytes);
  void RunTasks(RepairResult& result);

  // Accounts for a task independently of the budget, and returns the highest resulting utilization.
  double ChangeRates(const RepairTask& task, double sign);

  const Options options_;
  DiskCatalog catalog_;
  PlacementPolicy placement_;
  BandwidthBudget budget_;
  RepairQueue queue_;
  RepairScheduler scheduler_;
  std::map<std::pair<char, uint32_t>, double> rates_;
};

}  // namespace rackfs
