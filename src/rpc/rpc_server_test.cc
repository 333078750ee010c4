#include <algorithm>

#include "common/metrics.h"
#include "rpc/frame.h"
#include "rpc/testing.h"

namespace rackfs {
namespace {

using absl::StatusCode;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class RpcServerTest : public RpcTest {
 protected:
  // Connects as team 1 without an RpcClient.
  std::shared_ptr<Stream> OpenStream() {
    Network& network = client_process_.GetRuntime().GetNetwork();
    return client_process_.AdoptComponent(std::make_unique<std::shared_ptr<Stream>>(
        world_
            .RunTask(client_process_,
                     network.Connect(kAddress, keys_.DeriveAccessKey(1, 1), false, kNoDeadline))
            .value()));
  }

  static std::string EncodeRequest(uint64_t call_id, const Buffer& payload = {}) {
    Header header;
    header.set_offset(call_id);
    EXPECT_GT(header.ByteSizeLong(), 0);
    FrameBatch batch;
    batch.AppendFrame({.method_id = kEcho.id, .call_id = call_id, .timeout_ms = 1'000'000}, &header,
                      payload);
    return std::string(Buffer::Concatenate(batch.TakeParts()).GetView());
  }

  void WriteBytes(Stream& stream, std::string_view bytes) {
    ASSERT_OK(world_.RunTask(client_process_, stream.Write({Buffer::CopyFrom(bytes)})));
  }

  absl::StatusOr<FramePrefix> ReadPrefix(Stream& stream) {
    const Buffer buffer = Buffer::Allocate(kFramePrefixBytes);
    RETURN_IF_ERROR(world_.RunTask(client_process_, stream.Read(buffer, buffer.size())).status());
    return ParseFramePrefix(buffer.GetView());
  }
};

TEST_F(RpcServerTest, StartsHandlersInCallOrderAlsoThroughTheQueue) {
  StartServer({.max_requests_in_flight = 4, .max_queue_delay = 5s});
  for (uint64_t label = 0; label < 500; ++label) {
    StartCall(client_, {.label = label,
                        .handler_delay = label * 7 % 5 * 1ms,
                        .payload = Buffer::AllocateZeroed(label % 3 * 20'000)});
  }
  for (const CallRecord& record : records_) ASSERT_OK(AwaitCall(record));
  EXPECT_EQ(started_labels_.size(), 500);
  EXPECT_TRUE(std::ranges::is_sorted(started_labels_));
}

TEST_F(RpcServerTest, OnlyServersMayCallServerMethodsOrChargeAnotherTeam) {
  StartServer({.max_requests_in_flight = 1});
  const prometheus::Counter& admitted_requests = GetCounter(
      "rackfs_rpc_admitted_requests_total", "Client requests that admission control admitted.");
  const prometheus::Counter& transferred_bytes = GetCounter(
      "rackfs_rpc_transferred_bytes_total", "Request and reply bytes of admitted client requests.");
  const double initial_request_count = admitted_requests.Value();
  const double initial_bytes = transferred_bytes.Value();
  ExpectError(Call(client_, {.method = kServerEcho}), StatusCode::kPermissionDenied,
              ErrorReason::kNone);
  EXPECT_TRUE(started_labels_.empty());
  ASSERT_OK(Call(client_, {.team_id = 9}));
  EXPECT_EQ(last_context_.team_id, 1);
  EXPECT_FALSE(last_context_.principal.is_server);
  EXPECT_LT(transferred_bytes.Value() - initial_bytes, kKiB);

  RpcClient& server_client = CreateClient(keys_.GetServerKey());
  EXPECT_OK(Call(server_client, {.method = kServerEcho}));
  ASSERT_OK(Call(server_client, {.payload = Buffer::AllocateZeroed(kMiB), .team_id = 9}));
  EXPECT_EQ(last_context_.team_id, 9);
  EXPECT_EQ(admitted_requests.Value() - initial_request_count, 2);
  EXPECT_GT(transferred_bytes.Value() - initial_bytes, 2 * kMiB);

  // A refusal names the team that admission control has charged.
  StartCall(client_, {.handler_delay = 5s});
  world_.RunFor(1s);
  EXPECT_THAT(Call(client_, {.team_id = 9}).status().ToString(), HasSubstr("team_id=1 "));
  EXPECT_THAT(Call(server_client, {.team_id = 9}).status().ToString(), HasSubstr("team_id=9 "));
}

TEST_F(RpcServerTest, UnknownMethodLeavesTheConnectionUsable) {
  StartServer();
  const CallRecord& slow_call = StartCall(client_, {.handler_delay = 1s});
  ExpectError(Call(client_, {.payload = Buffer::AllocateZeroed(kMiB),
                             .method = {99, "Unknown", MethodAccess::kClient}}),
              StatusCode::kUnimplemented, ErrorReason::kNone);
  EXPECT_OK(Call(client_, {}));
  EXPECT_OK(AwaitCall(slow_call));
}

TEST_F(RpcServerTest, HandlerErrorsKeepTheirDetailsButNeverClaimToBeUnsent) {
  constexpr TestMethod kFail{3, "Fail", MethodAccess::kClient};
  StartServer();
  server_->RegisterHandler(kFail, [](RequestContext, Message<Header> request) -> Task<Result> {
    co_return WithReason(WithDetail(absl::UnavailableError("cause"), ErrorDetail::kDiskId, 42),
                         static_cast<ErrorReason>(request.header.offset()));
  });
  const Result& result =
      Call(client_, {.label = static_cast<int>(ErrorReason::kNotLeader), .method = kFail});
  ExpectError(result, StatusCode::kUnavailable, ErrorReason::kNotLeader);
  EXPECT_EQ(result.status().message(), "cause");
  EXPECT_EQ(GetDetail(result.status(), ErrorDetail::kDiskId), 42);
  ExpectError(Call(client_, {.label = static_cast<int>(ErrorReason::kNotSent), .method = kFail}),
              StatusCode::kUnavailable, ErrorReason::kNone);
}

TEST_F(RpcServerTest, RefusesOverloadQuicklyButNotServerMethods) {
  StartServer({.max_bytes_in_flight = 4 * kMiB, .max_requests_in_flight = 1});
  const Buffer payload = Buffer::AllocateZeroed(3 * kMiB);
  const CallRecord& slow_call =
      StartCall(client_, {.label = 1, .handler_delay = 5s, .payload = payload});
  world_.RunFor(1s);
  for (const Buffer& refused_payload : {payload, Buffer()}) {
    const CallRecord& call = StartCall(client_, {.label = 2, .payload = refused_payload});
    ExpectError(AwaitCall(call), StatusCode::kUnavailable, ErrorReason::kOverloaded);
    EXPECT_GT(GetRetryDelay(call.result.status()), 0s);
    EXPECT_LT(call.latency, 50ms);
  }
  EXPECT_OK(Call(CreateClient(keys_.GetServerKey()), {.label = 3, .method = kServerEcho}));
  EXPECT_OK(AwaitCall(slow_call));
  EXPECT_THAT(started_labels_, ElementsAre(1, 3));
}

TEST_F(RpcServerTest, FloodingTeamDoesNotDelayAnotherOnAForwardingConnection) {
  StartServer({.max_requests_in_flight = 64});
  RpcClient& forwarder = CreateClient(keys_.GetServerKey());
  ASSERT_OK(Call(forwarder, {}));
  for (int index = 0; index < 2000; ++index)
    StartCall(forwarder, {.handler_delay = 1s, .team_id = 1});
  const CallRecord& call = StartCall(forwarder, {.team_id = 2});
  EXPECT_OK(AwaitCall(call));
  EXPECT_LT(call.latency, 5ms);
}

TEST_F(RpcServerTest, DropsARequestThatExpiresInTheQueue) {
  StartServer({.max_requests_in_flight = 1, .max_queue_delay = 5s});
  StartCall(client_, {.label = 1, .handler_delay = 500ms});
  StartCall(client_, {.label = 2, .timeout = 100ms});
  EXPECT_OK(Call(client_, {.label = 3}));
  EXPECT_THAT(started_labels_, ElementsAre(1, 3));
}

TEST_F(RpcServerTest, ClosesTheConnectionAfterACorruptFrame) {
  StartServer();
  for (const size_t offset : {0UL, 20UL, kFramePrefixBytes + 1}) {
    const std::shared_ptr<Stream> stream = OpenStream();
    std::string frame = EncodeRequest(1);
    frame[offset] ^= 4;
    const TimePoint start = world_.GetTime();
    WriteBytes(*stream, frame + EncodeRequest(2));
    EXPECT_TRUE(absl::IsUnavailable(ReadPrefix(*stream).status()));
    EXPECT_LT(world_.GetTime() - start, 100ms);
  }
  EXPECT_TRUE(started_labels_.empty());
}

TEST_F(RpcServerTest, RefusesAHeaderWithTooManyFieldsBeforeParsingIt) {
  StartServer();
  Header header;
  for (int count = 0; count < 300'000; ++count) {
    header.GetReflection()->MutableUnknownFields(&header)->AddLengthDelimited(15);
  }
  const CallOptions options = {.deadline = world_.GetTime() + 10s};

  const Result result =
      world_.RunTask(client_process_, client_.Call(kEcho, kAddress, header, options));

  ExpectError(result, StatusCode::kInvalidArgument, ErrorReason::kNone);
  EXPECT_TRUE(started_labels_.empty());
}

TEST_F(RpcServerTest, TeamWithTruncatedFramesDoesNotHoldAllConnections) {
  StartServer({.max_connection_count = 4});
  for (int count = 0; count < 4; ++count) {
    WriteBytes(*OpenStream(), EncodeRequest(1).substr(0, kFramePrefixBytes));
    world_.RunFor(10ms);
  }

  EXPECT_OK(Call(CreateClient(keys_.DeriveAccessKey(/*team_id=*/2, /*key_id=*/1)), {}));
}

TEST_F(RpcServerTest, ClientKeepsIdleConnectionsOnlyWithinItsShareOfDescriptors) {
  StartServer();
  Runtime& runtime = client_process_.GetRuntime();
  RpcClient& client = client_process_.CreateComponent<RpcClient>(
      runtime,
      RpcClientOptions{.key = keys_.DeriveAccessKey(1, 1),
                       .require_encryption = false,
                       .descriptor_limit_divisor = runtime.GetNetwork().GetDescriptorLimit() / 2});

  for (const uint32_t lane : {0, 1, 2, 3, 0}) ASSERT_OK(Call(client, {.lane = lane}));

  EXPECT_EQ(last_context_.connection_id, 5);
}

TEST_F(RpcServerTest, ParsesAFrameThatArrivesByteByByte) {
  StartServer();
  const std::shared_ptr<Stream> stream = OpenStream();
  for (const char byte : EncodeRequest(7, Buffer::CopyFrom("payload"))) {
    WriteBytes(*stream, {&byte, 1});
    world_.RunFor(10ms);
  }
  EXPECT_EQ(ReadPrefix(*stream).value().payload_bytes, 7);
}

TEST_F(RpcServerTest, ReclaimsMemoryFromPeersThatStallOrDoNotRead) {
  StartServer({.max_bytes_in_flight = 4 * kMiB});
  const Buffer payload = Buffer::AllocateZeroed(3 * kMiB);
  const std::string frame = EncodeRequest(1, payload);
  for (const size_t sent_bytes : {frame.size() / 2, frame.size()}) {
    WriteBytes(*OpenStream(), frame.substr(0, sent_bytes));
    world_.RunFor(25s);
    ExpectError(Call(client_, {.payload = payload}), StatusCode::kUnavailable,
                ErrorReason::kOverloaded);
    world_.RunFor(10s);
    EXPECT_OK(Call(client_, {.payload = payload}));
  }
}

TEST_F(RpcServerTest, AnnouncesTheCloseOfAnIdleConnectionAndExecutesNothingAfterIt) {
  StartServer();
  const std::shared_ptr<Stream> stream = OpenStream();
  EXPECT_EQ(ReadPrefix(*stream).value().kind, FrameKind::kClosing);
  WriteBytes(*stream, EncodeRequest(1));
  EXPECT_TRUE(absl::IsUnavailable(ReadPrefix(*stream).status()));
  EXPECT_TRUE(started_labels_.empty());
}

TEST_F(RpcServerTest, ReservedConnectionsExcludeClientsButNotServers) {
  StartServer({.max_connection_count = 3, .count_reserved_connections = [] { return 2; }});
  StartCall(client_, {.handler_delay = 5s, .lane = 0});
  world_.RunFor(100ms);
  ExpectError(Call(client_, {.lane = 1}), StatusCode::kUnavailable, ErrorReason::kNotSent);
  EXPECT_OK(Call(CreateClient(keys_.GetServerKey()), {}));
}

TEST_F(RpcServerTest, ConnectionLimitEvictsIdleConnectionsAndThenRefusesUnambiguously) {
  StartServer({.max_connection_count = 2});
  const CallRecord& slow_call = StartCall(client_, {.handler_delay = 5s, .lane = 0});
  for (uint32_t lane = 1; lane < 5; ++lane) EXPECT_OK(Call(client_, {.lane = lane}));
  StartCall(client_, {.handler_delay = 5s, .lane = 5});
  world_.RunFor(100ms);
  ExpectError(Call(client_, {.label = 6, .lane = 6}), StatusCode::kUnavailable,
              ErrorReason::kNotSent);
  EXPECT_OK(AwaitCall(slow_call));
  EXPECT_THAT(started_labels_, ::testing::Not(::testing::Contains(6)));
}

}  // namespace
}  // namespace rackfs
