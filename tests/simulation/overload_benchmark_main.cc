// Simulates the main job at one offered load, from before a rack loss into its repair, and prints
// the goodput, the latencies and the refusals. The defaults are the reference hardware.

#include <map>

#include <CLI/CLI.hpp>

#include "client/retry.h"
#include "simulation/harness/open_loop_load.h"
#include "simulation/harness/simulation_log.h"

namespace rackfs {
namespace {

constexpr Duration kWarmUpTime = 5s;
constexpr uint64_t kMegabit = 125'000;

struct Options {
  double mb_per_second = 0;
  uint64_t seed = 1;
  int seconds = 60;
  size_t servers_per_rack = 3;
  size_t disks_per_server = 1;
  uint64_t link_mbit = 1000;
  uint64_t uplink_factor = 10;
  uint64_t disk_mb_per_second = 150;
  int seek_ms = 8;
  uint64_t file_mib = 384;
  double read_fraction = kArchiveReadFraction;
  bool keeps_rack = false;
};

void PrintOutcomes(const std::vector<RequestOutcome>& outcomes, uint64_t request_bytes,
                   TimePoint end_time) {
  std::map<std::string, std::vector<RequestOutcome>> groups;
  uint64_t completed_bytes = 0;
  for (const RequestOutcome& outcome : outcomes) {
    if (outcome.status.ok()) {
      groups["completed"].push_back(outcome);
      groups[outcome.is_read ? "completed reads" : "completed appends"].push_back(outcome);
      if (outcome.start_time + outcome.latency <= end_time) completed_bytes += request_bytes;
    } else {
      groups[absl::StrCat(IsOverloaded(outcome.status) ? "refused: " : "failed: ",
                          outcome.status.message().substr(0, 64))]
          .push_back(outcome);
    }
  }
  absl::PrintF("goodput_mb_per_second=%.0f\n",
               completed_bytes / ToSeconds(end_time - outcomes.front().start_time) / 1e6);
  for (const auto& [name, group] : groups) {
    const auto get_ms = [&](double fraction) {
      return ToMilliseconds(ComputeLatencyQuantile(group, fraction));
    };
    absl::PrintF("count=%-6d p50_ms=%-6d p99_ms=%-6d max_ms=%-6d %s\n", group.size(), get_ms(0.5),
                 get_ms(0.99), get_ms(1), name);
  }
}

void PrintTimeline(const std::vector<RequestOutcome>& outcomes) {
  std::map<int64_t, std::vector<RequestOutcome>> intervals;
  for (const RequestOutcome& outcome : outcomes) {
    intervals[(outcome.start_time - outcomes.front().start_time) / kWarmUpTime].push_back(outcome);
  }
  absl::PrintF("completed/errors/p99_ms by interval:");
  for (auto& [index, group] : intervals) {
    const size_t error_count =
        std::erase_if(group, [](const RequestOutcome& outcome) { return !outcome.status.ok(); });
    absl::PrintF(" %d/%d/%d", group.size(), error_count,
                 ToMilliseconds(ComputeLatencyQuantile(group, 0.99)));
  }
  absl::PrintF("\n");
}

void RunBenchmark(const Options& options) {
  SimulatedClusterOptions cluster_options{.chunkservers_per_rack = options.servers_per_rack,
                                          .disks_per_chunkserver = options.disks_per_server,
                                          .use_encryption = false,
                                          .master = MasterSettings()};
  cluster_options.chunkserver.cache_bytes = 0;
  cluster_options.master.enable_parity = false;
  cluster_options.master.control.dead_timeout = 20s;
  cluster_options.master.control.scrub_min_rate = 21'000'000;
  cluster_options.bandwidth.host_bandwidth = options.link_mbit * kMegabit;
  cluster_options.bandwidth.rack_bandwidth = options.uplink_factor * options.link_mbit * kMegabit;
  cluster_options.bandwidth.disk_bandwidth = options.disk_mb_per_second * 1'000'000;
  SimulatedCluster cluster(options.seed, cluster_options);
  SimulatedWorld& world = cluster.GetWorld();
  const ScopedSimulationLog log(world.GetEvents(), spdlog::level::critical);
  for (ServerNode& node : cluster.GetNodes()) {
    if (node.is_master) continue;
    for (SimulatedDisk* disk : node.disks) disk->GetConditions().seek_time = options.seek_ms * 1ms;
  }
  world.RunFor(kWarmUpTime);
  const OpenLoopLoadOptions load_options{.file_bytes = options.file_mib * kMiB,
                                         .read_fraction = options.read_fraction};
  OpenLoopLoad load(cluster, load_options);
  const ClientNode administrator = cluster.StartClient("administrator");

  load.OfferLoad(options.mb_per_second * 1e6, kWarmUpTime);
  if (!options.keeps_rack) {
    for (ServerNode* node :
         cluster.GetNodesInRack(SimulatedCluster::GetRackName(load_options.host_count))) {
      if (node == cluster.FindLeader()) absl::PrintF("the leader is in the lost rack\n");
      node->host->CutPower();
    }
  }
  load.OfferLoad(options.mb_per_second * 1e6, options.seconds * 1s);
  const TimePoint end_time = world.GetTime();
  const proto::ClusterStatus status =
      administrator.RunTask(administrator.core->GetClusterStatus({})).value();
  const std::vector<RequestOutcome> outcomes = load.TakeOutcomes();
  PrintTimeline(outcomes);
  PrintOutcomes(outcomes, load_options.request_bytes, end_time);
  absl::PrintF("suspect_servers=%d faulty_disks=%d repair_mb_per_second=%d\n",
               status.chunkservers().suspect(), status.faulty_disks(),
               status.traffic().repair() / 1'000'000);
}

}  // namespace
}  // namespace rackfs

// NOLINTNEXTLINE(bugprone-exception-escape): a failed setup ends the process.
int main(int argument_count, char** arguments) {
  rackfs::Options options;
  CLI::App app("Simulates the main job during a rack repair");
  app.add_option("MB_PER_SECOND", options.mb_per_second, "Offered load")
      ->required()
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  app.add_option("--seconds", options.seconds, "Duration of the load after the rack loss");
  app.add_option("--servers-per-rack", options.servers_per_rack);
  app.add_option("--disks-per-server", options.disks_per_server);
  app.add_option("--link-mbit", options.link_mbit);
  app.add_option("--uplink-factor", options.uplink_factor, "Relative to the link of a server");
  app.add_option("--disk-mb-per-second", options.disk_mb_per_second);
  app.add_option("--seek-ms", options.seek_ms);
  app.add_option("--file-mib", options.file_mib);
  app.add_option("--read-fraction", options.read_fraction);
  app.add_flag("--keep-rack", options.keeps_rack, "Run without a fault");
  CLI11_PARSE(app, argument_count, arguments);
  rackfs::RunBenchmark(options);
}
