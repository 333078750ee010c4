// Simulates encoding on the reference hardware. For the standard class it prints the backlog beside
// the main job. For the cold class it prints the rates of the conversion and of a rack repair, and
// the latencies of reads during that repair.

#include <CLI/CLI.hpp>

#include "common/check.h"
#include "simulation/harness/link_observer.h"
#include "simulation/harness/open_loop_load.h"
#include "simulation/harness/simulation_log.h"

namespace rackfs {
namespace {

constexpr Duration kReportInterval = 20s;
constexpr Duration kDeadTimeout = 20s;

struct Options {
  bool is_cold = false;
  double mb_per_second = 0;
  uint64_t seed = 1;
  int seconds = 300;
  uint64_t chunk_mib = 16;
  uint64_t file_mib = 64;
  size_t lost_rack_count = 1;
  uint64_t uplink_factor = 10;
};

SimulatedClusterOptions MakeClusterOptions(const Options& options) {
  SimulatedClusterOptions cluster{.rack_count = options.is_cold ? 10U : 5U,
                                  .chunkservers_per_rack = 3,
                                  .use_encryption = false,
                                  .master = MasterSettings()};
  cluster.chunkserver.cache_bytes = 0;
  cluster.master.enable_parity = !options.is_cold;
  cluster.master.parity_interval =
      cluster.master.parity_interval * options.chunk_mib / (cluster.master.chunk_bytes / kMiB);
  cluster.master.chunk_bytes = options.chunk_mib * kMiB;
  cluster.master.control.dead_timeout = kDeadTimeout;
  // Repair would otherwise copy from the trimmed replicas.
  cluster.master.control.deletion_delay = 1s;
  cluster.master.control.scrub_min_rate = options.is_cold ? 0 : 21'000'000;
  cluster.bandwidth.host_bandwidth = 125'000'000;
  cluster.bandwidth.rack_bandwidth = options.uplink_factor * cluster.bandwidth.host_bandwidth;
  cluster.bandwidth.disk_bandwidth = 150'000'000;
  return cluster;
}

class ParityBenchmark {
 public:
  explicit ParityBenchmark(const Options& options)
      : options_(options), cluster_(options.seed, MakeClusterOptions(options)) {
    for (ServerNode& node : cluster_.GetNodes()) {
      if (node.is_master) continue;
      node.disks.front()->GetConditions().seek_time = 8ms;
      disks_.push_back(node.disks.front());
    }
    world_.RunFor(5s);
    load_.emplace(cluster_,
                  OpenLoopLoadOptions{.file_bytes = options.file_mib * kMiB,
                                      .read_fraction = options.is_cold ? 1 : kArchiveReadFraction});
    administrator_ = cluster_.StartClient("administrator");
  }

  void MeasureStandardEncoding() {
    for (Duration time = 0s; time < options_.seconds * 1s; time += kReportInterval) {
      OfferLoad(kReportInterval);
      const proto::ClusterStatus::Parity parity = FetchStatus().parity();
      absl::PrintF("mb_with_parity=%d mb_without_parity=%d pending_stripes=%d %s\n",
                   parity.bytes_with_parity() / 1'000'000,
                   parity.bytes_without_parity() / 1'000'000, parity.pending_stripes(),
                   DescribeDiskTraffic());
    }
    PrintLatencies();
  }

  void MeasureConversion() {
    proto::MutationRequest mutation;
    mutation.mutable_set_storage_class()->set_path("/");
    mutation.mutable_set_storage_class()->mutable_rule()->set_storage_class(
        proto::STORAGE_CLASS_COLD);
    RACKFS_CHECK(administrator_.RunTask(administrator_.core->ApplyMutation(mutation)).ok());
    const TimePoint start_time = world_.GetTime();
    DescribeDiskTraffic();
    world_.RunFor(3s);
    proto::ColdStatus cold = FetchStatus().cold();
    const uint64_t byte_count = cold.bytes_to_encode();
    for (const auto get_bytes :
         {&proto::ColdStatus::bytes_to_encode, &proto::ColdStatus::bytes_to_reduce}) {
      for (; (cold.*get_bytes)() > 0; cold = FetchStatus().cold()) {
        RACKFS_CHECK(world_.GetTime() < start_time + options_.seconds * 1s);
        world_.RunFor(1s);
      }
      const double seconds = ToSeconds(world_.GetTime() - start_time);
      absl::PrintF("seconds=%.0f mb_per_second=%.0f %s %s\n", seconds,
                   static_cast<double>(byte_count - cold.remainder_bytes()) / seconds / 1e6,
                   DescribeDiskTraffic(), cold.ShortDebugString());
    }
    world_.RunFor(1min);
  }

