// Simulates reads of popular files, and prints their rate and waits. The defaults are 40 reference
// servers. bench/popular_files.py compares many such runs with and without the cache.

#include <CLI/CLI.hpp>

#include "common/check.h"
#include "simulation/harness/open_loop_load.h"
#include "simulation/harness/reader_crowd.h"
#include "simulation/harness/simulation_log.h"

namespace rackfs {
namespace {

struct Options {
  size_t reader_count = 0;
  uint64_t seed = 1;
  size_t rack_count = 10;
  size_t servers_per_rack = 4;
  uint64_t link_mb_per_second = 125;
  uint64_t uplink_mb_per_second = 1250;
  int seek_ms = 8;
  uint64_t chunk_mib = MasterSettings().chunk_bytes / kMiB;
  uint64_t file_mib = 256;
  uint64_t other_file_mib = 0;
  uint64_t cache_mib = ChunkserverSettings().cache_bytes / kMiB;
  double offered_mb_per_second = 0;
  size_t file_count = 1;
  double read_fraction = 1;
  uint64_t header_mib = 0;
  int seconds = 20;
};

void MeasureWholeReads(SimulatedCluster& cluster, const Options& options) {
  const Buffer content = Buffer::AllocateZeroed(options.file_mib * kMiB);
  const ClientNode writer = cluster.StartClient("writer");
  RACKFS_CHECK(writer.RunTask(writer.core->WriteFile({.path = "/file"}, content)).ok());
  const Buffer other_content = content.Slice(0, options.other_file_mib * kMiB);
  if (!other_content.empty()) {
    RACKFS_CHECK(writer.RunTask(writer.core->WriteFile({.path = "/other"}, other_content)).ok());
  }

  SimulatedWorld& world = cluster.GetWorld();
  const TimePoint start_time = world.GetTime();
  ReaderCrowd crowd(cluster, options.reader_count, "/file", content);
  if (!other_content.empty()) {
    world.RunFor(3s);
    const TimePoint other_start_time = world.GetTime();
    RACKFS_CHECK(writer.RunTask(writer.core->ReadFile("/other")).ok());
    absl::PrintF("other_mb_per_second=%.1f ",
                 other_content.size() / ToSeconds(world.GetTime() - other_start_time) / 1e6);
  }
  const ReaderCrowd::Outcome outcome = crowd.WaitForReaders();
  uint64_t disk_bytes = 0;
  for (const ServerNode& node : cluster.GetNodes()) {
    if (!node.is_master) disk_bytes += node.disks.front()->GetCounters().read_bytes;
  }
  absl::PrintF(
      "mb_per_second=%.0f max_wait_ms=%d disk_reads_per_byte=%.1f status=%s\n",
      options.reader_count * content.size() / ToSeconds(outcome.end_time - start_time) / 1e6,
      ToMilliseconds(outcome.max_wait), static_cast<double>(disk_bytes) / content.size(),
      outcome.status.ToString());
}

void MeasureRandomReads(SimulatedCluster& cluster, const Options& options) {
  OpenLoopLoad load(cluster, {.host_count = options.reader_count,
                              .team_count = 1,
                              .files_per_team = options.file_count,
                              .file_bytes = options.file_mib * kMiB,
                              .read_fraction = options.read_fraction});
  cluster.GetWorld().RunFor(5s);
  if (options.header_mib > 0) {
    for (size_t host = 0; host < options.reader_count; ++host) {
      const ClientNode& client = load.GetClient(host, 0);
      StartTask(client.process->GetRuntime(),
                client.core->ReadFile(OpenLoopLoad::GetPath(0, 0), {0, options.header_mib * kMiB}));
    }
  }
  load.OfferLoad(options.offered_mb_per_second * 1e6, options.seconds * 1s);
  std::vector<RequestOutcome> reads = load.TakeOutcomes();
  std::erase_if(reads, [](const RequestOutcome& outcome) { return !outcome.is_read; });
  const size_t read_count = reads.size();
  const size_t error_count =
      std::erase_if(reads, [](const RequestOutcome& outcome) { return !outcome.status.ok(); });
  absl::PrintF("p50_ms=%d p99_ms=%d max_ms=%d failed_percent=%.1f\n",
               ToMilliseconds(ComputeLatencyQuantile(reads, 0.5)),
               ToMilliseconds(ComputeLatencyQuantile(reads, 0.99)),
               ToMilliseconds(ComputeLatencyQuantile(reads, 1)), 100.0 * error_count / read_count);
}

void RunBenchmark(const Options& options) {
  SimulatedClusterOptions cluster_options{.rack_count = options.rack_count,
                                          .chunkservers_per_rack = options.servers_per_rack,
                                          .use_encryption = false,
                                          .master = {}};
  cluster_options.bandwidth.host_bandwidth = options.link_mb_per_second * 1'000'000;
  cluster_options.bandwidth.rack_bandwidth = options.uplink_mb_per_second * 1'000'000;
  cluster_options.master.chunk_bytes = options.chunk_mib * kMiB;
  cluster_options.master.enable_parity = false;
  cluster_options.chunkserver.cache_bytes = options.cache_mib * kMiB;
  SimulatedCluster cluster(options.seed, cluster_options);
  const ScopedSimulationLog log(cluster.GetWorld().GetEvents(), spdlog::level::critical);
  for (ServerNode& node : cluster.GetNodes()) {
    if (!node.is_master) node.disks.front()->GetConditions().seek_time = options.seek_ms * 1ms;
  }
  cluster.GetWorld().RunFor(5s);
  if (options.offered_mb_per_second > 0) {
    MeasureRandomReads(cluster, options);
  } else {
    MeasureWholeReads(cluster, options);
  }
}

}  // namespace
}  // namespace rackfs

// NOLINTNEXTLINE(bugprone-exception-escape): a failed setup ends the process.
int main(int argument_count, char** arguments) {
  rackfs::Options options;
  CLI::App app("Simulates many readers of the same files");
  app.option_defaults()->multi_option_policy(CLI::MultiOptionPolicy::TakeLast);
  app.add_option("READER_COUNT", options.reader_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  app.add_option("--racks", options.rack_count);
  app.add_option("--servers-per-rack", options.servers_per_rack);
  app.add_option("--link-mb-per-second", options.link_mb_per_second);
  app.add_option("--uplink-mb-per-second", options.uplink_mb_per_second);
  app.add_option("--seek-ms", options.seek_ms);
  app.add_option("--chunk-mib", options.chunk_mib);
  app.add_option("--file-mib", options.file_mib)->check(CLI::PositiveNumber);
  app.add_option("--cache-mib", options.cache_mib, "Zero disables the cache");
  CLI::Option* const load = app.add_option(
      "--offered-mb-per-second", options.offered_mb_per_second,
      "Poisson arrivals of 4 MiB at random offsets. Without it, each reader reads one whole file");
  app.add_option("--other-file-mib", options.other_file_mib, "One client reads it after 3 s")
      ->excludes(load);
  app.add_option("--files", options.file_count, "With a Zipf distribution")->needs(load);
  app.add_option("--read-fraction", options.read_fraction, "The rest are appends")->needs(load);
  app.add_option("--header-mib", options.header_mib, "Every reader first reads this prefix")
      ->needs(load);
  app.add_option("--seconds", options.seconds)->needs(load);
  CLI11_PARSE(app, argument_count, arguments);
  rackfs::RunBenchmark(options);
}
