#include "chunkserver/client_traffic_limiter.h"

#include <gtest/gtest.h>

#include "common/constants.h"
#include "common/server_identity.h"
#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

// Gives slices of 8 KiB.
constexpr uint64_t kGuaranteedRate = kMiB;

// Records what is written, and reports `state`.
struct FakeStream : Stream {
  Task<absl::StatusOr<size_t>> Read(Buffer /*destination*/, size_t minimum_bytes) override {
    // As the kernel's buffer tuning can.
    if (resets_window) read_windows.push_back(std::exchange(window_bytes, 0));
    co_return minimum_bytes;
  }
  Task<absl::Status> Write(std::vector<Buffer> parts) override {
    for (const Buffer& part : parts) written_bytes += part.GetView();
    co_return absl::OkStatus();
  }
  void Close() override {}
  TransportState GetTransportState() const override { return state; }
  void LimitReceiveWindow(uint64_t byte_count) override { window_bytes = byte_count; }
  const std::string& GetIdentity() const override { return identity; }

  TransportState state = {.segment_bytes = 1000, .unacknowledged_segment_count = 16};
  std::string written_bytes;
  uint64_t window_bytes = 0;
  std::string identity;
  bool resets_window = false;
  // The limit at the start of each read, if `resets_window` is set.
  std::vector<uint64_t> read_windows;
};

class ClientTrafficLimiterTest : public ::testing::Test {
 protected:
  // Returns the duration of a write of `payload_` in two parts.
  int64_t MeasureWriteMs(Stream& stream) {
    const TimePoint start_time = world_.GetTime();
    EXPECT_OK(world_.RunTask(process_, stream.Write({payload_.Slice(0, 33), payload_.Slice(33)})));
    return ToMilliseconds(world_.GetTime() - start_time);
  }

  void LoseSegments(uint64_t segment_count) {
    world_.RunFor(100ms);
    EXPECT_OK(world_.RunTask(process_, stream_->Write({})));
    fake_->state.lost_segment_count += segment_count;
    world_.RunFor(100ms);
    EXPECT_OK(world_.RunTask(process_, stream_->Write({})));
  }

  // Leaves the limiter no choice of its rate.
  void SetGuaranteedRate(uint64_t bytes_per_second, bool is_oversubscribed = true) {
    const uint64_t share = bytes_per_second * 100 / 65 + 1;
    limiter_.UpdateLimits({.host_share = share,
                           .rack_share = is_oversubscribed ? share - 1 : share,
                           .guaranteed_rate = share,
                           .available_rate = share},
                          /*is_repair_active=*/true);
  }

  // One heartbeat interval of a server whose link is 32 times its share of the uplink.
  void UpdateSharedUplink(double utilization, uint64_t available_share_count = 1) {
    constexpr uint64_t kShare = kGuaranteedRate * 100 / 65 + 1;
    world_.RunFor(250ms);
    limiter_.UpdateLimits({.host_share = 32 * kShare,
                           .rack_share = kShare,
                           .guaranteed_rate = kShare,
                           .available_rate = available_share_count * kShare,
                           .uplink_utilization = utilization},
                          /*is_repair_active=*/true);
  }

  uint64_t MeasureReceiveWindow() {
    EXPECT_OK(world_.RunTask(process_, stream_->Read(payload_, kMiB)).status());
    return fake_->window_bytes;
  }

  void ActivateLimiter() {
    SetGuaranteedRate(kGuaranteedRate);
    LoseSegments(50);
    ASSERT_TRUE(limiter_.IsActive());
  }

  SimulatedWorld world_{1};
  SimulatedProcess& process_ = world_.StartProcess("host");
  ClientTrafficLimiter& limiter_ =
      process_.CreateComponent<ClientTrafficLimiter>(process_.GetRuntime());
  const std::shared_ptr<FakeStream> fake_ = std::make_shared<FakeStream>();
  const std::shared_ptr<Stream> stream_ = limiter_.WrapStream(fake_);
  const Buffer payload_ = Buffer::CopyFrom(world_.GetRandom().GetBytes(kMiB));
};

TEST_F(ClientTrafficLimiterTest, IsActiveOnlyDuringRepairAndAfterRecentLoss) {
  LoseSegments(10);
  EXPECT_EQ(MeasureWriteMs(*stream_), 0);
  SetGuaranteedRate(kGuaranteedRate);
  LoseSegments(1);
  EXPECT_EQ(MeasureWriteMs(*stream_), 0);
  LoseSegments(10);
  EXPECT_GT(MeasureWriteMs(*stream_), 0);
  world_.RunFor(30s);
  EXPECT_EQ(MeasureWriteMs(*stream_), 0);
  LoseSegments(10);
  limiter_.UpdateLimits({}, /*is_repair_active=*/false);
  EXPECT_EQ(MeasureWriteMs(*stream_), 0);
}

