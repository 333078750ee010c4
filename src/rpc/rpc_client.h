#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>

#include "common/status.h"
#include "rpc/method.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace rackfs {

struct RpcClientOptions {
  PresharedKey key;
  bool require_encryption = true;
  // Idle connections are closed, least recently used first, to stay within this bound.
  size_t max_connection_count = 1024;
  StreamWrapper wrap_stream = std::identity();
  // If not zero, idle connections are also closed above the descriptor limit divided by this.
  uint64_t descriptor_limit_divisor = 0;
};

// The usual CallOptions::silence_timeout. It allows for ten probes.
inline constexpr Duration kDefaultSilenceTimeout = 500ms;

struct CallOptions {
  // Required. The server receives the remaining time, counts it from the end of the payload, and
  // drops the request once it has expired.
  TimePoint deadline;
  // Calls to one address with equal `lane` share a connection. Their handlers start in the order in
  // which the calls started, among the kClient calls of one team and among the kServer calls, until
  // a transport error replaces the connection. Separate lanes keep bulk data from delaying others.
  uint32_t lane = 0;
  Buffer payload;
  // For a server that forwards a client's request: the team to which admission control charges it.
  uint32_t team_id = 0;
  // If not zero, the call fails with Unavailable once the server has sent nothing and has answered
  // no probe for this long, plus two round trips.
  Duration silence_timeout{};
  // The time for which the call outlives `deadline` while its connection keeps delivering reply
  // payloads. Requires `silence_timeout`.
  Duration max_extension{};
  // If set, `deadline` is postponed for as long as the link keeps delivering the request or the
  // ones ahead of it, and this is called at each step. Requires `silence_timeout`.
  std::function<void()> on_request_progress;
  // Set by RpcClient::Call() for kServer methods.
  bool is_assured = false;
};

// Multiplexes calls over a bounded pool of authenticated connections.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class RpcClient {
 public:
  RpcClient(Runtime& runtime, RpcClientOptions options);
  ~RpcClient();

  // Sends `request` once and returns the reply, the handler's error with its details, or a
  // transport error: DeadlineExceeded, Unavailable or Unauthenticated. A transport error has
  // ErrorReason::kNotSent if the server cannot have executed the request. A full send queue refuses
  // with ErrorReason::kOverloaded, as the server's admission control does.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Message<Response>>> Call(Method<Request, Response> method, Address address,
                                               std::type_identity_t<Request> request,
                                               CallOptions options) {
    Message<Response> reply;
    options.is_assured = method.access == MethodAccess::kServer;
    CO_ASSIGN_OR_RETURN(reply.payload,
                        co_await CallUntyped(method.id, method.name, std::move(address), request,
                                             reply.header, std::move(options)));
    co_return reply;
  }

  // Returns true if reply payloads keep the connection busy, so that its calls wait for the
  // network.
  bool IsReceivingPayloads(const Address& address, uint32_t lane) const;

  // Returns the latest estimate of the transport, or nullopt without a connection to `address`.
  std::optional<Duration> GetRoundTripTime(const Address& address) const;

 private:
  class ConnectionPool;

  // `request` and `response` must outlive the call. Returns the payload of the reply.
  Task<absl::StatusOr<Buffer>> CallUntyped(uint16_t method_id, const char* method_name,
                                           Address address,
                                           const google::protobuf::MessageLite& request,
                                           google::protobuf::MessageLite& response,
                                           CallOptions options);

  Runtime& runtime_;
  std::unique_ptr<ConnectionPool> pool_;
};

}  // namespace rackfs
