// Simulates concurrent streams on three spinning disks, and prints the rate of each disk. Every
// stream has its own client. A write reaches all three disks, and the reads divide among them.
//
//   spinning_disk_benchmark STREAMS_PER_DISK SEED [TEAM_COUNT]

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

Task<absl::Status> WriteWholeFile(ClientCore& client, std::string path) {
  const Buffer frame = Buffer::AllocateZeroed(kMiB);
  const std::shared_ptr<StreamWriter> writer = client.CreateFile({.path = std::move(path)});
  for (uint64_t offset = 0; offset < kFileBytes; offset += frame.size()) {
    CO_RETURN_IF_ERROR(co_await writer->Write(frame));
  }
  co_return (co_await writer->Close({})).status();
}

Task<absl::Status> ReadWholeFile(ClientCore& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const auto reader, co_await client.OpenReadStream(std::move(path)));
  for (uint64_t offset = 0; offset < kFileBytes;) {
    CO_ASSIGN_OR_RETURN(const Buffer data, co_await reader->ReadNext());
    offset += data.size();
  }
  co_return absl::OkStatus();
}

// Runs `copy_count` streams for each of `file_count` files. Each disk transfers each file once.
void MeasureStreams(SimulatedCluster& cluster, const std::vector<PresharedKey>& team_keys,
                    const char* name, size_t file_count, size_t copy_count,
                    Task<absl::Status> (*run_stream)(ClientCore&, std::string)) {
  SimulatedWorld& world = cluster.GetWorld();
  const TimePoint start_time = world.GetTime();
  std::vector<std::pair<ClientNode, Promise<absl::Status>>> streams;
  for (size_t index = 0; index < file_count * copy_count; ++index) {
    const size_t file_index = index % file_count;
    const size_t team_index = file_index % team_keys.size();
    const ClientNode client =
        cluster.StartClient(absl::StrFormat("%s%d", name, index), 60s, team_keys[team_index]);
    const std::string path = absl::StrFormat("/team%d/file%d", team_index, file_index);
    streams.emplace_back(client,
                         StartTask(client.process->GetRuntime(), run_stream(*client.core, path)));
  }
  size_t failure_count = 0;
  for (const auto& [client, result] : streams) {
    if (client.RunTask(result.TakeValue()) != absl::OkStatus()) ++failure_count;
  }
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

}  // namespace
}  // namespace rackfs

int main(int argument_count, char** arguments) {
  size_t stream_count = 0;
  uint64_t seed = 0;
  size_t team_count = 1;
  if (argument_count < 3 || argument_count > 4 || !absl::SimpleAtoi(arguments[1], &stream_count) ||
      !absl::SimpleAtoi(arguments[2], &seed) ||
      (argument_count == 4 && !absl::SimpleAtoi(arguments[3], &team_count)) || team_count == 0) {
    absl::FPrintF(stderr, "usage: spinning_disk_benchmark STREAMS_PER_DISK SEED [TEAM_COUNT]\n");
    return 1;
  }
  rackfs::RunBenchmark(stream_count, seed, team_count);
}
