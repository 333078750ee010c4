#include "rpc/testing.h"

namespace rackfs {
namespace {

using absl::StatusCode;

class SilenceDetectorTest : public RpcTest {
 protected:
  void SetUp() override {
    StartServer();
    ASSERT_OK(Call(client_, {}));
  }

  const CallRecord& RunMonitoredCall(CallParameters parameters = {}) {
    parameters.timeout = 1min;
    parameters.silence_timeout = kDefaultSilenceTimeout;
    const CallRecord& call = StartCall(client_, std::move(parameters));
    AwaitCall(call).IgnoreError();
    return call;
  }

  // Delays one segment of the established connection, and so all later ones, as its loss would.
  void StallConnection(Duration duration) {
    Duration& latency = world_.GetHost("client").GetInterface().extra_latency;
    latency = duration;
    StartCall(client_, {.timeout = 1min});
    world_.RunFor(1ms);
    latency = {};
  }
};

TEST_F(SilenceDetectorTest, DetectsAPowerCutWithinASecond) {
  world_.GetHost("server").CutPower();
  const CallRecord& call = RunMonitoredCall();
  ExpectError(call.result, StatusCode::kUnavailable, ErrorReason::kNone);
  EXPECT_LT(call.latency, 1s);
}

TEST_F(SilenceDetectorTest, DetectsAPausedProcessWithinASecond) {
  server_process_->Pause();
  const CallRecord& call = RunMonitoredCall();
  ExpectError(call.result, StatusCode::kUnavailable, ErrorReason::kNone);
  EXPECT_LT(call.latency, 1s);
}

TEST_F(SilenceDetectorTest, RetransmissionsDoNotDelayTheDetection) {
  StallConnection(5s);
  world_.GetHost("server").CutPower();
  const CallRecord& call = RunMonitoredCall();
  ExpectError(call.result, StatusCode::kUnavailable, ErrorReason::kNone);
  EXPECT_LT(call.latency, 1s);
}

TEST_F(SilenceDetectorTest, LaterCallsToASilentServerFailAtTheirFirstCheck) {
  world_.GetHost("server").CutPower();
  RunMonitoredCall();
  const CallRecord& call = RunMonitoredCall({.lane = 1});
  ExpectError(call.result, StatusCode::kUnavailable, ErrorReason::kNotSent);
  EXPECT_LT(call.latency, 150ms);

  StartServer();
  EXPECT_OK(RunMonitoredCall().result);
}

TEST_F(SilenceDetectorTest, SlowHandlerIsNotSilence) {
  EXPECT_OK(RunMonitoredCall({.handler_delay = 30s}).result);
}

TEST_F(SilenceDetectorTest, FiveRetransmissionTimeoutsAreNotSilence) {
  StallConnection(8s);
  const CallRecord& call = RunMonitoredCall();
  EXPECT_OK(call.result);
  EXPECT_GT(call.latency, 7s);
}

TEST_F(SilenceDetectorTest, RetransmittedHandshakeIsNotSilence) {
  Duration& latency = world_.GetHost("client").GetInterface().extra_latency;
  latency = 1500ms;
  StartCall(client_, {.lane = 1});
  world_.RunFor(1ms);
  latency = {};
  const CallRecord& call = RunMonitoredCall({.lane = 1});
  EXPECT_OK(call.result);
  EXPECT_GT(call.latency, 2s);
}

TEST_F(SilenceDetectorTest, RepeatsAHandshakeThatTimesOutWhileItsServerAnswers) {
  Duration& latency = world_.GetHost("client").GetInterface().extra_latency;
  latency = 1h;
  StartCall(client_, {.timeout = 1min, .lane = 1});
  world_.RunFor(1ms);
  latency = {};
  const CallRecord& call = RunMonitoredCall({.lane = 1});
  EXPECT_OK(call.result);
  EXPECT_GT(call.latency, 4s);
}

TEST_F(SilenceDetectorTest, ReplacesAConnectionThatStaysStalledWhileItsServerAnswers) {
  StallConnection(1h);
  const CallRecord& call = RunMonitoredCall();
  ExpectError(call.result, StatusCode::kUnavailable, ErrorReason::kNone);
  EXPECT_LT(call.latency, 11s);
  EXPECT_OK(RunMonitoredCall().result);
}

}  // namespace
}  // namespace rackfs
