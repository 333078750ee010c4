// Simulates concurrent streams on three spinning disks, and prints the rate of each disk. Every
// stream has its own client. A write reaches all three disks, and the reads divide among them.
// With `uploads`, simulates STREAM_COUNT uploads to 40 servers at a fifth of the reference speed.
//
//   spinning_disk_benchmark STREAM_COUNT SEED [TEAM_COUNT | uploads]

#include <absl/strings/numbers.h>

#include "common/status.h"
#include "runtime/synchronization.h"
#include "simulation/simulated_cluster.h"
#include "simulation/simulation_log.h"

namespace rackfs {
namespace {

constexpr uint64_t kDiskBytesPerSecond = 150'000'000;
constexpr Duration kSeekTime = 8ms;
constexpr uint64_t kFileBytes = 64 * kMiB;

Task<absl::Status> WriteZeros(ClientCore& client, std::string path, uint64_t file_bytes) {
  const Buffer frame = Buffer::AllocateZeroed(kMiB);
  const std::shared_ptr<StreamWriter> writer = client.CreateFile({.path = std::move(path)});
  for (uint64_t offset = 0; offset < file_bytes; offset += frame.size()) {
    CO_RETURN_IF_ERROR(co_await writer->Write(frame));
  }
  co_return (co_await writer->Close({})).status();
}

Task<absl::Status> WriteWholeFile(ClientCore& client, std::string path) {
  return WriteZeros(client, std::move(path), kFileBytes);
}

Task<absl::Status> ReadWholeFile(ClientCore& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const auto reader, co_await client.OpenReadStream(std::move(path)));
  for (uint64_t offset = 0; offset < kFileBytes;) {
    CO_ASSIGN_OR_RETURN(const Buffer data, co_await reader->ReadNext());
    offset += data.size();
  }
  co_return absl::OkStatus();
}

using Streams = std::vector<std::pair<ClientNode, Promise<absl::Status>>>;

// Returns the number of failed streams.
size_t WaitForStreams(const Streams& streams) {
  size_t failure_count = 0;
  for (const auto& [client, result] : streams) {
    if (client.RunTask(result.TakeValue()) != absl::OkStatus()) ++failure_count;
  }
  return failure_count;
}

// Runs `copy_count` streams for each of `file_count` files. Each disk transfers each file once.
void MeasureStreams(SimulatedCluster& cluster, const std::vector<PresharedKey>& team_keys,
                    const char* name, size_t file_count, size_t copy_count,
                    Task<absl::Status> (*run_stream)(ClientCore&, std::string)) {
  SimulatedWorld& world = cluster.GetWorld();
  const TimePoint start_time = world.GetTime();
  Streams streams;
  for (size_t index = 0; index < file_count * copy_count; ++index) {
    const size_t file_index = index % file_count;
    const size_t team_index = file_index % team_keys.size();
    const ClientNode client =
        cluster.StartClient(absl::StrFormat("%s%d", name, index), 60s, team_keys[team_index]);
    const std::string path = absl::StrFormat("/team%d/file%d", team_index, file_index);
    streams.emplace_back(client,
                         StartTask(client.process->GetRuntime(), run_stream(*client.core, path)));
  }
  const size_t failure_count = WaitForStreams(streams);
  const double rate = file_count * kFileBytes / ToSeconds(world.GetTime() - start_time);
  absl::PrintF("%s: %.0f MB/s, %.0f%% of sequential, %d failed streams\n", name, rate / 1e6,
               100 * rate / kDiskBytesPerSecond, failure_count);
}

void RunBenchmark(size_t stream_count, uint64_t seed, size_t team_count) {
  SimulatedCluster cluster(
      seed, {.rack_count = kReplicaCount, .chunkservers_per_rack = 1, .master = MasterSettings()});
  const ScopedSimulationLog log(cluster.GetWorld().GetEvents(), spdlog::level::critical);
  for (ServerNode& node : cluster.GetNodes()) {
    if (node.is_master) continue;
    node.disks.front()->GetConditions().bytes_per_second = kDiskBytesPerSecond;
    node.disks.front()->GetConditions().seek_time = kSeekTime;
  }
  cluster.GetWorld().RunFor(5s);
  const ClientNode administrator = cluster.StartClient("administrator");
  std::vector<PresharedKey> team_keys;
  team_keys.reserve(team_count);
  for (size_t index = 0; index < team_count; ++index) {
    const AccessKey key =
        administrator.RunTask(administrator.core->CreateTeam(absl::StrFormat("team%d", index)))
            .value();
    team_keys.push_back({key.access_key, key.secret_key});
  }
  MeasureStreams(cluster, team_keys, "write", stream_count, 1, WriteWholeFile);
  MeasureStreams(cluster, team_keys, "read", stream_count, kReplicaCount, ReadWholeFile);
}

void RunUploadBenchmark(size_t stream_count, uint64_t seed) {
  constexpr uint64_t kUploadBytes = 128 * kMiB;
  const SimulatedClusterOptions options{
      .rack_count = 10,
      .chunkservers_per_rack = 4,
      .bandwidth = {.host_bandwidth = 25'000'000, .disk_bandwidth = kDiskBytesPerSecond / 5},
      .master = MasterSettings()};
  SimulatedCluster cluster(seed, options);
  SimulatedWorld& world = cluster.GetWorld();
  const ScopedSimulationLog log(world.GetEvents(), spdlog::level::critical);
  world.RunFor(5s);
  const TimePoint start_time = world.GetTime();
  Streams streams;
  for (size_t index = 0; index < stream_count; ++index) {
    const std::string name = absl::StrFormat("upload%d", index);
    const ClientNode client = cluster.StartClient(name, 60s);
    streams.emplace_back(client, StartTask(client.process->GetRuntime(),
                                           WriteZeros(*client.core, "/" + name, kUploadBytes)));
  }
  const size_t failure_count = WaitForStreams(streams);
  uint64_t written_bytes = 0;
  uint64_t max_written_bytes = 0;
  for (const ServerNode& node : cluster.GetNodes()) {
    if (node.is_master) continue;
    const uint64_t disk_bytes = node.disks.front()->GetCounters().written_bytes;
    written_bytes += disk_bytes;
    max_written_bytes = std::max(max_written_bytes, disk_bytes);
  }
  const double needed_bytes = kReplicaCount * stream_count * kUploadBytes;
  const double link_bytes =
      options.bandwidth.host_bandwidth * ToSeconds(world.GetTime() - start_time);
  absl::PrintF(
      "uploads: %.0f%% of all links, %.0f%% of the busiest link, %.3f times the needed bytes, "
      "%d failed streams\n",
      100 * needed_bytes / (link_bytes * options.rack_count * options.chunkservers_per_rack),
      100 * max_written_bytes / link_bytes, written_bytes / needed_bytes, failure_count);
}

}  // namespace
}  // namespace rackfs

int main(int argument_count, char** arguments) {
  size_t stream_count = 0;
  uint64_t seed = 0;
  size_t team_count = 1;
  const bool is_upload = argument_count == 4 && std::string_view(arguments[3]) == "uploads";
  if (argument_count < 3 || argument_count > 4 || !absl::SimpleAtoi(arguments[1], &stream_count) ||
      !absl::SimpleAtoi(arguments[2], &seed) ||
      (argument_count == 4 && !is_upload && !absl::SimpleAtoi(arguments[3], &team_count)) ||
      team_count == 0) {
    absl::FPrintF(stderr,
                  "usage: spinning_disk_benchmark STREAM_COUNT SEED [TEAM_COUNT | uploads]\n");
    return 1;
  }
  if (is_upload) {
    rackfs::RunUploadBenchmark(stream_count, seed);
  } else {
    rackfs::RunBenchmark(stream_count, seed, team_count);
  }
}
