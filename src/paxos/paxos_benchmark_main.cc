// Measures commits and reads of a group whose masters are threads of this process, over loopback.

#include <algorithm>
#include <deque>
#include <filesystem>
#include <future>

#include <CLI/CLI.hpp>
#include <spdlog/spdlog.h>

#include "common/percentile.h"
#include "paxos/paxos_node.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/testing.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

struct BenchmarkOptions {
  std::string directory;
  size_t master_count = 5;
  size_t concurrency = 1;
  size_t command_bytes = 100;
  uint64_t state_mib = 0;
  double duration_seconds = 3;
};

// Has no state. Its snapshots consist of `state_mib` filler records.
class FillerStateMachine : public StateMachine {
 public:
  explicit FillerStateMachine(uint64_t state_mib) : state_mib_(state_mib) {}

  std::string Apply(LogIndex /*log_index*/, std::string_view /*command*/) override { return {}; }
  std::unique_ptr<SnapshotReader> CreateSnapshotReader() override {
    return std::make_unique<Reader>(state_mib_);
  }
  std::unique_ptr<SnapshotLoader> CreateSnapshotLoader() override {
    return std::make_unique<Loader>();
  }

 private:
  class Reader : public SnapshotReader {
   public:
    explicit Reader(uint64_t record_count) : record_count_(record_count) {}
    std::optional<std::string> ReadRecord() override {
      if (record_count_ == 0) return std::nullopt;
      return std::string(kMiB, static_cast<char>(record_count_--));
    }

   private:
    uint64_t record_count_;
  };

  class Loader : public SnapshotLoader {
   public:
    absl::Status AddRecord(std::string_view /*record*/) override { return absl::OkStatus(); }
    absl::Status Finish() override { return absl::OkStatus(); }
    void Install() override {}
  };

  uint64_t state_mib_;
};

class BenchmarkMaster {
 public:
  BenchmarkMaster(const BenchmarkOptions& options, const ClusterKeys& keys, const Member& member,
                  const std::vector<Member>& members)
      : options_(options),
        state_machine_(options.state_mib),
        server_(runtime_, keys, {.address = member.address, .use_encryption = false}),
        client_(runtime_, {.key = keys.GetServerKey(), .require_encryption = false}),
        disk_(runtime_.OpenDisk(options.directory + "/" + member.name).value()),
        node_(runtime_, disk_, server_, client_, state_machine_,
              {.name = member.name, .cluster_id = "benchmark", .initial_members = members}) {}
  ~BenchmarkMaster() { thread_.Stop(); }

  // The master that becomes the leader runs the measurements, and then sets `completion`.
  void Start(std::promise<void>& completion) {
    runtime_.Post([this, &completion] { runtime_.Spawn(Run(completion)); });
  }

 private:
  using Operation = std::function<Task<absl::Status>()>;

  Task<> Run(std::promise<void>& completion) {
    RACKFS_CHECK(server_.Start().ok() && (co_await node_.Start()).ok());
    while (!node_.GetLeadership()) co_await runtime_.Sleep(10ms);
    co_await runtime_.Sleep(500ms);
    const auto file = (co_await disk_->OpenFile(
                           "sync-probe", {.mode = OpenMode::kCreateNew, .use_direct_io = true}))
                          .value();
    co_await Measure("sync", 1, [&] { return OverwriteAndSync(*file); });
    co_await Measure("commit", options_.concurrency, [this] { return Commit(); });
    co_await Measure("read", options_.concurrency,
                     [this] { return node_.WaitForReadIndex(runtime_.GetTime() + 10s); });
    completion.set_value();
  }

  // The lower bound of a commit, apart from the round trip.
  static Task<absl::Status> OverwriteAndSync(File& file) {
    CO_RETURN_IF_ERROR(co_await file.Write(0, {Buffer::AllocateZeroed(Buffer::kAlignment)}));
    co_return co_await file.Sync();
  }

  Task<absl::Status> Commit() {
    std::string command(options_.command_bytes, '\0');
    for (size_t offset = 0; offset < command.size(); offset += sizeof(uint64_t)) {
      const uint64_t bits = runtime_.GetRandom();
      std::memcpy(&command[offset], &bits, std::min(sizeof(bits), command.size() - offset));
    }
    co_return (co_await node_.Propose(std::move(command), runtime_.GetTime() + 10s)).status();
  }

  Task<> Measure(const char* name, size_t concurrency, Operation operation) {
    const TimePoint start_time = runtime_.GetTime();
    std::deque<Duration> latencies;
    TaskGroup clients(runtime_);
    for (size_t index = 0; index < concurrency; ++index) {
      clients.Spawn(
          RunClient(operation, start_time + FromSeconds(options_.duration_seconds), latencies));
    }
    co_await clients.Join();
    const double rate =
        static_cast<double>(latencies.size()) / ToSeconds(runtime_.GetTime() - start_time);
    co_await runtime_.Offload([&] { std::ranges::sort(latencies); });
    const auto get_percentile_ms = [&](size_t percentile) {
      return 1000 * ToSeconds(GetPercentile(latencies, percentile));
    };
    absl::PrintF("%-6s concurrency=%d rate=%.0f/s p50=%.3fms p99=%.3fms max=%.1fms\n", name,
                 concurrency, rate, get_percentile_ms(50), get_percentile_ms(99),
                 get_percentile_ms(100));
  }

  Task<> RunClient(const Operation& operation, TimePoint end_time,
                   std::deque<Duration>& latencies) {
    for (TimePoint start_time = runtime_.GetTime(); start_time < end_time;) {
      RACKFS_CHECK((co_await operation()).ok());
      const TimePoint now = runtime_.GetTime();
      latencies.push_back(now - std::exchange(start_time, now));
    }
  }

  const BenchmarkOptions& options_;
  RuntimeThread thread_;
  Runtime& runtime_ = thread_.GetRuntime();
  FillerStateMachine state_machine_;
  RpcServer server_;
  RpcClient client_;
  std::shared_ptr<Disk> disk_;
  PaxosNode node_;
};

void RunBenchmark(const BenchmarkOptions& options) {
  const ClusterKeys keys = ClusterKeys::Create({std::string(32, 'k')}).value();
  std::vector<LoopbackSocket> ports;
  std::vector<Member> members;
  while (members.size() < options.master_count) {
    ports.push_back(ReserveLoopbackPort());
    members.push_back({absl::StrFormat("m%d", members.size()), ports.back().address});
    std::filesystem::create_directories(options.directory + "/" + members.back().name);
  }
  std::promise<void> completion;
  std::future<void> future = completion.get_future();
  std::deque<BenchmarkMaster> masters;
  for (const Member& member : members) {
    masters.emplace_back(options, keys, member, members).Start(completion);
  }
  future.wait();
}

}  // namespace
}  // namespace rackfs

int main(int argument_count, char** arguments) try {
  rackfs::BenchmarkOptions options;
  CLI::App application("Measures commits and reads of a Paxos group");
  application.add_option("directory", options.directory, "Created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_option("--masters", options.master_count)->check(CLI::Range(1, 9));
  application.add_option("--concurrency", options.concurrency)->check(CLI::PositiveNumber);
  application.add_option("--command-bytes", options.command_bytes);
  application.add_option("--state-mib", options.state_mib, "Size of each snapshot");
  application.add_option("--seconds", options.duration_seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  rackfs::RunBenchmark(options);
  std::filesystem::remove_all(options.directory);
  return 0;
} catch (const std::exception& error) {
  absl::FPrintF(stderr, "%s\n", error.what());
  return 1;
}
