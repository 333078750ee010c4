// Prints the simulated time that the production servers need to repair a lost rack, with and
// without a leader change. journal/repair-handover.md reports the results.
//
// Usage: repair_benchmark SCENARIO SEED_COUNT
#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include "runtime/synchronization.h"
#include "simulation/harness/link_observer.h"
#include "simulation/harness/simulated_cluster.h"
#include "simulation/harness/simulation_log.h"

namespace rackfs {
namespace {

struct RepairScenario {
  size_t rack_count;
  size_t chunkservers_per_rack;
  BandwidthSettings bandwidths;
  uint64_t chunk_count;
  uint64_t chunk_bytes;
  // The means of a sync and of a message. They stand in for the queueing behind clients.
  Duration sync_latency;
  Duration network_latency;
  // The servers of each rack that have half of a host's link.
  size_t half_rate_server_count = 0;
  Duration seek_time{};
};

// The reference hardware is five racks of three servers with 1 Gbit/s links and 256 MiB chunks. Its
// sizes and rates are divided by this, which preserves all durations.
constexpr uint64_t kReferenceScale = 64;

// The bound counts the rate of synced 8 MiB transfers: 122 of the 150 MB/s of the reference disk.
constexpr double kSyncedTransferEfficiency = 122.0 / 150;

RepairScenario BuildReferenceScenario(uint64_t rack_bandwidth, uint64_t chunk_count) {
  const BandwidthSettings bandwidths = {125'000'000 / kReferenceScale,
                                        rack_bandwidth / kReferenceScale,
                                        150'000'000 / kReferenceScale};
  return {5, 3, bandwidths, chunk_count, 256 * kMiB / kReferenceScale, 100ms, 5ms, 0, 8ms};
}

std::map<std::string, RepairScenario> ListScenarios() {
  return {{"testbed", {12, 6, {6'250'000, 12'500'000}, 400, kMiB, 10ms, 10ms, 2}},
          {"slow-syncs", {5, 2, {20'000'000}, 256, kMiB, 30ms, 100us}},
          {"reference-disks", BuildReferenceScenario(1'250'000'000, 140)},
          {"reference-uplinks", BuildReferenceScenario(125'000'000, 100)}};
}

SimulatedClusterOptions BuildOptions(const RepairScenario& scenario) {
  SimulatedClusterOptions options = {.rack_count = scenario.rack_count,
                                     .chunkservers_per_rack = scenario.chunkservers_per_rack,
                                     .use_encryption = false,
                                     .bandwidth = scenario.bandwidths};
  options.master.chunk_bytes = scenario.chunk_bytes;
  options.master.control.dead_timeout = 3s;
  options.master.control.scrub_period = 1000h;
  for (size_t rack = 0; rack < scenario.rack_count; ++rack) {
    for (size_t index = 0; index < scenario.half_rate_server_count; ++index) {
      auto& bandwidths = options.node_bandwidths[absl::StrFormat("chunkserver%d-%d", rack, index)];
      bandwidths = scenario.bandwidths;
      bandwidths.host_bandwidth /= 2;
    }
  }
  // The bound assumes that all chunks are full and of the scenario.
  options.master.enable_parity = false;
  return options;
}

// Assumes an even spread over the survivors, and excludes the dead timeout and the failover.
double ComputeBoundSeconds(const RepairScenario& scenario, uint64_t lost_chunk_count) {
  const auto [host_bandwidth, rack_bandwidth, sequential_bandwidth] = scenario.bandwidths;
  const auto disk_bandwidth =
      static_cast<uint64_t>(static_cast<double>(sequential_bandwidth) *
                            (scenario.seek_time > 0s ? kSyncedTransferEfficiency : 1));
  // A disk both reads and writes its share.
  const uint64_t total_bandwidth =
      (scenario.rack_count - 1) *
      std::min(rack_bandwidth,
               scenario.chunkservers_per_rack * std::min(host_bandwidth, disk_bandwidth / 2));
  const uint64_t copy_bandwidth =
      std::min(disk_bandwidth, host_bandwidth / (scenario.half_rate_server_count > 0 ? 2 : 1));
  return static_cast<double>(scenario.chunk_bytes) / kBackgroundBandwidthFraction *
         (1 / static_cast<double>(copy_bandwidth) +
          1.25 * static_cast<double>(lost_chunk_count) / static_cast<double>(total_bandwidth));
}

void WriteChunks(const RepairScenario& scenario, const ClientNode& client) {
  constexpr uint64_t kWriterCount = 4;
  client.world->RunFor(5s);
  const Buffer content = Buffer::CopyFrom(client.world->GetRandom().GetBytes(scenario.chunk_bytes));
  for (uint64_t index = 0; index < scenario.chunk_count;) {
    std::vector<Task<absl::StatusOr<FileInfo>>> writes;
    while (writes.size() < kWriterCount) {
      writes.push_back(client.core->WriteFile({.path = absl::StrFormat("/%d", index++)}, content));
    }
    const auto files = client.RunTask(WaitForAll(client.process->GetRuntime(), std::move(writes)));
    for (const auto& file : files) RACKFS_CHECK(file.ok());
  }
  client.world->RunFor(2s);
}

struct Measurement {
  double margin_seconds = 0;
  double peak_utilization = 0;
};

Measurement MeasureRepair(const RepairScenario& scenario, uint64_t seed, bool has_leader_change) {
  SimulatedCluster cluster(seed, BuildOptions(scenario));
  SimulatedWorld& world = cluster.GetWorld();
  const ScopedSimulationLog log(world.GetEvents(), spdlog::level::critical);
  const ClientNode client = cluster.StartClient("client");
  const auto fetch_status = [&] {
    return client.RunTask(client.core->GetClusterStatus({})).value();
  };
  WriteChunks(scenario, client);

  world.GetNetwork().GetConditions() = {.min_latency = scenario.network_latency / 2,
                                        .max_latency = scenario.network_latency * 3 / 2};
  LinkObserver observer;
  uint64_t lost_chunk_count = 0;
  for (const ServerNode& node : cluster.GetNodes()) {
    node.disks.front()->GetConditions().sync_latency = scenario.sync_latency;
    if (node.is_master) continue;
    node.disks.front()->GetConditions().seek_time = scenario.seek_time;
    observer.AddLinks(node.host->GetInterface());
    if (node.host->GetRack() != SimulatedCluster::GetRackName(0)) continue;
    for (const std::string& path : node.disks.front()->ListFiles()) {
      if (path.ends_with(".sealed")) ++lost_chunk_count;
    }
    node.host->CutPower();
  }
  observer.SampleContinuously(world.GetEvents());
  world.RunFor(cluster.GetOptions().master.control.dead_timeout);
  const TimePoint start_time = world.GetTime();
  const double bound_seconds = ComputeBoundSeconds(scenario, lost_chunk_count);
  if (has_leader_change) {
    world.RunFor(world.GetRandom().GetDuration(500ms, FromSeconds(bound_seconds / 2)));
    cluster.FindLeader()->process->Kill();
  }
  const Duration poll_interval = FromSeconds(bound_seconds / 500);
  while (fetch_status().chunks().under_replicated() > 0) world.RunFor(poll_interval);
  const double repair_seconds = ToSeconds(world.GetTime() - start_time);
  // A write that changes its replicas leaves short chunks, which the bound would count as full.
  const auto chunk_counts = fetch_status().chunks();
  RACKFS_CHECK(chunk_counts.total() - chunk_counts.open() == scenario.chunk_count);
  return {bound_seconds - repair_seconds, observer.GetPeakUtilization()};
}

void PrintMeasurements(const RepairScenario& scenario, uint64_t seed_count,
                       bool has_leader_change) {
  std::vector<double> margins;
  double peak_utilization = 0;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    const Measurement measurement = MeasureRepair(scenario, seed, has_leader_change);
    margins.push_back(measurement.margin_seconds);
    peak_utilization = std::max(peak_utilization, measurement.peak_utilization);
  }
  std::ranges::sort(margins);
  absl::PrintF(
      "has_leader_change=%d margin_seconds: median=%.2f p10=%.2f min=%.2f peak_utilization=%.3f\n",
      has_leader_change, margins[seed_count / 2], margins[seed_count / 10], margins.front(),
      peak_utilization);
}

int Run(const std::vector<std::string>& arguments) {
  const std::map<std::string, RepairScenario> scenarios = ListScenarios();
  uint64_t seed_count = 0;
  if (arguments.size() != 3 || !scenarios.contains(arguments[1]) ||
      !absl::SimpleAtoi(arguments[2], &seed_count) || seed_count == 0) {
    absl::FPrintF(stderr, "usage: repair_benchmark SCENARIO SEED_COUNT, with a SCENARIO of:\n");
    for (const auto& [name, scenario] : scenarios) absl::FPrintF(stderr, "  %s\n", name);
    return 2;
  }
  for (const bool has_leader_change : {false, true}) {
    PrintMeasurements(scenarios.at(arguments[1]), seed_count, has_leader_change);
  }
  return 0;
}

}  // namespace
}  // namespace rackfs

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argc, char** argv) { return rackfs::Run({argv, argv + argc}); }
