#include "master/control/model/cluster_model.h"

#include <algorithm>
#include <numeric>

#include "common/check.h"

namespace rackfs {
namespace {

constexpr uint64_t kDefaultCapacityBytes = 16'000'000'000'000;

// Returns a lower bound on the samples that the busiest source must supply: the density of a set of
// disks that holds both sources of those samples. Repeatedly assigning each sample to its less
// loaded source makes the disks of the densest set the most loaded ones.
double FindMaxSourceDensity(const std::vector<PlacementPolicy::Placement>& placements,
                            size_t disk_count) {
  std::map<std::pair<DiskIndex, DiskIndex>, double> sample_counts;
  for (PlacementPolicy::Placement placement : placements) {
    std::ranges::sort(placement);
    ++sample_counts[{placement[1], placement[2]}];
  }
  std::vector<double> loads(disk_count);
  for (int round = 0; round < 200; ++round) {
    for (const auto& [sources, count] : sample_counts) {
      const auto [first, second] = sources;
      loads[loads[first] < loads[second] ? first : second] += count;
    }
  }
  std::vector<DiskIndex> disks(disk_count);
  std::iota(disks.begin(), disks.end(), 0);
  std::ranges::sort(disks, std::greater(), [&](DiskIndex disk) { return loads[disk]; });
  std::vector<size_t> ranks(disk_count);
  for (size_t rank = 0; rank < disk_count; ++rank) ranks[disks[rank]] = rank;

  std::vector<double> counts_by_rank(disk_count);
  for (const auto& [sources, count] : sample_counts) {
    counts_by_rank[std::max(ranks[sources.first], ranks[sources.second])] += count;
  }
  double max_density = 0;
  double total_count = 0;
  for (size_t rank = 0; rank < disk_count; ++rank) {
    total_count += counts_by_rank[rank];
    max_density = std::max(max_density, total_count / static_cast<double>(rank + 1));
  }
  return max_density;
}

}  // namespace

ClusterModel::ClusterModel(const Options& options)
    : options_(options),
      catalog_(options.bandwidths),
      placement_(catalog_, options.placement, options.seed),
      budget_(catalog_),
      queue_(catalog_, budget_),
      scheduler_(catalog_, placement_, queue_, budget_) {
  ServerIndex server = 0;
  for (RackIndex rack = 0; rack < options.rack_sizes.size(); ++rack) {
    for (size_t count = 0; count < options.rack_sizes[rack]; ++count, ++server) {
      const uint32_t shared_count = options.first_host_server_count;
      DiskView view = {.rack = rack,
                       .server = server,
                       .host_server_count = count < shared_count ? shared_count : 1,
                       .capacity_bytes = kDefaultCapacityBytes,
                       .available_bytes = kDefaultCapacityBytes};
      if (options.zone_count > 0) view.zone = rack % options.zone_count;
      for (size_t index = 0; index < options.disks_per_server; ++index) {
        catalog_.PutDisk(static_cast<DiskIndex>(catalog_.GetDiskCount()), view);
      }
    }
  }
}

void ClusterModel::SetCapacity(DiskIndex disk, uint64_t capacity_bytes) {
  DiskView view = catalog_.GetDisk(disk);
  view.capacity_bytes = view.available_bytes = capacity_bytes;
  catalog_.PutDisk(disk, view);
}

PlacementPolicy::Placement ClusterModel::PlaceChunk(uint64_t length,
                                                    std::optional<RackIndex> writer_rack) {
  const absl::StatusOr<PlacementPolicy::Placement> placement =
      placement_.ChoosePlacement({}, writer_rack);
  RACKFS_CHECK(placement.ok());
  for (const DiskIndex disk : *placement) {
    DiskView view = catalog_.GetDisk(disk);
    view.available_bytes -= length;
    view.stored_bytes += length;
    view.is_full = view.available_bytes < length;
    catalog_.PutDisk(disk, view);
  }
  return *placement;
}

ClusterModel::RepairResult ClusterModel::RepairLostRack(size_t sample_count,
                                                        size_t chunks_per_sample,
                                                        uint32_t chunk_bytes) {
  std::vector<PlacementPolicy::Placement> placements;
  for (size_t count = 0; count < sample_count; ++count) {
    const PlacementPolicy::Placement placement = PlaceChunk(chunks_per_sample * chunk_bytes);
    if (std::ranges::min(placement) < options_.rack_sizes[0]) placements.push_back(placement);
  }
  QueueLostReplicas(placements, chunks_per_sample, chunk_bytes);

  const BandwidthSettings& bandwidths = options_.bandwidths;
  const uint64_t server_count = catalog_.GetDiskCount() - options_.rack_sizes[0];
  // A disk both reads and writes its share.
  const uint64_t total_bandwidth = std::min(
      {server_count * bandwidths.host_bandwidth, server_count * bandwidths.disk_bandwidth / 2,
       (options_.rack_sizes.size() - 1) * bandwidths.rack_bandwidth});
  const uint64_t copy_bandwidth =
      std::min({bandwidths.host_bandwidth, bandwidths.disk_bandwidth, bandwidths.rack_bandwidth});
  const double chunk_cost = chunk_bytes / kBackgroundBandwidthFraction;
  RepairResult result = {.replica_count = queue_.GetChunkCount()};
  result.ideal_seconds =
      chunk_cost * static_cast<double>(result.replica_count) / static_cast<double>(total_bandwidth);
  result.chunk_copy_seconds =
      chunk_cost /
      static_cast<double>(
          std::min(copy_bandwidth, bandwidths.host_bandwidth / options_.first_host_server_count));
  result.min_seconds =
      std::max(result.ideal_seconds, chunk_cost / static_cast<double>(copy_bandwidth) *
                                         static_cast<double>(chunks_per_sample) *
                                         FindMaxSourceDensity(placements, catalog_.GetDiskCount()));
  RunTasks(result);
  result.unrepaired_count = queue_.GetChunkCount();
  return result;
}

void ClusterModel::QueueLostReplicas(const std::vector<PlacementPolicy::Placement>& placements,
                                     size_t chunks_per_sample, uint32_t chunk_bytes) {
  std::vector<DiskView> views;
  for (DiskIndex disk = 0; disk < catalog_.GetDiskCount(); ++disk) {
    DiskView& view = views.emplace_back(catalog_.GetDisk(disk));
    if (view.rack != 0) continue;
    view.condition = DiskCondition::kDead;
    view.is_reachable = false;
    catalog_.PutDisk(disk, view);
  }
  ChunkId chunk_id = 0;
  for (const auto& [first, second, third] : placements) {
    const RepairRequest request =
        *AssessChunk({.replicas = {{first}, {second}, {third}}}, views).request;
    for (size_t count = 0; count < chunks_per_sample; ++count) {
      queue_.PutChunk(++chunk_id, chunk_bytes, request);
    }
  }
}

void ClusterModel::RunTasks(RepairResult& result) {
  std::multimap<TimePoint, RepairTask> running_tasks;
  for (TimePoint now;;) {
    const std::vector<RackIndex> racks = scheduler_.StartPass(now, {1, 1, 1, 1, 1});
    const auto start_task = [&](const RepairTask& task) {
      result.peak_utilization = std::max(result.peak_utilization, ChangeRates(task, 1));
      running_tasks.emplace(now + options_.task_latency + task.GetNominalDuration(), task);
    };
    if (running_tasks.empty())
      std::ranges::for_each(scheduler_.CreateConcurrentTasks(), start_task);
    for (const RackIndex rack : racks) {
      while (const std::optional<RepairTask> task = scheduler_.CreateTask(rack)) start_task(*task);
    }
    if (running_tasks.empty()) return;
    result.peak_task_count = std::max(result.peak_task_count, running_tasks.size());

    now = std::max(running_tasks.begin()->first,
                   now + RepairScheduler::GetPassInterval(racks.size()));
    while (!running_tasks.empty() && running_tasks.begin()->first <= now) {
      const auto& [end_time, task] = *running_tasks.begin();
      result.seconds = ToSeconds(end_time.time_since_epoch());
      ChangeRates(task, -1);
      budget_.GetPlannedRates().ReleaseRate(task.resources, task.bytes_per_second);
      running_tasks.erase(running_tasks.begin());
    }
  }
}

double ClusterModel::ChangeRates(const RepairTask& task, double sign) {
  const auto change_rate = [&](char kind, uint32_t index, uint64_t bandwidth) {
    double& rate = rates_[{kind, index}];
    rate += sign * static_cast<double>(task.bytes_per_second);
    return rate / static_cast<double>(bandwidth);
  };
  const BandwidthSettings& bandwidths = options_.bandwidths;
  const DiskIndex source = task.sources.front();
  const DiskIndex destination = *task.destination;
  return std::max(
      {change_rate('d', source, bandwidths.disk_bandwidth),
       change_rate('d', destination, bandwidths.disk_bandwidth),
       change_rate('o', source, bandwidths.host_bandwidth),
       change_rate('i', destination, bandwidths.host_bandwidth),
       change_rate('O', catalog_.GetDisk(source).rack, bandwidths.rack_bandwidth),
       change_rate('I', catalog_.GetDisk(destination).rack, bandwidths.rack_bandwidth)});
}

}  // namespace rackfs
