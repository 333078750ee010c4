// Measures calls from client loops to server loops over loopback.

#include <ctime>
#include <deque>
#include <future>
#include <numeric>

#include <CLI/CLI.hpp>

#include "proto/common.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/testing.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

using Range = proto::ByteRange;

// Returns `length` payload bytes, and echoes the header.
constexpr Method<Range, Range> kTransfer{1, "Transfer", MethodAccess::kClient};

struct BenchmarkOptions {
  size_t server_count = 1;
  size_t client_count = 1;
  uint32_t lane_count = 1;
  size_t concurrency = 16;
  size_t request_bytes = 0;
  size_t reply_bytes = 0;
  bool use_encryption = false;
  bool should_reconnect = false;
  double duration_seconds = 2;
};

class BenchmarkServer {
 public:
  BenchmarkServer(const ClusterKeys& keys, bool use_encryption, const Buffer& data)
      : server_(thread_.GetRuntime(), keys,
                {.address = port_.address, .use_encryption = use_encryption}) {
    server_.RegisterHandler(kTransfer, [data](RequestContext /*context*/, Message<Range> request) {
      return HandleTransfer(data, std::move(request.header));
    });
    std::promise<absl::Status> start_status;
    std::future<absl::Status> future = start_status.get_future();
    thread_.GetRuntime().Post(
        [this, status = std::move(start_status)]() mutable { status.set_value(server_.Start()); });
    RACKFS_CHECK(future.get().ok());
  }
  ~BenchmarkServer() { thread_.Stop(); }

  const Address& GetAddress() const { return port_.address; }

 private:
  static Task<absl::StatusOr<Message<Range>>> HandleTransfer(Buffer data, Range range) {
    co_return Message<Range>{range, data.Slice(0, range.length())};
  }

  LoopbackSocket port_ = ReserveLoopbackPort();
  RuntimeThread thread_;
  RpcServer server_;
};

// Calls `address` until `end` and returns the number of calls.
Task<uint64_t> RunCaller(Runtime& runtime, RpcClient& client, Address address, CallOptions options,
                         size_t reply_bytes, uint32_t lane_step, TimePoint end) {
  Range range;
  range.set_length(reply_bytes);
  for (; runtime.GetTime() < end; range.set_offset(range.offset() + 1)) {
    const auto reply = co_await client.Call(kTransfer, address, range, options);
    RACKFS_CHECK(reply.ok() && reply->header.offset() == range.offset() &&
                 reply->payload.size() == reply_bytes);
    options.lane += lane_step;
  }
  co_return range.offset();
}

// Runs one client loop until `end` and returns the number of calls.
uint64_t RunClient(const BenchmarkOptions& options, const std::deque<BenchmarkServer>& servers,
                   const PresharedKey& key, const Buffer& data, TimePoint end) {
  LinuxRuntime runtime;
  RpcClient client(runtime, {.key = key, .require_encryption = false});
  std::vector<Task<uint64_t>> callers;
  for (size_t index = 0; index < options.concurrency; ++index) {
    const CallOptions call_options{
        .deadline = end + 30s,
        .lane = static_cast<uint32_t>(index / servers.size() % options.lane_count),
        .payload = data.Slice(0, options.request_bytes)};
    callers.push_back(RunCaller(runtime, client, servers[index % servers.size()].GetAddress(),
                                call_options, options.reply_bytes,
                                options.should_reconnect ? options.lane_count : 0, end));
  }
  const std::vector<uint64_t> call_counts =
      runtime.RunUntilComplete(WaitForAll(runtime, std::move(callers)));
  runtime.Shutdown();
  return std::reduce(call_counts.begin(), call_counts.end());
}

void RunBenchmark(const BenchmarkOptions& options) {
  LinuxRuntime runtime;
  const Buffer data = Buffer::Allocate(kMaxFrameBytes);
  runtime.FillSecureRandom({data.data(), data.size()});
  const ClusterKeys keys = ClusterKeys::Create({std::string(data.data(), 32)}).value();
  std::deque<BenchmarkServer> servers;
  while (servers.size() < options.server_count) {
    servers.emplace_back(keys, options.use_encryption, data);
  }

  const TimePoint start = runtime.GetTime();
  const TimePoint end = start + FromSeconds(options.duration_seconds);
  const std::clock_t cpu_start = std::clock();
  std::vector<std::future<uint64_t>> clients;
  for (TeamId team_id = 1; team_id <= options.client_count; ++team_id) {
    clients.push_back(std::async(std::launch::async, [&, team_id] {
      return RunClient(options, servers, keys.DeriveAccessKey(team_id, 1), data, end);
    }));
  }
  double call_count = 0;
  for (std::future<uint64_t>& client : clients) call_count += static_cast<double>(client.get());
  const double seconds = ToSeconds(runtime.GetTime() - start);
  const double cpu_seconds = static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC;
  const auto call_bytes = static_cast<double>(options.request_bytes + options.reply_bytes);
  absl::PrintF("%.0f calls/s %.2f GB/s %.2f CPU us/call\n", call_count / seconds,
               call_count * call_bytes / seconds / 1e9, cpu_seconds / call_count * 1e6);
}

}  // namespace
}  // namespace rackfs

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  rackfs::BenchmarkOptions options;
  const CLI::Range payload_range(uint64_t{0}, rackfs::kMaxFrameBytes);
  CLI::App app("Measures RPC throughput over loopback");
  app.add_option("--servers", options.server_count)->check(CLI::PositiveNumber);
  app.add_option("--clients", options.client_count, "Client loops")->check(CLI::PositiveNumber);
  app.add_option("--lanes", options.lane_count, "Connections per server")
      ->check(CLI::PositiveNumber);
  app.add_option("--concurrency", options.concurrency, "Pending calls of each client")
      ->check(CLI::PositiveNumber);
  app.add_option("--request-bytes", options.request_bytes)->check(payload_range);
  app.add_option("--reply-bytes", options.reply_bytes)->check(payload_range);
  app.add_option("--seconds", options.duration_seconds)->check(CLI::PositiveNumber);
  app.add_flag("--reconnect", options.should_reconnect, "Open a connection for each call");
  app.add_flag("--tls", options.use_encryption);
  CLI11_PARSE(app, argc, argv);
  rackfs::RunBenchmark(options);
}
