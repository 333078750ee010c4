// Simulates the main job at one offered load, from before a rack loss into its repair, and prints
// the goodput, the latencies and the refusals. The defaults are the reference hardware. With
// --factors, it instead prints one row for each multiple of the capacity, without a fault.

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
  size_t rack_count = 5;
  size_t servers_per_rack = 3;
  size_t disks_per_server = 1;
  uint64_t link_mbit = 1000;
  double uplink_factor = 10;
  uint64_t disk_mb_per_second = 150;
  int seek_ms = 8;
  uint64_t file_mib = 384;
  uint64_t request_kib = 4096;
  uint64_t small_request_kib = 0;
  double read_fraction = kArchiveReadFraction;
  bool has_remote_hosts = false;
  bool keeps_rack = false;
  std::vector<double> factors;
};

double ComputeMbPerSecond(const std::vector<RequestOutcome>& outcomes, TimePoint start_time,
                          TimePoint end_time) {
  uint64_t byte_count = 0;
  for (const RequestOutcome& outcome : outcomes) {
    const TimePoint time = outcome.start_time + outcome.latency;
    if (outcome.status.ok() && time >= start_time && time <= end_time) {
      byte_count += outcome.byte_count;
    }
  }
  return byte_count / ToSeconds(end_time - start_time) / 1e6;
}