TEST_F(ClientTrafficLimiterTest, StreamsTakeTurnsOnlyAboveALossOfTwoPercentOfTheRate) {
  SetGuaranteedRate(kGuaranteedRate);
  const auto local_fake = std::make_shared<FakeStream>();
  local_fake->state.unacknowledged_segment_count = 0;
  const std::shared_ptr<Stream> local_stream = limiter_.WrapStream(local_fake);
  // Each call takes 200 ms, in which the rate is 210 segments.
  for (int count = 0; count < 100; ++count) LoseSegments(4);
  const auto result = StartTask(process_.GetRuntime(), stream_->Write({payload_}));
  EXPECT_EQ(MeasureWriteMs(*local_stream), 0);
  EXPECT_FALSE(result.IsSet());
  ASSERT_TRUE(world_.RunUntil([&] { return result.IsSet(); }, 2s));

  for (int count = 0; count < 25; ++count) LoseSegments(6);
  StartTask(process_.GetRuntime(), stream_->Write({payload_}));
  EXPECT_NEAR(MeasureWriteMs(*local_stream), 1000, 20);
}

TEST_F(ClientTrafficLimiterTest, ForwardedFramesGetTwiceTheRateOfReadsAfterLightLoss) {
  SetGuaranteedRate(4 * kGuaranteedRate);
  fake_->state.unacknowledged_segment_count = 64;
  LoseSegments(40);
  EXPECT_NEAR(MeasureWriteMs(*stream_), 500, 20);
  fake_->identity = kServerIdentityPrefix;
  EXPECT_NEAR(MeasureWriteMs(*stream_), 250, 20);
}

TEST_F(ClientTrafficLimiterTest, OnlyHeavyLossActivatesItBehindAnUplinkWithSpareBandwidth) {
  SetGuaranteedRate(kGuaranteedRate, /*is_oversubscribed=*/false);
  LoseSegments(10);
  EXPECT_FALSE(limiter_.IsActive());
  LoseSegments(50);
  EXPECT_TRUE(limiter_.IsActive());
}

TEST_F(ClientTrafficLimiterTest, SendsAtTheGuaranteedRateUnlessSlicesAreAcknowledgedSooner) {
  ActivateLimiter();
  EXPECT_NEAR(MeasureWriteMs(*stream_), 1000, 20);
  EXPECT_TRUE(fake_->written_bytes == payload_.GetView());
  fake_->state.unacknowledged_segment_count = 4;
  world_.RunFor(1ms);
  EXPECT_EQ(MeasureWriteMs(*stream_), 0);
}

TEST_F(ClientTrafficLimiterTest, StreamsShareTheRateExceptWithOneWhosePeerDoesNotRead) {
  ActivateLimiter();
  const auto second_fake = std::make_shared<FakeStream>();
  const std::shared_ptr<Stream> second_stream = limiter_.WrapStream(second_fake);
  second_fake->state.unsent_bytes = 8 * kKiB;
  const auto result = StartTask(process_.GetRuntime(), second_stream->Write({payload_}));
  EXPECT_NEAR(MeasureWriteMs(*stream_), 1000, 20);
  second_fake->state.unsent_bytes = 0;
  EXPECT_NEAR(MeasureWriteMs(*stream_), 2000, 40);
  EXPECT_TRUE(world_.RunUntil([&] { return result.IsSet(); }, 20ms));
}

TEST_F(ClientTrafficLimiterTest, RefusesProbesBeyondTheLimitUntilTheWaitingOnesComplete) {
  ActivateLimiter();
  Runtime& runtime = process_.GetRuntime();
  StartTask(runtime, stream_->Write({payload_}));
  world_.RunFor(1ms);
  for (uint64_t count = 1; count < ClientTrafficLimiter::kMaxProbeCount / 2; ++count) {
    StartTask(runtime, limiter_.WaitForQueuedSlices(/*team_id=*/1));
  }
  const auto last_probe = StartTask(runtime, limiter_.WaitForQueuedSlices(/*team_id=*/1));
  EXPECT_EQ(GetReason(world_.RunTask(process_, limiter_.WaitForQueuedSlices(/*team_id=*/1))),
            ErrorReason::kOverloaded);
  EXPECT_FALSE(last_probe.IsSet());
  const auto other_probe = StartTask(runtime, limiter_.WaitForQueuedSlices(/*team_id=*/2));
  EXPECT_EQ(world_.RunTask(process_, other_probe.TakeValue()), absl::OkStatus());
  EXPECT_TRUE(world_.RunUntil([&] { return last_probe.IsSet(); }, 20ms));
  EXPECT_OK(world_.RunTask(process_, limiter_.WaitForQueuedSlices(/*team_id=*/1)));
}