  void MeasureRackRepair() {
    for (ServerNode& node : cluster_.GetNodes()) {
      if (!node.is_master) observer_.AddLinks(node.host->GetInterface());
    }
    observer_.SampleContinuously(world_.GetEvents());
    uint64_t lost_bytes = 0;
    for (size_t index = 0; index < options_.lost_rack_count; ++index) {
      for (ServerNode* node : cluster_.GetNodesInRack(SimulatedCluster::GetRackName(9 - index))) {
        lost_bytes += options_.chunk_mib * kMiB *
                      std::ranges::count_if(
                          node->disks.front()->ListFiles(),
                          [](const std::string& path) { return path.ends_with(".sealed"); });
        node->host->CutPower();
      }
    }
    OfferLoad(kDeadTimeout);
    DescribeDiskTraffic();
    const TimePoint start_time = world_.GetTime();
    for (int second = 1; FetchStatus().chunks().under_replicated() > 0; ++second) {
      RACKFS_CHECK(second < options_.seconds);
      OfferLoad(1s);
      if (second * 1s % kReportInterval > 0s) continue;
      absl::PrintF("%s %s\n", DescribeDiskTraffic(), FetchStatus().chunks().ShortDebugString());
    }
    const double seconds = ToSeconds(world_.GetTime() - start_time);
    absl::PrintF("repair_seconds=%.0f rebuilt_mb_per_second=%.1f peak_link_share=%.3f\n", seconds,
                 static_cast<double>(lost_bytes) / seconds / 1e6, observer_.GetPeakUtilization());
    PrintLatencies();
  }

 private:
  void OfferLoad(Duration duration) {
    if (options_.mb_per_second == 0) return world_.RunFor(duration);
    load_->OfferLoad(options_.mb_per_second * 1e6, duration);
  }

  proto::ClusterStatus FetchStatus() const {
    proto::GetClusterStatusRequest request;
    request.set_starts_encoding(options_.is_cold);
    return administrator_.RunTask(administrator_.core->GetClusterStatus(request)).value();
  }

  // Describes the time since the previous call.
  std::string DescribeDiskTraffic() {
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
    for (SimulatedDisk* disk : disks_) {
      read_bytes += disk->GetCounters().read_bytes;
      written_bytes += disk->GetCounters().written_bytes;
    }
    const double microseconds =
        1e6 * ToSeconds(world_.GetTime() - std::exchange(traffic_time_, world_.GetTime()) + 1us);
    return absl::StrFormat(
        "read_mb_per_second=%.0f written_mb_per_second=%.0f",
        static_cast<double>(read_bytes - std::exchange(read_bytes_, read_bytes)) / microseconds,
        static_cast<double>(written_bytes - std::exchange(written_bytes_, written_bytes)) /
            microseconds);
  }

  void PrintLatencies() {
    const std::vector<RequestOutcome> outcomes = load_->TakeOutcomes();
    absl::PrintF("requests=%d failures=%d", outcomes.size(),
                 std::ranges::count_if(
                     outcomes, [](const RequestOutcome& outcome) { return !outcome.status.ok(); }));
    for (const int percent : {50, 95, 99, 100}) {
      absl::PrintF(" p%d_ms=%d", percent,
                   ToMilliseconds(ComputeLatencyQuantile(outcomes, percent / 100.0)));
    }
    absl::PrintF("\n");
  }

  const Options options_;
  LinkObserver observer_;
  SimulatedCluster cluster_;
  SimulatedWorld& world_ = cluster_.GetWorld();
  const ScopedSimulationLog log_{world_.GetEvents(), spdlog::level::critical};
  std::vector<SimulatedDisk*> disks_;
  std::optional<OpenLoopLoad> load_;
  ClientNode administrator_;
  TimePoint traffic_time_ = world_.GetTime();
  uint64_t read_bytes_ = 0;
  uint64_t written_bytes_ = 0;
};

}  // namespace
}  // namespace rackfs

// NOLINTNEXTLINE(bugprone-exception-escape): a failed setup ends the process.
int main(int argument_count, char** arguments) {
  rackfs::Options options;
  CLI::App app("Simulates encoding and decoding on the reference hardware");
  app.add_option("MB_PER_SECOND", options.mb_per_second, "Offered load")
      ->required()
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--cold", options.is_cold, "Convert the files on ten racks, and then lose racks");
  app.add_option("--seed", options.seed);
  app.add_option("--seconds", options.seconds, "Duration of the load, or limit of a cold phase");
  app.add_option("--chunk-mib", options.chunk_mib, "Also scales parity.interval");
  app.add_option("--file-mib", options.file_mib, "Size of each of the 32 files");
  app.add_option("--lost-racks", options.lost_rack_count)->check(CLI::Range(0, 3));
  app.add_option("--uplink-factor", options.uplink_factor, "Relative to the link of a server");
  CLI11_PARSE(app, argument_count, arguments);
  rackfs::ParityBenchmark benchmark(options);
  if (options.is_cold) {
    benchmark.MeasureConversion();
    benchmark.MeasureRackRepair();
  } else {
    benchmark.MeasureStandardEncoding();
  }
  return 0;
}
