// Simulates concurrent streams on three spinning disks, and prints the rate of each disk. Every
// stream has its own client. A write reaches all three disks, and the reads divide among them.
// With `uploads`, simulates STREAM_COUNT uploads to 40 servers at a fifth of the reference speed.
// With `store`, they go to 15 servers with spinning disks at the full speed. With `wide-put` or
// `wide-stream`, each writes a file to 40 such servers, and then reads it. With `wide-parts`, one
// client writes STREAM_COUNT parts of the file at a time, like the gateway in a multipart upload.
// The prefix `derated-` instead of `wide-` gives these servers the link rate and sync latency that
// were measured on emulated hardware. With `dense-`, there are eight servers with twelve disks and
// 10 Gbit/s, whose disks are as slow as during a repair.
//
//   spinning_disk_benchmark STREAM_COUNT SEED [TEAM_COUNT | MODE] [FILE_MIB]

#include <set>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/check.h"
#include "common/status.h"
#include "runtime/synchronization.h"
#include "simulation/harness/simulated_cluster.h"
#include "simulation/harness/simulated_transfer.h"
#include "simulation/harness/simulation_log.h"

namespace rackfs {
namespace {

constexpr uint64_t kDiskBytesPerSecond = 150'000'000;
constexpr Duration kSeekTime = 8ms;
constexpr Duration kDeratedSyncLatency = 20ms;
constexpr uint64_t kDeratedLinkBytesPerSecond = 100'000'000;
constexpr uint64_t kDenseLinkBytesPerSecond = 1'250'000'000;
// What a repair leaves of a disk is between these rates.
constexpr uint64_t kMinDenseDiskBytesPerSecond = 68'000'000;
constexpr uint64_t kMaxDenseDiskBytesPerSecond = 97'000'000;
constexpr uint64_t kPartBytes = 64 * kMiB;

Task<absl::Status> WriteZeros(ClientCore& client, std::string path, uint64_t file_bytes) {
  const Buffer frame = Buffer::AllocateZeroed(kMiB);
  const std::shared_ptr<StreamWriter> writer = client.CreateFile({.path = std::move(path)});
  for (uint64_t offset = 0; offset < file_bytes; offset += frame.size()) {
    CO_RETURN_IF_ERROR(co_await writer->Write(frame));
  }
  co_return (co_await writer->Close({})).status();
}

// Like `rackfs put`. `file` must outlive the task.
Task<absl::Status> UploadFile(ClientCore& client, std::string path,
                              const SimulatedSourceFile& file) {
  SimulatedExecutor executor(client);
  SimulatedUploadSource source(file);
  co_return (co_await UploadToNewFile({executor}, source, {.path = std::move(path)}, "")).status();
}

// `parts` must outlive the task.
Task<absl::Status> WriteRemainingParts(ClientCore& client, uint64_t file_bytes,
                                       std::vector<ConcatenationSource>& parts) {
  while (parts.size() * kPartBytes < file_bytes) {
    const uint64_t part_bytes = std::min(kPartBytes, file_bytes - parts.size() * kPartBytes);
    const std::string path = absl::StrCat("/part", parts.size());
    parts.push_back({path});
    CO_RETURN_IF_ERROR(co_await WriteZeros(client, path, part_bytes));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> UploadParts(ClientNode client, std::string path, size_t stream_count,
                               uint64_t file_bytes) {
  std::vector<ConcatenationSource> parts;
  std::vector<Promise<absl::Status>> results;
  while (results.size() < stream_count) {
    results.push_back(StartTask(client.process->GetRuntime(),
                                WriteRemainingParts(*client.core, file_bytes, parts)));
  }
  absl::Status status;
  for (const auto& result : results) status.Update(*co_await result.TakeValue());
  CO_RETURN_IF_ERROR(status);
  co_return (co_await client.core->Concatenate(parts, {.path = std::move(path)})).status();
}

Task<absl::Status> ReadWholeFile(ClientCore& client, std::string path, uint64_t file_bytes) {
  CO_ASSIGN_OR_RETURN(const auto reader, co_await client.OpenReadStream(std::move(path)));
  for (uint64_t offset = 0; offset < file_bytes;) {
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
                    const char* name, size_t file_count, size_t copy_count, uint64_t file_bytes,
                    Task<absl::Status> (*run_stream)(ClientCore&, std::string, uint64_t)) {
  SimulatedWorld& world = cluster.GetWorld();
  const TimePoint start_time = world.GetTime();
  Streams streams;
  for (size_t index = 0; index < file_count * copy_count; ++index) {
    const size_t file_index = index % file_count;
    const size_t team_index = file_index % team_keys.size();
    const ClientNode client =
        cluster.StartClient(absl::StrFormat("%s%d", name, index), 60s, team_keys[team_index]);
    const std::string path = absl::StrFormat("/team%d/file%d", team_index, file_index);
    streams.emplace_back(client, StartTask(client.process->GetRuntime(),
                                           run_stream(*client.core, path, file_bytes)));
  }
  const size_t failure_count = WaitForStreams(streams);
  const double rate = file_count * file_bytes / ToSeconds(world.GetTime() - start_time);
  absl::PrintF("%s: %.0f MB/s, %.0f%% of sequential, %d failed streams\n", name, rate / 1e6,
               100 * rate / kDiskBytesPerSecond, failure_count);
}

void SetDiskSpeeds(SimulatedCluster& cluster, Duration seek_time) {
  for (ServerNode& node : cluster.GetNodes()) {
    if (node.is_master) continue;
    for (SimulatedDisk* disk : node.disks) {
      disk->GetConditions().bytes_per_second = cluster.GetOptions().bandwidth.disk_bandwidth;
      disk->GetConditions().seek_time = seek_time;
    }
  }
}

void RunBenchmark(size_t stream_count, uint64_t seed, size_t team_count, uint64_t file_bytes) {
  SimulatedCluster cluster(
      seed, {.rack_count = kReplicaCount, .chunkservers_per_rack = 1, .master = MasterSettings()});
  const ScopedSimulationLog log(cluster.GetWorld().GetEvents(), spdlog::level::critical);
  SetDiskSpeeds(cluster, kSeekTime);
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
  MeasureStreams(cluster, team_keys, "write", stream_count, 1, file_bytes, WriteZeros);
  MeasureStreams(cluster, team_keys, "read", stream_count, kReplicaCount, file_bytes,
                 ReadWholeFile);
}

void RunUploadBenchmark(size_t stream_count, uint64_t seed, bool is_slow, uint64_t file_bytes) {
  SimulatedClusterOptions options{.chunkservers_per_rack = 3, .master = MasterSettings()};
  if (is_slow) {
    options.rack_count = 10;
    options.chunkservers_per_rack = 4;
    options.bandwidth.host_bandwidth /= 5;
    options.bandwidth.disk_bandwidth /= 5;
  }
  const SimulatedSourceFile file{Buffer::AllocateZeroed(file_bytes)};
  SimulatedCluster cluster(seed, options);
  SetDiskSpeeds(cluster, is_slow ? Duration::zero() : kSeekTime);
  SimulatedWorld& world = cluster.GetWorld();
  const ScopedSimulationLog log(world.GetEvents(), spdlog::level::critical);
  world.RunFor(5s);
  const TimePoint start_time = world.GetTime();
  Streams streams;
  for (size_t index = 0; index < stream_count; ++index) {
    const std::string name = absl::StrFormat("upload%d", index);
    const ClientNode client = cluster.StartClient(name, 60s);
    streams.emplace_back(client,
                         StartTask(client.process->GetRuntime(),
                                   is_slow ? UploadFile(*client.core, "/" + name, file)
                                           : WriteZeros(*client.core, "/" + name, file_bytes)));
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
  const double needed_bytes = kReplicaCount * stream_count * file_bytes;
  const double link_bytes =
      options.bandwidth.host_bandwidth * ToSeconds(world.GetTime() - start_time);
  absl::PrintF(
      "uploads: %.0f%% of all links, %.0f%% of the busiest link, %.3f times the needed bytes, "
      "%d failed streams\n",
      100 * needed_bytes / (link_bytes * options.rack_count * options.chunkservers_per_rack),
      100 * max_written_bytes / link_bytes, written_bytes / needed_bytes, failure_count);
}

SimulatedClusterOptions MakeWideOptions(const std::string& hardware) {
  SimulatedClusterOptions options{.rack_count = 10,
                                  .chunkservers_per_rack = 4,
                                  .use_encryption = false,
                                  .master = MasterSettings()};
  if (hardware != "wide") options.extra_chunkserver_sync_latency = kDeratedSyncLatency;
  if (hardware == "dense") {
    options.rack_count = 4;
    options.chunkservers_per_rack = 2;
    options.disks_per_chunkserver = 12;
    options.bandwidth.host_bandwidth = kDenseLinkBytesPerSecond;
    options.bandwidth.rack_bandwidth = 10 * kDenseLinkBytesPerSecond;
    options.bandwidth.disk_bandwidth = kMaxDenseDiskBytesPerSecond;
  }
  return options;
}

// Lowers the actual rates below the configured ones.
void DerateServers(SimulatedCluster& cluster, const std::string& hardware) {
  SeededRandom& random = cluster.GetWorld().GetEvents().GetRandom();
  for (ServerNode& node : cluster.GetNodes()) {
    if (node.is_master) continue;
    if (hardware == "derated") {
      node.host->GetInterface().ingress.bytes_per_second = kDeratedLinkBytesPerSecond;
      node.host->GetInterface().egress.bytes_per_second = kDeratedLinkBytesPerSecond;
    } else if (hardware == "dense") {
      for (SimulatedDisk* disk : node.disks) {
        disk->GetConditions().bytes_per_second -=
            random.GetBits() % (kMaxDenseDiskBytesPerSecond - kMinDenseDiskBytesPerSecond);
      }
    }
  }
}

void RunWideBenchmark(size_t stream_count, uint64_t seed, const std::string& hardware,
                      const std::string& interface, uint64_t file_bytes) {
  const bool is_put = interface == "put";
  const size_t part_stream_count = interface == "parts" ? std::exchange(stream_count, 1) : 0;
  const SimulatedSourceFile file{Buffer::AllocateZeroed(is_put ? file_bytes : 0)};
  SimulatedCluster cluster(seed, MakeWideOptions(hardware));
  SetDiskSpeeds(cluster, kSeekTime);
  DerateServers(cluster, hardware);
  SimulatedWorld& world = cluster.GetWorld();
  const ScopedSimulationLog log(world.GetEvents(), spdlog::level::critical);
  world.RunFor(5s);
  for (const std::string phase : {"write", "read"}) {
    const TimePoint start_time = world.GetTime();
    Streams streams;
    for (size_t index = 0; index < stream_count; ++index) {
      const ClientNode client = cluster.StartClient(absl::StrCat(phase, index));
      if (hardware == "dense") {
        NetworkInterface& link = world.GetHost(absl::StrCat(phase, index)).GetInterface();
        link.ingress.bytes_per_second = link.egress.bytes_per_second =
            10 * kDenseLinkBytesPerSecond;
      }
      const std::string path = absl::StrCat("/", index);
      streams.emplace_back(client,
                           StartTask(client.process->GetRuntime(),
                                     phase == "read" ? ReadWholeFile(*client.core, path, file_bytes)
                                     : is_put        ? UploadFile(*client.core, path, file)
                                     : part_stream_count > 0
                                         ? UploadParts(client, path, part_stream_count, file_bytes)
                                         : WriteZeros(*client.core, path, file_bytes)));
    }
    RACKFS_CHECK(WaitForStreams(streams) == 0);
    absl::PrintF("%s: %.0f MB/s, ", phase,
                 stream_count * file_bytes / ToSeconds(world.GetTime() - start_time) / 1e6);
  }
  const ClientNode client = cluster.StartClient("inspector");
  const FileLayout layout = client.RunTask(client.core->LocateFile("/0")).value();
  std::set<ChunkId> chunk_ids;
  for (const ExtentInfo& extent : layout.extents) chunk_ids.insert(extent.chunk_id);
  absl::PrintF("first file: %d extents in %d chunks\n", layout.extents.size(), chunk_ids.size());
}

}  // namespace
}  // namespace rackfs

int main(int argument_count, char** arguments) {
  size_t stream_count = 0;
  uint64_t seed = 0;
  size_t team_count = 1;
  uint64_t file_mib = 64;
  const std::string mode = argument_count > 3 ? arguments[3] : "1";
  const bool is_upload = mode == "uploads" || mode == "store";
  const std::pair<std::string, std::string> words = absl::StrSplit(mode, absl::MaxSplits('-', 1));
  const auto& [hardware, interface] = words;
  const bool is_wide = (hardware == "wide" || hardware == "derated" || hardware == "dense") &&
                       (interface == "put" || interface == "stream" || interface == "parts");
  if (argument_count < 3 || argument_count > 5 || !absl::SimpleAtoi(arguments[1], &stream_count) ||
      !absl::SimpleAtoi(arguments[2], &seed) ||
      (!is_upload && !is_wide && !absl::SimpleAtoi(mode, &team_count)) || team_count == 0 ||
      (argument_count == 5 && !absl::SimpleAtoi(arguments[4], &file_mib))) {
    absl::FPrintF(
        stderr,
        "usage: spinning_disk_benchmark STREAM_COUNT SEED [TEAM_COUNT | uploads | store | "
        "{wide,derated,dense}-{put,stream,parts}] [FILE_MIB]\n");
    return 1;
  }
  if (is_upload) {
    rackfs::RunUploadBenchmark(stream_count, seed, mode == "uploads", file_mib * rackfs::kMiB);
  } else if (is_wide) {
    rackfs::RunWideBenchmark(stream_count, seed, hardware, interface, file_mib * rackfs::kMiB);
  } else {
    rackfs::RunBenchmark(stream_count, seed, team_count, file_mib * rackfs::kMiB);
  }
}
