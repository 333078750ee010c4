#include "chunkserver/service/receive_window_sharer.h"

#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "common/constants.h"
#include "runtime/simulated/simulated_world.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

// Takes a millisecond for each read.
struct SlowStream : Stream {
  explicit SlowStream(Runtime& stream_runtime) : runtime(stream_runtime) {}

  Task<absl::StatusOr<size_t>> Read(Buffer /*destination*/, size_t minimum_bytes) override {
    co_await runtime.Sleep(1ms);
    co_return minimum_bytes;
  }
  Task<absl::Status> Write(std::vector<Buffer> /*parts*/) override { co_return absl::OkStatus(); }
  void Close() override {}
  TransportState GetTransportState() const override { return state; }
  void LimitReceiveWindow(uint64_t byte_count) override { window_bytes = byte_count; }
  const std::string& GetIdentity() const override { return identity; }

  Runtime& runtime;
  TransportState state = {.segment_bytes = 1000};
  uint64_t window_bytes = 0;
  std::string identity;
};

TEST(ReceiveWindowSharerTest, WindowFollowsTheReceiverCountAndTheDistanceWhileActive) {
  SimulatedWorld world(1);
  SimulatedProcess& process = world.StartProcess("host");
  Runtime& runtime = process.GetRuntime();
  ReceiveWindowSharer sharer(runtime, {.link_bytes_per_second = 10'000'000});
  const auto transport = std::make_shared<SlowStream>(runtime);
  const std::shared_ptr<Stream> stream = sharer.WrapStream(transport);
  const auto read_payload = [&] {
    EXPECT_EQ(world.RunTask(process, stream->Read(Buffer::Allocate(kMiB), kMiB)).value(), kMiB);
    return transport->window_bytes;
  };
  EXPECT_EQ(read_payload(), 0);

  sharer.StartSharing();
  EXPECT_EQ(read_payload(), 500'000);

  const auto other_stream = sharer.WrapStream(std::make_shared<SlowStream>(runtime));
  StartTask(runtime, other_stream->Read(Buffer::Allocate(8 * kMiB), 8 * kMiB));
  EXPECT_EQ(read_payload(), 250'000);

  transport->state.min_round_trip_time = 100ms;
  EXPECT_EQ(read_payload(), 750'000);

  world.RunFor(6s);
  EXPECT_EQ(read_payload(), 0);
}

}  // namespace
}  // namespace rackfs
