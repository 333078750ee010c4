#include "chunkserver/service/link_load_monitor.h"

#include "common/testing.h"

namespace rackfs {
namespace {

struct FakeStream final : Stream {
  Task<absl::StatusOr<size_t>> Read(Buffer /*destination*/, size_t /*minimum_bytes*/) override {
    co_return absl::UnimplementedError("");
  }
  Task<absl::Status> Write(std::vector<Buffer> /*parts*/) override {
    co_return absl::UnimplementedError("");
  }
  void Close() override {}
  TransportState GetTransportState() const override { return state; }
  const std::string& GetIdentity() const override { return identity; }

  TransportState state;
  std::string identity;
};

// `traffic` has the bytes of each of two seconds, on a link of 1,000 bytes per second.
bool MayBeSaturatedBy(const TransportState& traffic) {
  const auto stream = std::make_shared<FakeStream>();
  LinkLoadMonitor monitor(TimePoint{});
  monitor.AddStream(stream);
  stream->state.unsent_bytes = traffic.unsent_bytes;
  for (const Duration elapsed_time : {1s, 2s}) {
    stream->state.acknowledged_bytes += traffic.acknowledged_bytes;
    stream->state.received_bytes += traffic.received_bytes;
    monitor.SampleTraffic(TimePoint() + elapsed_time, /*payload_bytes=*/0, /*bandwidth=*/1000);
  }
  return monitor.MayBeSaturated();
}

TEST(LinkLoadMonitorTest, SendingSaturatesALinkOnlyWithABacklogOrFromHalfOfItsBandwidth) {
  EXPECT_FALSE(MayBeSaturatedBy({.acknowledged_bytes = 300}));
  EXPECT_TRUE(MayBeSaturatedBy({.unsent_bytes = 1, .acknowledged_bytes = 300}));
  EXPECT_TRUE(MayBeSaturatedBy({.acknowledged_bytes = 600}));
  EXPECT_FALSE(MayBeSaturatedBy({.unsent_bytes = 1, .acknowledged_bytes = 100}));
}

TEST(LinkLoadMonitorTest, ReceivingMaySaturateALinkFromAnEighthOfItsBandwidth) {
  EXPECT_FALSE(MayBeSaturatedBy({.received_bytes = 100}));
  EXPECT_TRUE(MayBeSaturatedBy({.received_bytes = 200}));
}

}  // namespace
}  // namespace rackfs
