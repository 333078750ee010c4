#pragma once

#include <deque>
#include <optional>
#include <vector>

#include <gmock/gmock.h>

#include "common/testing.h"
#include "proto/common.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {

// A simulated client and server. The methods of the server record `offset` as a label, sleep for
// `length` milliseconds and echo the request.
class RpcTest : public ::testing::Test {
 protected:
  using Header = proto::ByteRange;
  using Result = absl::StatusOr<Message<Header>>;
  using TestMethod = Method<Header, Header>;

  static constexpr TestMethod kEcho{1, "Echo", MethodAccess::kClient};
  static constexpr TestMethod kServerEcho{2, "ServerEcho", MethodAccess::kServer};
  static constexpr const char* kAddress = "server:7000";

  struct CallParameters {
    uint64_t label = 0;
    Duration handler_delay{};
    Duration timeout = 10s;
    uint32_t lane = 0;
    Buffer payload;
    TeamId team_id = 0;
    TestMethod method = kEcho;
    Duration silence_timeout{};
  };

  struct CallRecord {
    // Unknown while the call is pending.
    Result result;
    std::optional<Duration> latency;
  };

  void StartServer(RpcServerOptions options = {}) {
    options.address = kAddress;
    server_process_ = &world_.StartProcess("server");
    server_ = &server_process_->CreateComponent<RpcServer>(server_process_->GetRuntime(), keys_,
                                                           std::move(options));
    for (const TestMethod& method : {kEcho, kServerEcho}) {
      server_->RegisterHandler(method, std::bind_front(&RpcTest::HandleEcho, this));
    }
    ASSERT_OK(server_->Start());
  }

  RpcClient& CreateClient(PresharedKey key, size_t max_connection_count = 1024) {
    return client_process_.CreateComponent<RpcClient>(
        client_process_.GetRuntime(),
        RpcClientOptions{std::move(key), /*require_encryption=*/false, max_connection_count});
  }

  const CallRecord& StartCall(RpcClient& client, CallParameters parameters) {
    CallRecord& record = records_.emplace_back();
    client_process_.GetRuntime().Spawn(RunCall(client, std::move(parameters), record));
    return record;
  }

  const Result& AwaitCall(const CallRecord& record) {
    EXPECT_TRUE(world_.RunUntil([&] { return record.latency.has_value(); }, 1h));
    return record.result;
  }

  const Result& Call(RpcClient& client, CallParameters parameters) {
    return AwaitCall(StartCall(client, std::move(parameters)));
  }

  static void ExpectError(const Result& result, absl::StatusCode code, ErrorReason reason) {
    EXPECT_EQ(result.status().code(), code) << result.status();
    EXPECT_EQ(GetReason(result.status()), reason) << result.status();
  }

  const ClusterKeys keys_ = ClusterKeys::Create({std::string(32, 'k')}).value();
  std::vector<uint64_t> started_labels_;
  RequestContext last_context_;
  std::deque<CallRecord> records_;
  SimulatedWorld world_;
  SimulatedProcess& client_process_ = world_.StartProcess("client");
  RpcClient& client_ = CreateClient(keys_.DeriveAccessKey(/*team_id=*/1, /*key_id=*/1));
  SimulatedProcess* server_process_ = nullptr;
  RpcServer* server_ = nullptr;

 private:
  Task<Result> HandleEcho(RequestContext context, Message<Header> request) {
    started_labels_.push_back(request.header.offset());
    last_context_ = context;
    co_await server_process_->GetRuntime().Sleep(
        std::chrono::milliseconds(request.header.length()));
    co_return request;
  }

  Task<> RunCall(RpcClient& client, CallParameters parameters, CallRecord& record) {
    Header header;
    header.set_offset(parameters.label);
    header.set_length(ToMilliseconds(parameters.handler_delay));
    const TimePoint start = world_.GetTime();
    record.result =
        co_await client.Call(parameters.method, kAddress, header,
                             {start + parameters.timeout, parameters.lane, parameters.payload,
                              parameters.team_id, parameters.silence_timeout});
    record.latency = world_.GetTime() - start;
  }
};

}  // namespace rackfs
