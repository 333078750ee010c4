#include "cli/bench/stream_load.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <random>
#include <thread>

#include <nlohmann/json.hpp>

#include "cli/bench/report.h"
#include "cli/interruption.h"
#include "common/constants.h"
#include "common/crc32c.h"
#include "common/status.h"

namespace rackfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kMaxStreamCount = 1024;
constexpr uint64_t kDefaultStreamCount = 16;
constexpr uint64_t kSmallFileClientCount = 32;
constexpr uint64_t kAppendBytes = 64 * kKiB;
constexpr uint64_t kSmallBytes = 4 * kKiB;

constexpr uint64_t kMixedFileBytes = 4 * kMiB;
constexpr double kMixedWriteFraction = 0.3;
// Each client of the mixed load replaces this many files in turn.
constexpr uint64_t kMixedWriteFileCount = 8;

// Returns the time for which all processes and the kernel have used the CPUs of this machine.
double GetMachineCpuSeconds() {
  std::string label;
  double user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, interrupt = 0, soft_interrupt = 0;
  std::ifstream("/proc/stat") >> label >> user >> nice >> system >> idle >> io_wait >> interrupt >>
      soft_interrupt;
  return (user + nice + system + interrupt + soft_interrupt) / sysconf(_SC_CLK_TCK);
}

// One closed-loop client, and the state of its current phase.
struct LoadStream {
  std::unique_ptr<StorageClient> client;
  size_t index = 0;
  std::mt19937_64 random;
  std::vector<Duration> latencies;
  absl::Status status;
};

struct Phase {
  // The key in the report; empty for preparation.
  std::string name;
  uint64_t operation_bytes = 0;
  // The operations of each client. Zero repeats them for the duration.
  uint64_t operation_count = 0;
  std::function<absl::Status(LoadStream&, uint64_t operation_index)> run_operation;
};

class StreamBenchmark {
 public:
  // `system` must outlive the benchmark.
  StreamBenchmark(const StorageSystem& system, uint64_t total_bytes, Duration duration)
      : system_(system), total_bytes_(total_bytes), duration_(duration) {}

  const Json& GetReport() const { return report_; }

  absl::Status RunWorkload(const std::string& name, std::optional<uint64_t> stream_count) {
    if (name == "single") return MeasureTransfers(1);
    if (name == "parallel") return MeasureTransfers(stream_count.value_or(kDefaultStreamCount));
    if (name == "append") return MeasureAppends(stream_count.value_or(1));
    if (name == "range") return MeasureRangeReads(stream_count.value_or(1));
    if (name == "small") return MeasureSmallFiles(stream_count.value_or(kSmallFileClientCount));
    if (name == "empty") return MeasureEmptyFiles(stream_count.value_or(kSmallFileClientCount));
    if (name == "mixed") return MeasureMixedLoad(stream_count.value_or(kDefaultStreamCount));
    return absl::InvalidArgumentError(absl::StrFormat("unknown workload: name=%s", name));
  }

 private:
  absl::Status MeasureTransfers(uint64_t stream_count) {
    RETURN_IF_ERROR(CreateStreams(stream_count));
    const uint64_t size = total_bytes_ / stream_count;
    RETURN_IF_ERROR(WriteFiles(absl::StrFormat("write_%d", stream_count), size, 1));
    return RunPhase(
        {absl::StrFormat("read_%d", stream_count), size, 1, [&](LoadStream& stream, uint64_t) {
           return stream.client->ReadFile(GetFile(stream.index, 0, size));
         }});
  }

  absl::Status MeasureAppends(uint64_t stream_count) {
    RETURN_IF_ERROR(CreateStreams(stream_count));
    return RunPhase({"append", kAppendBytes, 0, [&](LoadStream& stream, uint64_t index) {
                       return stream.client->AppendRange(GetFile(stream.index, 0, 0),
                                                         index * kAppendBytes, kAppendBytes);
                     }});
  }

