#include <algorithm>
#include <map>

#include "rpc/frame.h"
#include "rpc/testing.h"

namespace rackfs {
namespace {

using absl::StatusCode;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

using RpcClientTest = RpcTest;

TEST_F(RpcClientTest, RoundTripsConcurrentPayloadsOfEverySizeClass) {
  StartServer();
  std::vector<Buffer> payloads;
  for (const size_t length :
       {0UL, 1UL, 2048UL, 2049UL, 4096UL, 33'000UL, kMaxFramePayloadBytes, 7UL}) {
    payloads.push_back(Buffer::CopyFrom(world_.GetRandom().GetBytes(length)));
    StartCall(client_, {.label = length, .payload = payloads.back()});
  }
  for (size_t index = 0; index < payloads.size(); ++index) {
    ASSERT_OK_AND_ASSIGN(const Message<Header> reply, AwaitCall(records_[index]));
    EXPECT_EQ(reply.header.offset(), payloads[index].size());
    EXPECT_TRUE(reply.payload.GetView() == payloads[index].GetView());
    if (reply.payload.size() >= Buffer::kAlignment) {
      EXPECT_EQ(reinterpret_cast<uintptr_t>(reply.payload.data()) % Buffer::kAlignment, 0);
    }
  }
}

TEST_F(RpcClientTest, RoundTripsALargeHeader) {
  using Location = proto::ReplicaLocation;
  constexpr Method<Location, Location> kLocate{3, "Locate", MethodAccess::kClient};
  StartServer();
  server_->RegisterHandler(
      kLocate,
      [](RequestContext, Message<Location> request) -> Task<absl::StatusOr<Message<Location>>> {
        co_return request;
      });
  Location location;
  location.set_address(std::string(kMaxFrameHeaderBytes - 5, 'a'));
  ASSERT_OK_AND_ASSIGN(
      const Message<Location> reply,
      world_.RunTask(client_process_, client_.Call(kLocate, kAddress, location, {kNoDeadline})));
  EXPECT_TRUE(reply.header.address() == location.address());
}

TEST_F(RpcClientTest, RefusesAnOversizedPayloadWithoutSendingIt) {
  ExpectError(Call(client_, {.payload = Buffer::Allocate(kMaxFramePayloadBytes + 1)}),
              StatusCode::kInvalidArgument, ErrorReason::kNotSent);
}

TEST_F(RpcClientTest, FailedConnectFailsAllWaitingCallsAndLaterCallsReconnect) {
  world_.StartProcess("server");
  const CallRecord& first_call = StartCall(client_, {});
  const CallRecord& second_call = StartCall(client_, {});
  ExpectError(AwaitCall(first_call), StatusCode::kUnavailable, ErrorReason::kNotSent);
  ExpectError(AwaitCall(second_call), StatusCode::kUnavailable, ErrorReason::kNotSent);
  EXPECT_LT(second_call.latency, 100ms);
  EXPECT_THAT(second_call.result.status().ToString(), HasSubstr("Echo at server:7000"));
  StartServer();
  EXPECT_OK(Call(client_, {}));
}

TEST_F(RpcClientTest, WrongSecretIsUnauthenticated) {
  StartServer();
  ExpectError(Call(CreateClient({keys_.GetServerKey().identity, "wrong"}), {}),
              StatusCode::kUnauthenticated, ErrorReason::kNotSent);
}

TEST_F(RpcClientTest, ServerCrashDuringACallIsAmbiguous) {
  StartServer();
  const CallRecord& call = StartCall(client_, {.handler_delay = 5s});
  world_.RunFor(1s);
  server_process_->Kill();
  ExpectError(AwaitCall(call), StatusCode::kUnavailable, ErrorReason::kNone);
  EXPECT_LT(call.latency, 2s);
}

TEST_F(RpcClientTest, CallThatExpiresInTheSendQueueIsNeverSent) {
  StartServer();
  ASSERT_OK(Call(client_, {.label = 1}));
  server_process_->Pause();
  const CallRecord& large_call =
      StartCall(client_, {.label = 2, .payload = Buffer::AllocateZeroed(4 * kMiB)});
  ExpectError(Call(client_, {.label = 3, .timeout = 100ms}), StatusCode::kDeadlineExceeded,
              ErrorReason::kNotSent);
  server_process_->Resume();
  EXPECT_OK(AwaitCall(large_call));
  EXPECT_OK(Call(client_, {.label = 4}));
  EXPECT_THAT(started_labels_, ElementsAre(1, 2, 4));
}

TEST_F(RpcClientTest, BoundsPendingCallsAndUnsentBytes) {
  StartServer();
  server_process_->Pause();
  for (int index = 0; index < 8192; ++index) StartCall(client_, {.lane = 0});
  const Buffer payload = Buffer::AllocateZeroed(4 * kMiB);
  for (int index = 0; index < 64; ++index) StartCall(client_, {.lane = 1, .payload = payload});
  for (const uint32_t lane : {0, 1}) {
    const CallRecord& call = StartCall(client_, {.lane = lane});
    ExpectError(AwaitCall(call), StatusCode::kUnavailable, ErrorReason::kOverloaded);
    EXPECT_EQ(call.latency, 0s);
  }
}

TEST_F(RpcClientTest, TimeoutOfOneCallDoesNotFailAnotherOnTheSameConnection) {
  StartServer();
  const CallRecord& slow_call = StartCall(client_, {.handler_delay = 8s});
  const CallRecord& expiring_call = StartCall(client_, {.handler_delay = 4s, .timeout = 2s});
  ExpectError(AwaitCall(expiring_call), StatusCode::kDeadlineExceeded, ErrorReason::kNone);
  EXPECT_EQ(expiring_call.latency, 2s);
  EXPECT_OK(AwaitCall(slow_call));
}

TEST_F(RpcClientTest, DiscardsAReplyWhoseCallExpiresDuringItsPayload) {
  StartServer();
  world_.GetHost("server").GetInterface().egress.bytes_per_second = 2 * kMiB;
  const Buffer payload = Buffer::AllocateZeroed(kMiB);
  ExpectError(Call(client_, {.timeout = 200ms, .payload = payload}), StatusCode::kDeadlineExceeded,
              ErrorReason::kNone);
  EXPECT_EQ(Call(client_, {.label = 5}).value().header.offset(), 5);
}

TEST_F(RpcClientTest, ReplacesTheConnectionToASilentlyDeadServer) {
  StartServer();
  ASSERT_OK(Call(client_, {}));
  world_.GetHost("server").CutPower();
  ExpectError(Call(client_, {.timeout = 1s}), StatusCode::kDeadlineExceeded, ErrorReason::kNone);
  // A call on the old connection would be sent, and so be ambiguous.
  ExpectError(Call(client_, {.timeout = 1s}), StatusCode::kDeadlineExceeded, ErrorReason::kNotSent);
  StartServer();
  world_.RunFor(10ms);
  EXPECT_OK(Call(client_, {}));
}

TEST_F(RpcClientTest, EvictsOnlyIdleConnections) {
  StartServer();
  RpcClient& client = CreateClient(keys_.GetServerKey(), /*max_connection_count=*/2);
  const CallRecord& slow_call = StartCall(client, {.handler_delay = 5s, .lane = 0});
  for (uint32_t lane = 1; lane < 5; ++lane) EXPECT_OK(Call(client, {.lane = lane}));
  StartCall(client, {.handler_delay = 5s, .lane = 5});
  ExpectError(Call(client, {.lane = 6}), StatusCode::kUnavailable, ErrorReason::kNotSent);
  EXPECT_OK(AwaitCall(slow_call));
}

TEST_F(RpcClientTest, CallsAfterAndAcrossTheIdleTimeoutSucceed) {
  StartServer();
  EXPECT_OK(Call(client_, {.handler_delay = 10min, .timeout = 11min}));
  world_.RunFor(10min);
  EXPECT_OK(Call(client_, {}));
}

TEST_F(RpcClientTest, ClientWritesNothingToStandardOutputAboutACorruptReply) {
  StartServer({.use_encryption = false});
  world_.GetNetwork().GetConditions().stream_corruption_probability = 0.2;
  testing::internal::CaptureStdout();

  for (uint64_t label = 0; label < 200; ++label) Call(client_, {.label = label}).IgnoreError();

  EXPECT_THAT(testing::internal::GetCapturedStdout(), testing::Not(testing::HasSubstr("address=")));
}

TEST_F(RpcClientTest, CorruptionAndResetsNeverMisrouteRepeatOrMisreportACall) {
  StartServer({.use_encryption = false, .max_requests_in_flight = 16, .max_connection_count = 3});
  NetworkConditions& conditions = world_.GetNetwork().GetConditions();
  conditions.stream_corruption_probability = 0.002;
  conditions.stream_reset_probability = 0.002;
  conditions.delay_probability = 0.002;
  Runtime& runtime = client_process_.GetRuntime();
  for (uint64_t label = 0; label < 5000; ++label) {
    StartCall(client_, {.label = label,
                        .handler_delay = runtime.GetRandomBelow(30) * 1ms,
                        .timeout = runtime.GetRandomBelow(2000) * 1ms,
                        .lane = static_cast<uint32_t>(runtime.GetRandomBelow(4))});
    world_.RunFor(runtime.AddJitter(5ms));
  }
  world_.RunFor(1min);

  std::map<ErrorReason, int> failure_counts;
  for (uint64_t label = 0; label < records_.size(); ++label) {
    const Result& result = records_[label].result;
    const ErrorReason reason = GetReason(result.status());
    const auto execution_count = std::ranges::count(started_labels_, label);
    EXPECT_LE(records_[label].latency.value(), 2s);
    if (result.ok()) {
      EXPECT_EQ(result->header.offset(), label);
      EXPECT_EQ(execution_count, 1);
    } else {
      ++failure_counts[reason];
      EXPECT_TRUE(IsRetryable(result.status())) << result.status();
      EXPECT_LE(execution_count, reason == ErrorReason::kNone ? 1 : 0) << result.status();
    }
  }
  EXPECT_GT(started_labels_.size(), 1000);
  EXPECT_GT(failure_counts[ErrorReason::kNone], 0);
  EXPECT_GT(failure_counts[ErrorReason::kNotSent], 0);
}

}  // namespace
}  // namespace rackfs