TEST_F(ClientTrafficLimiterTest, LimitsTheReceiveWindowWhileActive) {
  ActivateLimiter();
  EXPECT_OK(world_.RunTask(process_, stream_->Read(payload_, kMiB)).status());
  EXPECT_EQ(fake_->window_bytes, 16 * kKiB);
  limiter_.UpdateLimits({}, /*is_repair_active=*/false);
  EXPECT_OK(world_.RunTask(process_, stream_->Read(payload_, 1)).status());
  EXPECT_EQ(fake_->window_bytes, 0);
}

TEST_F(ClientTrafficLimiterTest, RenewsTheLimitOfTheReceiveWindowDuringALongRead) {
  ActivateLimiter();
  fake_->resets_window = true;
  EXPECT_EQ(world_.RunTask(process_, stream_->Read(payload_, 64 * kKiB)).value_or(0), 64 * kKiB);
  EXPECT_EQ(fake_->read_windows, std::vector<uint64_t>(4, 16 * kKiB));
}

TEST_F(ClientTrafficLimiterTest, RepeatedIncomingLossLimitsOnlyTheReceiveWindows) {
  const auto measure_window_after_loss = [&](uint64_t byte_count) {
    world_.RunFor(600ms);
    limiter_.RecordIncomingLoss(byte_count);
    EXPECT_OK(world_.RunTask(process_, stream_->Read(payload_, kMiB)).status());
    return fake_->window_bytes;
  };
  SetGuaranteedRate(kGuaranteedRate);
  EXPECT_EQ(measure_window_after_loss(1000), 0);
  EXPECT_EQ(measure_window_after_loss(0), 0);
  EXPECT_EQ(measure_window_after_loss(1000), 0);
  EXPECT_EQ(measure_window_after_loss(1000), 16 * kKiB);
  EXPECT_EQ(MeasureWriteMs(*stream_), 0);
  world_.RunFor(30s);
  EXPECT_EQ(measure_window_after_loss(0), 0);
}

TEST_F(ClientTrafficLimiterTest, LightLossOfAnAssuredStreamActivatesItBehindAnyUplink) {
  SetGuaranteedRate(kGuaranteedRate, /*is_oversubscribed=*/false);
  stream_->MarkAsAssured();
  LoseSegments(10);
  EXPECT_TRUE(limiter_.IsActive());
}

TEST_F(ClientTrafficLimiterTest, OneLossLeavesHalfOfTheHostLinkEvenToADistantPeer) {
  // No slice is acknowledged before its timeout.
  fake_->state.unacknowledged_segment_count = 1000;
  fake_->identity = kServerIdentityPrefix;
  UpdateSharedUplink(/*utilization=*/0.9);
  LoseSegments(10);
  EXPECT_NEAR(MeasureWriteMs(*stream_), 1000.0 / 16, 10);
  EXPECT_EQ(MeasureReceiveWindow(), 16 * 16 * kKiB);
}

TEST_F(ClientTrafficLimiterTest, RepeatedLossLowersTheRateToTheEqualShareOfAFullUplink) {
  UpdateSharedUplink(/*utilization=*/0.9, /*available_share_count=*/4);
  for (int count = 0; count < 6; ++count) LoseSegments(3);
  for (int count = 0; count < 20; ++count) UpdateSharedUplink(0.9, 4);
  EXPECT_EQ(MeasureReceiveWindow(), 16 * kKiB);
}

TEST_F(ClientTrafficLimiterTest, RateRecoversWhileTheUplinkHasIdleBandwidth) {
  UpdateSharedUplink(/*utilization=*/0.5, /*available_share_count=*/4);
  for (int count = 0; count < 6; ++count) LoseSegments(3);
  EXPECT_EQ(MeasureReceiveWindow(), 4 * 16 * kKiB);
  for (int count = 0; count < 8; ++count) UpdateSharedUplink(0.5, 4);
  EXPECT_EQ(MeasureReceiveWindow(), 32 * 16 * kKiB);
}

TEST_F(ClientTrafficLimiterTest, AssuredStreamIsUnlimited) {
  ActivateLimiter();
  stream_->MarkAsAssured();
  EXPECT_EQ(MeasureWriteMs(*stream_), 0);
}

}  // namespace
}  // namespace rackfs