  absl::Status MeasureRangeReads(uint64_t stream_count) {
    RETURN_IF_ERROR(CreateStreams(stream_count));
    const uint64_t range_count = total_bytes_ / stream_count / kSmallBytes + 1;
    const uint64_t size = range_count * kSmallBytes;
    RETURN_IF_ERROR(WriteFiles("", size, 1));
    return RunPhase({"range_read", kSmallBytes, 0, [&](LoadStream& stream, uint64_t) {
                       const uint64_t offset = stream.random() % range_count * kSmallBytes;
                       return stream.client->ReadRange(GetFile(stream.index, 0, size), offset,
                                                       kSmallBytes);
                     }});
  }

  absl::Status MeasureSmallFiles(uint64_t stream_count) {
    return MeasureFiles(stream_count, kSmallBytes, "small_write", "small_read",
                        &StorageClient::ReadFile);
  }

  absl::Status MeasureEmptyFiles(uint64_t stream_count) {
    return MeasureFiles(stream_count, 0, "create", "stat", &StorageClient::StatFile);
  }

  // Writes files for the duration, and then has each client access those of another at random.
  absl::Status MeasureFiles(uint64_t stream_count, uint64_t size, const std::string& write_name,
                            const std::string& access_name,
                            absl::Status (StorageClient::*access_file)(const GeneratedFile&)) {
    RETURN_IF_ERROR(CreateStreams(stream_count));
    RETURN_IF_ERROR(WriteFiles(write_name, size, 0));
    std::vector<uint64_t> file_counts(stream_count);
    for (const LoadStream& stream : streams_) file_counts[stream.index] = stream.latencies.size();
    return RunPhase({access_name, size, 0, [&](LoadStream& stream, uint64_t) {
                       const size_t owner_index = (stream.index + 1) % stream_count;
                       const uint64_t file_index = stream.random() % file_counts[owner_index];
                       return std::invoke(access_file, *stream.client,
                                          GetFile(owner_index, file_index, size));
                     }});
  }

  absl::Status MeasureMixedLoad(uint64_t stream_count) {
    RETURN_IF_ERROR(CreateStreams(stream_count));
    const uint64_t file_count = total_bytes_ / stream_count / kMixedFileBytes + 1;
    RETURN_IF_ERROR(WriteFiles("", kMixedFileBytes, file_count));
    // Scripts wait for this line before they inject a fault.
    PrintError("load started");
    return RunPhase(
        {"mixed", kMixedFileBytes, 0, [&](LoadStream& stream, uint64_t index) {
           if (std::bernoulli_distribution(kMixedWriteFraction)(stream.random)) {
             return stream.client->WriteFile(
                 GetFile(stream.index, file_count + index % kMixedWriteFileCount, kMixedFileBytes));
           }
           return stream.client->ReadFile(
               GetFile(stream.index, stream.random() % file_count, kMixedFileBytes));
         }});
  }

  absl::Status WriteFiles(const std::string& phase_name, uint64_t size, uint64_t file_count) {
    RETURN_IF_ERROR(
        RunPhase({phase_name, size, file_count, [&](LoadStream& stream, uint64_t index) {
                    return stream.client->WriteFile(GetFile(stream.index, index, size));
                  }}));
    system_.evict_caches();
    return absl::OkStatus();
  }

  // Starts a workload, with new clients and new file names.
  absl::Status CreateStreams(uint64_t stream_count) {
    workload_id_ = std::random_device()();
    streams_.clear();
    for (size_t index = 0; index < stream_count; ++index) {
      ASSIGN_OR_RETURN(std::unique_ptr<StorageClient> client, system_.create_client());
      streams_.push_back({std::move(client), index, std::mt19937_64(workload_id_ + index)});
    }
    return absl::OkStatus();
  }

  GeneratedFile GetFile(size_t stream_index, uint64_t file_index, uint64_t size) const {
    return {generator_, absl::StrFormat("%08x-%d/%d", workload_id_, stream_index, file_index),
            size};
  }

