// Prints the modelled repair times and placement balance that journal/repair-scheduling.md and
// journal/placement.md report.
//
// Usage: policy_benchmark small | placement | large [SCATTER_WIDTH [SUBSTITUTE_COUNT]]
#include <algorithm>
#include <chrono>
#include <set>
#include <string>

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include "master/control/model/cluster_model.h"

namespace rackfs {
namespace {

struct RepairScenario {
  const char* name;
  ClusterModel::Options options;
  size_t sample_count;
  uint32_t chunk_bytes;
  size_t chunks_per_sample = 1;
  uint64_t seed_count = 20;
};

void MeasureRepair(RepairScenario scenario) {
  std::vector<double> ratios;
  ClusterModel::RepairResult result;
  for (uint64_t seed = 1; seed <= scenario.seed_count; ++seed) {
    scenario.options.seed = seed;
    result = ClusterModel(scenario.options)
                 .RepairLostRack(scenario.sample_count, scenario.chunks_per_sample,
                                 scenario.chunk_bytes);
    ratios.push_back((result.seconds - result.chunk_copy_seconds) / result.min_seconds);
  }
  std::ranges::sort(ratios);
  absl::PrintF(
      "%-28s replicas=%-7d seconds=%-7.1f ideal_seconds=%-7.1f min_seconds=%-7.1f peak_tasks=%-5d "
      "median_ratio=%.3f max_ratio=%.3f misses=%d/%d\n",
      scenario.name, result.replica_count, result.seconds, result.ideal_seconds, result.min_seconds,
      result.peak_task_count, ratios[ratios.size() / 2], ratios.back(),
      ratios.end() - std::ranges::upper_bound(ratios, 1.25), ratios.size());
}

void MeasureSmallClusters() {
  const std::vector<size_t> five_racks(5, 2);
  const std::vector<size_t> twelve_racks(12, 6);
  const BandwidthSettings slow_hosts = {.host_bandwidth = 20'000'000};
  const BandwidthSettings slow_uplinks = {.host_bandwidth = 12'500'000,
                                          .rack_bandwidth = 25'000'000};
  MeasureRepair({"5x2 disk 300x1MiB", {five_racks}, 300, kMiB});
  MeasureRepair({"5x2 disk 4000x1MiB", {five_racks}, 4000, kMiB});
  MeasureRepair({"5x2 disk 40x256MiB", {five_racks}, 40, 256 * kMiB});
  MeasureRepair({"5x2 disk 400x256MiB", {five_racks}, 400, 256 * kMiB});
  MeasureRepair({"5x2 host 300x1MiB", {five_racks, slow_hosts}, 300, kMiB});
  MeasureRepair({"5x2 host 4000x1MiB", {five_racks, slow_hosts}, 4000, kMiB});
  MeasureRepair({"5x2 host 40x256MiB", {five_racks, slow_hosts}, 40, 256 * kMiB});
  MeasureRepair({"5x2 host 400x256MiB", {five_racks, slow_hosts}, 400, 256 * kMiB});
  MeasureRepair({"12x6 uplink 4000x1MiB", {twelve_racks, slow_uplinks}, 4000, kMiB});
  MeasureRepair({"12x6 uplink 1000x64MiB", {twelve_racks, slow_uplinks}, 1000, 64 * kMiB});
  const ClusterModel::Options testbed = {
      .rack_sizes = twelve_racks,
      .bandwidths = {.host_bandwidth = 6'250'000, .rack_bandwidth = 12'500'000},
      .first_host_server_count = 2,
      .task_latency = 75ms};
  MeasureRepair({"12x6 testbed 400x1MiB", testbed, 400, kMiB, 1, 1000});
  ClusterModel::Options few_copysets = testbed;
  few_copysets.placement.scatter_width = 12;
  MeasureRepair({"12x6 width 12 1600x1MiB", few_copysets, 1600, kMiB, 1, 100});
  few_copysets.rack_sizes.resize(6);
  MeasureRepair({"6x6 width 12 432x1MiB", few_copysets, 432, kMiB, 1, 100});
  ClusterModel::Options reference = {.rack_sizes = std::vector<size_t>(5, 3),
                                     .bandwidths = {.disk_bandwidth = 122'000'000}};
  MeasureRepair({"5x3 disk 140x256MiB", reference, 140, 256 * kMiB, 1, 200});
  reference.bandwidths.rack_bandwidth = 125'000'000;
  MeasureRepair({"5x3 uplink 100x256MiB", reference, 100, 256 * kMiB, 1, 200});
  reference.bandwidths.disk_bandwidth = 150'000'000;
  MeasureRepair({"5x3 uplink, faster disks", reference, 100, 256 * kMiB, 1, 200});
  const ClusterModel::Options hundred_servers = {
      .rack_sizes = std::vector<size_t>(10, 10),
      .bandwidths = {.host_bandwidth = 25'000'000, .disk_bandwidth = 31'500'000}};
  MeasureRepair({"10x10 disk 307x256MiB", hundred_servers, 307, 256 * kMiB, 1, 100});
  MeasureRepair({"10x10 disk 600x256MiB", hundred_servers, 600, 256 * kMiB, 1, 100});
  MeasureRepair({"10x10 disk 3000x256MiB", hundred_servers, 3000, 256 * kMiB});
  MeasureRepair({"4x1 host 64x1MiB", {std::vector<size_t>(4, 1), slow_hosts}, 64, kMiB});
  MeasureRepair({"12x6 disk 20000x8MiB", {twelve_racks}, 20000, 8 * kMiB});
  const ClusterModel::Options full_count = {.rack_sizes = std::vector<size_t>(200, 60),
                                            .bandwidths = {40'000'000, 60'000'000, 40'000'000},
                                            .task_latency = 100ms};
  MeasureRepair({"200x60 uplink 44000x16MiB", full_count, 44'000, 16 * kMiB});
  MeasureRepair({"200x60 uplink 200000x16MiB", full_count, 200'000, 16 * kMiB, 1, 5});
  MeasureRepair({"200x60 uplink 230000x16MiB", full_count, 230'000, 16 * kMiB, 1, 5});
}

// Fills 70% of a cluster and prints the spread of the used fractions.
void MeasureBalance(const char* name, const std::vector<size_t>& rack_sizes, bool has_unequal_disks,
                    size_t choice_count) {
  ClusterModel model({.rack_sizes = rack_sizes, .placement = {.choice_count = choice_count}});
  const DiskCatalog& catalog = model.GetCatalog();
  uint64_t total_capacity = 0;
  for (DiskIndex disk = 0; disk < catalog.GetDiskCount(); ++disk) {
    model.SetCapacity(disk, uint64_t{1000} << (has_unequal_disks ? disk % 3 : 0));
    total_capacity += catalog.GetDisk(disk).capacity_bytes;
  }
  std::set<PlacementPolicy::Placement> copysets;
  for (uint64_t count = 0; count < total_capacity * 7 / 30; ++count) {
    PlacementPolicy::Placement placement = model.PlaceChunk(1);
    std::ranges::sort(placement);
    copysets.insert(placement);
  }
  std::vector<double> fractions;
  fractions.reserve(catalog.GetDiskCount());
  for (DiskIndex disk = 0; disk < catalog.GetDiskCount(); ++disk) {
    fractions.push_back(catalog.GetDisk(disk).GetUsedFraction());
  }
  absl::PrintF("%-16s choices=%d min_used=%.3f max_used=%.3f copysets=%d\n", name, choice_count,
               std::ranges::min(fractions), std::ranges::max(fractions), copysets.size());
}

void MeasurePlacement() {
  for (const size_t choice_count : {1, 2, 4}) {
    MeasureBalance("equal", std::vector<size_t>(20, 30), false, choice_count);
    MeasureBalance("unequal disks", std::vector<size_t>(20, 30), true, choice_count);
    MeasureBalance("unequal racks", {30, 30, 20, 10, 5, 5}, false, choice_count);
  }
  ClusterModel model({.rack_sizes = std::vector<size_t>(400, 30)});
  constexpr int kChunkCount = 200'000;
  const auto start_time = std::chrono::steady_clock::now();
  for (int count = 0; count < kChunkCount; ++count) model.PlaceChunk(1);
  absl::PrintF("12,000 disks: %d ns per placement\n",
               ((std::chrono::steady_clock::now() - start_time) / kChunkCount).count());
}

int Run(const std::vector<std::string>& arguments) {
  const std::string mode = arguments.size() > 1 ? arguments[1] : "";
  PlacementPolicy::Options placement;
  const bool has_valid_numbers =
      (arguments.size() <= 2 || absl::SimpleAtoi(arguments[2], &placement.scatter_width)) &&
      (arguments.size() <= 3 || absl::SimpleAtoi(arguments[3], &placement.substitute_count));
  if (mode == "small") {
    MeasureSmallClusters();
  } else if (mode == "placement") {
    MeasurePlacement();
  } else if (mode == "large" && has_valid_numbers) {
    MeasureRepair({"400x30 150Mx256MiB",
                   {std::vector<size_t>(400, 30), {}, placement},
                   30'000'000,
                   256 * kMiB,
                   5,
                   1});
  } else {
    absl::FPrintF(stderr,
                  "usage: policy_benchmark small | placement | large [WIDTH [SUBSTITUTES]]\n");
    return 2;
  }
  return 0;
}

}  // namespace
}  // namespace rackfs

int main(int argc, char** argv) { return rackfs::Run({argv, argv + argc}); }
