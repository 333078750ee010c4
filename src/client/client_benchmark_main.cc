// Measures the library against a running cluster: one stream in each direction, with the CPU time
// and peak memory of this process, and the latency of small appends.
//
//   client_benchmark CLIENT_CONFIG SIZE

#include <sys/resource.h>

#include <algorithm>
#include <ctime>
#include <iostream>
#include <random>

#include "common/clock.h"
#include "common/constants.h"
#include "common/percentile.h"
#include "common/status.h"
#include "common/units.h"
#include "rackfs/client.h"

namespace rackfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kPath = "/client-benchmark";
// The file repeats this many random bytes, which exceed the CPU caches.
constexpr uint64_t kPatternBytes = 64 * kMiB;
constexpr size_t kAppendCount = 1000;

absl::Status MeasureThroughput(const char* name, uint64_t size,
                               const std::function<absl::Status()>& transfer) {
  const TimePoint start_time = Clock::now();
  const std::clock_t start_cpu_time = std::clock();
  RETURN_IF_ERROR(transfer());
  const double cpu_seconds = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  rusage usage = {};
  getrusage(RUSAGE_SELF, &usage);
  std::cout << absl::StrFormat("%s: %.0f MB/s, %.2f CPU s/GiB, peak memory %d MiB\n", name,
                               size / 1e6 / ToSeconds(Clock::now() - start_time),
                               cpu_seconds * kGiB / size, usage.ru_maxrss / kKiB);
  return absl::OkStatus();
}

absl::Status WritePattern(Client& client, const Buffer& pattern, uint64_t size) {
  const FileWriter writer = client.CreateFile({.path = kPath});
  for (uint64_t offset = 0; offset < size; offset += kPatternBytes) {
    RETURN_IF_ERROR(writer.Write(pattern.Slice(0, std::min(kPatternBytes, size - offset))).Get());
  }
  return writer.Close().Get().status();
}

absl::Status ReadPattern(Client& client, const Buffer& pattern, uint64_t size) {
  ASSIGN_OR_RETURN(const ReadStream stream, client.OpenReadStream(kPath).Get());
  for (uint64_t offset = 0; offset < size;) {
    ASSIGN_OR_RETURN(const Buffer data, stream.ReadNext().Get());
    if (data.empty() ||
        data.GetView() != pattern.GetView().substr(offset % kPatternBytes, data.size())) {
      return absl::DataLossError(absl::StrFormat("wrong bytes: offset=%d", offset));
    }
    offset += data.size();
  }
  return absl::OkStatus();
}

absl::Status MeasureAppends(Client& client, const Buffer& pattern) {
  ASSIGN_OR_RETURN(const FileWriter writer, client.OpenAppender(kPath).Get());
  std::vector<double> latencies_ms;
  for (size_t index = 0; index < kAppendCount; ++index) {
    const TimePoint start_time = Clock::now();
    // Flush() returns the error of this write too.
    const auto write = writer.Write(pattern.Slice(index * kBlockBytes, kBlockBytes));
    RETURN_IF_ERROR(writer.Flush().Get().status());
    latencies_ms.push_back(1e3 * ToSeconds(Clock::now() - start_time));
  }
  std::ranges::sort(latencies_ms);
  std::cout << absl::StrFormat("64 KiB append: p50 %.2f ms, p99 %.2f ms\n",
                               GetPercentile(latencies_ms, 50), GetPercentile(latencies_ms, 99));
  return absl::OkStatus();
}

absl::Status RunBenchmark(const std::string& config_path, const std::string& size_text) {
  ASSIGN_OR_RETURN(const uint64_t size, ParseSize(size_text));
  ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(config_path));
  ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(config));
  const Buffer pattern = Buffer::Allocate(kPatternBytes);
  std::generate_n(reinterpret_cast<uint64_t*>(pattern.data()), kPatternBytes / sizeof(uint64_t),
                  std::mt19937_64(std::random_device()()));
  RETURN_IF_ERROR(
      MeasureThroughput("write", size, [&] { return WritePattern(*client, pattern, size); }));
  RETURN_IF_ERROR(
      MeasureThroughput("read", size, [&] { return ReadPattern(*client, pattern, size); }));
  RETURN_IF_ERROR(MeasureAppends(*client, pattern));
  return client->Remove(kPath, {.purge = true}).Get();
}

}  // namespace
}  // namespace rackfs

int main(int argc, char** argv) {
  const absl::Status status =
      argc == 3 ? rackfs::RunBenchmark(argv[1], argv[2])
                : absl::InvalidArgumentError("usage: client_benchmark CLIENT_CONFIG SIZE");
  if (!status.ok()) std::cerr << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
