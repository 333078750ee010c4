// Simulates many readers of one new file on 40 reference servers, and prints their total rate.

#include <CLI/CLI.hpp>

#include "common/check.h"
#include "simulation/harness/reader_crowd.h"
#include "simulation/harness/simulation_log.h"

namespace rackfs {
namespace {

struct Options {
  size_t reader_count = 0;
  uint64_t seed = 1;
  uint64_t file_mib = 256;
  uint64_t cache_mib = ChunkserverSettings().cache_bytes / kMiB;
};

void RunBenchmark(const Options& options) {
  SimulatedClusterOptions cluster_options{
      .rack_count = 10, .chunkservers_per_rack = 4, .use_encryption = false, .master = {}};
  cluster_options.chunkserver.cache_bytes = options.cache_mib * kMiB;
  SimulatedCluster cluster(options.seed, cluster_options);
  SimulatedWorld& world = cluster.GetWorld();
  const ScopedSimulationLog log(world.GetEvents(), spdlog::level::critical);
  for (ServerNode& node : cluster.GetNodes()) {
    if (!node.is_master) node.disks.front()->GetConditions().seek_time = 8ms;
  }
  world.RunFor(5s);
  const Buffer content = Buffer::AllocateZeroed(options.file_mib * kMiB);
  const ClientNode writer = cluster.StartClient("writer");
  RACKFS_CHECK(writer.RunTask(writer.core->WriteFile({.path = "/file"}, content)).ok());

  const TimePoint start_time = world.GetTime();
  const ReaderCrowd::Outcome outcome =
      ReaderCrowd(cluster, options.reader_count, "/file", content).WaitForReaders();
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

}  // namespace
}  // namespace rackfs

// NOLINTNEXTLINE(bugprone-exception-escape): a failed setup ends the process.
int main(int argument_count, char** arguments) {
  rackfs::Options options;
  CLI::App app("Simulates many readers of one file");
  app.add_option("READER_COUNT", options.reader_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  app.add_option("--file-mib", options.file_mib)->check(CLI::PositiveNumber);
  app.add_option("--cache-mib", options.cache_mib, "Zero disables the cache");
  CLI11_PARSE(app, argument_count, arguments);
  rackfs::RunBenchmark(options);
}