  absl::Status RunPhase(const Phase& phase) {
    if (stop_token_.stop_requested()) return absl::CancelledError("interrupted");
    const double start_cpu_seconds = GetMachineCpuSeconds();
    const TimePoint start_time = Clock::now();
    std::vector<std::jthread> threads(streams_.size());
    for (LoadStream& stream : streams_) {
      threads[stream.index] = std::jthread([&] { RunStream(phase, start_time, stream); });
    }
    threads.clear();
    const double seconds = ToSeconds(Clock::now() - start_time);
    const double cpu_seconds = GetMachineCpuSeconds() - start_cpu_seconds;
    std::vector<Duration> latencies;
    for (const LoadStream& stream : streams_) {
      RETURN_IF_ERROR(stream.status);
      latencies.insert(latencies.end(), stream.latencies.begin(), stream.latencies.end());
    }
    if (phase.name.empty()) return absl::OkStatus();
    Json& result = report_[phase.name];
    if (phase.operation_bytes >= kMiB) {
      const auto byte_count = static_cast<double>(latencies.size() * phase.operation_bytes);
      result["bytes_per_second"] = std::llround(byte_count / seconds);
      result["machine_cpu_seconds_per_gib"] =
          std::round(100 * cpu_seconds * kGiB / byte_count) / 100;
    } else {
      result["operations_per_second"] = std::llround(latencies.size() / seconds);
    }
    result["latency"] = SummarizeLatencies(std::move(latencies));
    return absl::OkStatus();
  }

  void RunStream(const Phase& phase, TimePoint start_time, LoadStream& stream) const {
    stream.latencies.clear();
    bool is_complete = false;
    while (!is_complete) {
      const TimePoint operation_start_time = Clock::now();
      stream.status = phase.run_operation(stream, stream.latencies.size());
      const TimePoint end_time = Clock::now();
      stream.latencies.push_back(end_time - operation_start_time);
      is_complete = !stream.status.ok() || stop_token_.stop_requested() ||
                    (phase.operation_count == 0 ? end_time - start_time >= duration_
                                                : stream.latencies.size() == phase.operation_count);
    }
  }

  const StorageSystem& system_;
  const uint64_t total_bytes_;
  const Duration duration_;
  const std::stop_token stop_token_ = InterceptTerminationSignals();
  const DataGenerator generator_{std::random_device()()};
  uint32_t workload_id_ = 0;
  std::vector<LoadStream> streams_;
  Json report_;
};

}  // namespace

Buffer GeneratedFile::GenerateBytes(uint64_t offset, size_t length) const {
  return generator.GenerateBytes(ComputeCrc32c(name), offset, length);
}

absl::Status GeneratedFile::VerifyBytes(uint64_t offset, std::string_view bytes) const {
  if (generator.VerifyBytes(ComputeCrc32c(name), offset, bytes)) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("content mismatch: name=%s offset=%d length=%d", name, offset, bytes.size()));
}

absl::Status GeneratedFile::VerifySize(uint64_t actual_size) const {
  if (actual_size == size) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("size mismatch: name=%s expected=%d actual=%d", name, size, actual_size));
}

std::function<absl::Status(const StorageSystem&)> AddStreamOptions(Command& command) {
  const auto& workloads = command.AddRepeatedOption(
      "--workload", "NAME",
      "single or parallel (write, then read), append (64 KiB), range (4 KiB reads), small (4 KiB "
      "files), empty (create, then stat) or mixed (4 MiB files); default: the first five");
  const auto& total_bytes = command.AddSizeOption(
      "--size", "Total size of the files of single, parallel, range and mixed (default 1GiB)");
  const auto& duration = command.AddDurationOption(
      "--duration", "Length of each phase except those of single and parallel (default 2s)");
  const auto& stream_count = command.AddCountOption(
      "--streams", "Clients (default 16 for parallel and mixed, 32 for small and empty, else 1)");
  const auto& is_json = command.AddJsonFlag();
  return [&](const StorageSystem& system) {
    if (stream_count == 0 || stream_count > kMaxStreamCount) {
      return absl::InvalidArgumentError(
          absl::StrFormat("--streams must be between 1 and %d", kMaxStreamCount));
    }
    const std::vector<std::string> defaults = {"single", "parallel", "append", "range", "small"};
    StreamBenchmark benchmark(system, total_bytes.value_or(kGiB), duration.value_or(2s));
    for (const std::string& name : workloads.empty() ? defaults : workloads) {
      RETURN_IF_ERROR(benchmark.RunWorkload(name, stream_count));
    }
    PrintReport(benchmark.GetReport(), is_json);
    return absl::OkStatus();
  };
}

}  // namespace rackfs