void PrintOutcomes(const std::vector<RequestOutcome>& outcomes, TimePoint end_time) {
  std::map<std::string, std::vector<RequestOutcome>> groups;
  for (const RequestOutcome& outcome : outcomes) {
    if (outcome.status.ok()) {
      groups["completed"].push_back(outcome);
      groups[outcome.is_read ? "completed reads" : "completed appends"].push_back(outcome);
    } else {
      groups[absl::StrCat(IsOverloaded(outcome.status) ? "refused: " : "failed: ",
                          outcome.status.message().substr(0, 64))]
          .push_back(outcome);
    }
  }
  absl::PrintF("goodput_mb_per_second=%.0f\n",
               ComputeMbPerSecond(outcomes, outcomes.front().start_time, end_time));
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

SimulatedClusterOptions CreateClusterOptions(const Options& options) {
  SimulatedClusterOptions cluster_options{.rack_count = options.rack_count,
                                          .chunkservers_per_rack = options.servers_per_rack,
                                          .disks_per_chunkserver = options.disks_per_server,
                                          .use_encryption = false,
                                          .master = MasterSettings()};
  cluster_options.chunkserver.cache_bytes = 0;
  cluster_options.master.enable_parity = false;
  cluster_options.master.control.dead_timeout = 20s;
  cluster_options.master.control.scrub_min_rate = 21'000'000;
  cluster_options.bandwidth.host_bandwidth = options.link_mbit * kMegabit;
  cluster_options.bandwidth.rack_bandwidth =
      static_cast<uint64_t>(options.uplink_factor * options.link_mbit * kMegabit);
  cluster_options.bandwidth.disk_bandwidth = options.disk_mb_per_second * 1'000'000;
  return cluster_options;
}

// A new cluster with the files of the load.
struct Testbed {
  explicit Testbed(const Options& options)
      : cluster(options.seed, CreateClusterOptions(options)),
        log(world.GetEvents(), spdlog::level::critical),
        load_options{.file_bytes = options.file_mib * kMiB,
                     .request_bytes = options.request_kib * kKiB,
                     .small_request_bytes = options.small_request_kib * kKiB,
                     .read_fraction = options.read_fraction,
                     .has_remote_hosts = options.has_remote_hosts} {
    for (ServerNode& node : cluster.GetNodes()) {
      if (node.is_master) continue;
      for (SimulatedDisk* disk : node.disks)
        disk->GetConditions().seek_time = options.seek_ms * 1ms;
    }
    world.RunFor(kWarmUpTime);
    load = std::make_unique<OpenLoopLoad>(cluster, load_options);
  }

  SimulatedCluster cluster;
  SimulatedWorld& world = cluster.GetWorld();
  const ScopedSimulationLog log;
  const OpenLoopLoadOptions load_options;
  std::unique_ptr<OpenLoopLoad> load;
};

// Returns the goodput of clients that are never refused, and keep a second of the load pending.
double MeasureCapacity(const Options& options) {
  Testbed testbed(options);
  for (size_t host = 0; host < testbed.load_options.host_count; ++host) {
    for (size_t team = 0; team < testbed.load_options.team_count; ++team) {
      const ClientNode& client = testbed.load->GetClient(host, team);
      client.RunTask(client.core->DisableEarlyRefusals()).IgnoreError();
    }
  }
  const uint64_t server_count = options.rack_count * options.servers_per_rack;
  const TimePoint start_time = testbed.world.GetTime() + kWarmUpTime;
  const Duration duration = options.seconds * 1s;
  testbed.load->KeepBytesPending(std::max(static_cast<uint64_t>(options.mb_per_second * 1e6),
                                          2 * server_count * testbed.load_options.request_bytes),
                                 kWarmUpTime + duration);
  return ComputeMbPerSecond(testbed.load->TakeOutcomes(), start_time, start_time + duration);
}

// The latencies include the onset, which follows half of the capacity. The goodput omits it.
void PrintFactorRow(const Options& options, double factor) {
  Testbed testbed(options);
  OpenLoopLoad& load = *testbed.load;
  load.KeepBytesPending(1, 2 * kWarmUpTime);
  const Duration idle_p99 = ComputeLatencyQuantile(load.TakeOutcomes(), 0.99);
  load.OfferLoad(options.mb_per_second * 1e6 / 2, kWarmUpTime);
  const TimePoint start_time = testbed.world.GetTime();
  const Duration duration = options.seconds * 1s;
  load.OfferLoad(factor * options.mb_per_second * 1e6, duration);
  std::vector<RequestOutcome> successes;
  std::vector<RequestOutcome> refusals;
  size_t failure_count = 0;
  for (const RequestOutcome& outcome : load.TakeOutcomes()) {
    if (outcome.start_time < start_time) continue;
    if (outcome.status.ok()) {
      successes.push_back(outcome);
    } else if (IsOverloaded(outcome.status)) {
      refusals.push_back(outcome);
    } else {
      ++failure_count;
    }
  }
  PrintTimeline(successes);
  absl::PrintF(
      "factor=%.2f goodput_percent=%.0f idle_p99_ms=%d p50_ms=%d p99_ms=%d successes=%d "
      "refusals=%d max_refusal_ms=%d failures=%d\n",
      factor,
      100 * ComputeMbPerSecond(successes, start_time + kWarmUpTime, start_time + duration) /
          options.mb_per_second,
      ToMilliseconds(idle_p99), ToMilliseconds(ComputeLatencyQuantile(successes, 0.5)),
      ToMilliseconds(ComputeLatencyQuantile(successes, 0.99)), successes.size(), refusals.size(),
      ToMilliseconds(ComputeLatencyQuantile(refusals, 1)), failure_count);
}

void RunRackLoss(const Options& options) {
  Testbed testbed(options);
  SimulatedCluster& cluster = testbed.cluster;
  SimulatedWorld& world = testbed.world;
  OpenLoopLoad& load = *testbed.load;
  const ClientNode administrator = cluster.StartClient("administrator");

  load.OfferLoad(options.mb_per_second * 1e6, kWarmUpTime);
  if (!options.keeps_rack) {
    for (ServerNode* node :
         cluster.GetNodesInRack(SimulatedCluster::GetRackName(testbed.load_options.host_count))) {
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
  PrintOutcomes(outcomes, end_time);
  absl::PrintF("suspect_servers=%d faulty_disks=%d repair_mb_per_second=%d\n",
               status.chunkservers().suspect(), status.faulty_disks(),
               status.traffic().repair() / 1'000'000);
}

void RunBenchmark(const Options& options) {
  if (options.factors.empty()) RunRackLoss(options);
  for (const double factor : options.factors) {
    if (factor == 0) {
      absl::PrintF("capacity_mb_per_second=%.1f\n", MeasureCapacity(options));
    } else {
      PrintFactorRow(options, factor);
    }
  }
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
  app.add_option("--racks", options.rack_count);
  app.add_option("--servers-per-rack", options.servers_per_rack);
  app.add_option("--disks-per-server", options.disks_per_server);
  app.add_option("--link-mbit", options.link_mbit);
  app.add_option("--uplink-factor", options.uplink_factor, "Relative to the link of a server");
  app.add_option("--disk-mb-per-second", options.disk_mb_per_second);
  app.add_option("--seek-ms", options.seek_ms);
  app.add_option("--file-mib", options.file_mib);
  app.add_option("--request-kib", options.request_kib);
  app.add_option("--small-request-kib", options.small_request_kib, "Carries half of the bytes");
  app.add_flag("--remote-hosts", options.has_remote_hosts, "Put the clients outside the racks");
  app.add_option("--factors", options.factors,
                 "Multiples of the capacity MB_PER_SECOND; 0 measures the capacity")
      ->delimiter(',');
  app.add_option("--read-fraction", options.read_fraction);
  app.add_flag("--keep-rack", options.keeps_rack, "Run without a fault");
  CLI11_PARSE(app, argument_count, arguments);
  rackfs::RunBenchmark(options);
}
