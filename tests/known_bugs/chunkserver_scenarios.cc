// Each test asserts only its preconditions, and records a measurement as a property.

#include <algorithm>

#include "chunkserver/server_context.h"
#include "chunkserver/service/client_handlers.h"
#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class ChunkserverScenario : public ::testing::Test, public ChunkserverFixture {};

TEST_F(ChunkserverScenario, RepairToASlowDisk) {
  constexpr uint64_t kDiskBytesPerSecond = 8'000'000;
  constexpr size_t kSamplesPerSecond = 100;
  const TestNode& source = AddNode();
  TestNode& destination = DefineNode();
  destination.options.bandwidth.disk_bandwidth = kDiskBytesPerSecond;
  ASSERT_OK(StartNode(destination));
  std::vector<TestChunk> chunks(8);
  for (TestChunk& chunk : chunks) chunk = WriteSealedChunk({&source}, kMiB);
  world_.RunFor(1s);

  const uint64_t& written_bytes = destination.disk->GetCounters().written_bytes;
  std::vector<uint64_t> samples(kSamplesPerSecond, written_bytes);
  uint64_t peak_bytes = 0;
  const auto reply =
      StartTask(runtime_, Call(kRepairReplicasMethod, destination,
                               MakeRepairRequest(destination, chunks, {&source}, 9'000'000)));
  while (!reply.IsSet()) {
    world_.RunFor(Duration(1s) / kSamplesPerSecond);
    peak_bytes = std::max(peak_bytes, written_bytes - samples[samples.size() - kSamplesPerSecond]);
    samples.push_back(written_bytes);
  }

  for (const TestChunk& chunk : chunks) ASSERT_TRUE(HasContent(destination, chunk));
  RecordProperty("peak_disk_percent", absl::StrCat(100.0 * peak_bytes / kDiskBytesPerSecond));
}

// A client's connection with heavy packet loss, which the simulated network does not have.
class LossyStream : public Stream {
 public:
  Task<absl::StatusOr<size_t>> Read(Buffer /*destination*/, size_t minimum_bytes) override {
    co_return minimum_bytes;
  }
  Task<absl::Status> Write(std::vector<Buffer> /*parts*/) override {
    state_.lost_segment_count += 1000;
    co_return absl::OkStatus();
  }
  void Close() override {}
  TransportState GetTransportState() const override { return state_; }
  void LimitReceiveWindow(uint64_t /*byte_count*/) override {}
  const std::string& GetIdentity() const override { return identity_; }

 private:
  TransportState state_ = {.segment_bytes = 1000, .unacknowledged_segment_count = 1000};
  std::string identity_;
};

Task<> SendRepliesForever(Runtime& runtime, std::shared_ptr<Stream> stream) {
  const Buffer reply = Buffer::AllocateZeroed(kMiB);
  while ((co_await stream->Write({reply})).ok()) co_await runtime.Sleep(10ms);
}

Task<absl::Status> SendLinkProbe(Runtime& runtime, RpcClient& client, Address address) {
  co_return (co_await client.Call(kProbeLinkMethod, std::move(address), {},
                                  {.deadline = runtime.GetTime() + 10s}))
      .status();
}

TEST_F(ChunkserverScenario, LinkProbesOfTwoTeams) {
  const TestNode& node = DefineNode();
  const Address& address = node.options.address;
  SimulatedProcess& process = node.host->StartProcess();
  Runtime& server_runtime = process.GetRuntime();
  auto& server = process.CreateComponent<ServerContext>(server_runtime, keys_, node.options);
  auto& rpc_server = process.CreateComponent<RpcServer>(server_runtime, keys_,
                                                        RpcServerOptions{.address = address});
  RegisterClientHandlers(server, rpc_server);
  ASSERT_OK(rpc_server.Start());
  // As during a repair with ten lossy readers.
  server.client_traffic_limiter.SetGuaranteedRate(1'000'000);
  for (int count = 0; count < 10; ++count) {
    server_runtime.Spawn(SendRepliesForever(
        server_runtime, server.client_traffic_limiter.WrapStream(std::make_shared<LossyStream>())));
  }
  world_.RunFor(2s);
  ASSERT_TRUE(server.client_traffic_limiter.IsActive());
  const auto create_client = [&](TeamId team_id) -> RpcClient& {
    return client_process_.CreateComponent<RpcClient>(
        runtime_, RpcClientOptions{.key = keys_.DeriveAccessKey(team_id, /*key_id=*/team_id)});
  };
  RpcClient& other_client = create_client(2);
  ASSERT_OK(Await(SendLinkProbe(runtime_, other_client, address)));

  for (int client_index = 0; client_index < 16; ++client_index) {
    RpcClient& client = create_client(3);
    for (uint64_t count = 0; count < ClientTrafficLimiter::kMaxProbeCount / 16; ++count) {
      StartTask(runtime_, SendLinkProbe(runtime_, client, address));
    }
  }
  world_.RunFor(5ms);
  const absl::Status status = Await(SendLinkProbe(runtime_, other_client, address));

  ASSERT_TRUE(status.ok() || GetReason(status) == ErrorReason::kOverloaded) << status;
  RecordProperty("refused_probe_count", status.ok() ? 0 : 1);
}

}  // namespace
}  // namespace rackfs
