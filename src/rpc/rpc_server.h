#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "common/constants.h"
#include "common/status.h"
#include "rpc/admission_controller.h"
#include "rpc/credentials.h"
#include "rpc/invocation.h"
#include "rpc/method.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace rackfs {

struct RpcServerOptions {
  Address address;
  bool use_encryption = true;
  // Bounds the request and reply bytes of kClient methods that are in memory.
  uint64_t max_bytes_in_flight = 128 * kMiB;
  // Bounds the concurrent handlers of kClient methods. One team can use 7/8 of each bound.
  uint64_t max_requests_in_flight = 4096;
  // A request that cannot be admitted within this time is refused with ErrorReason::kOverloaded.
  Duration max_queue_delay = 20ms;
  size_t max_connection_count = 8192;
  // Returns how many of those connections the process currently needs for other purposes.
  std::function<size_t()> count_reserved_connections = [] { return 0; };
  StreamWrapper wrap_stream = std::identity();
};

// Authenticates connections, admits requests fairly between teams and runs their handlers.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class RpcServer {
 public:
  template <typename Request, typename Response>
  using Handler =
      std::function<Task<absl::StatusOr<Message<Response>>>(RequestContext, Message<Request>)>;

  // Returns the reply bytes for which admission control reserves memory.
  template <typename Request>
  using ReplySizeEstimator = std::function<uint64_t(const Request&)>;

  // Returns the pool that admits a request, or nullopt for the one that RpcServerOptions describes.
  // Requests of different pools can overtake each other.
  template <typename Request>
  using PoolSelector = std::function<std::optional<AdmissionPool>(const Request&)>;

  RpcServer(Runtime& runtime, ClusterKeys keys, RpcServerOptions options);
  ~RpcServer();

  // Each request runs `handler` in its own coroutine. The server keeps `handler` alive.
  template <typename Request, typename Response>
  void RegisterHandler(Method<Request, Response> method,
                       std::type_identity_t<Handler<Request, Response>> handler,
                       std::type_identity_t<ReplySizeEstimator<Request>> estimate_reply_bytes = {},
                       std::type_identity_t<PoolSelector<Request>> select_pool = {}) {
    AddMethod(method.id, std::make_unique<TypedMethodHandler<Request, Response>>(
                             method, std::move(handler), std::move(estimate_reply_bytes),
                             std::move(select_pool)));
  }

  // Runs the handler of a registered method without payloads, on behalf of a request that this
  // server has admitted. Takes and returns serialized headers. The caller checks the MethodAccess.
  Task<absl::StatusOr<std::string>> InvokeHandler(uint16_t method_id, RequestContext context,
                                                  std::string request);

  // The requests that wait for memory of `pool`.
  uint64_t GetWaitingCount(uint16_t method_id, const AdmissionPool& pool) {
    return admission_.GetController(method_id, pool).GetWaitingCount();
  }

  // Starts listening. Returns an error if the address cannot be bound.
  absl::Status Start();

 private:
  class ConnectionSet;

  void AddMethod(uint16_t method_id, std::unique_ptr<MethodHandler> handler);

  MethodTable methods_;
  AdmissionPools admission_;
  std::unique_ptr<ConnectionSet> connections_;
};

}  // namespace rackfs
