#pragma once

#include <absl/container/flat_hash_map.h>

#include "rpc/rpc_client.h"

namespace rackfs {

// Sends single attempts of requests that only the leader serves. While the followers keep naming a
// leader that does not answer this client, it asks them to relay the requests.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class RelayClient {
 public:
  RelayClient(Runtime& runtime, RpcClient& rpc) : runtime_(runtime), rpc_(rpc) {}

  // Has the results of RpcClient::Call().
  template <typename Request, typename Response>
  Task<absl::StatusOr<Message<Response>>> Call(Method<Request, Response> method, Address address,
                                               Request request, TimePoint deadline) {
    silence_start_times_.try_emplace(address, runtime_.GetTime());
    absl::StatusOr<Message<Response>> reply = Message<Response>();
    if (runtime_.GetTime() >= relay_end_time_ || address == unreachable_leader_) {
      reply = co_await rpc_.Call(method, address, std::move(request), {deadline});
    } else if (absl::Status status =
                   co_await CallRelay(method.id, address, request, reply->header, deadline);
               !status.ok()) {
      reply = std::move(status);
    }
    RecordResult(address, reply.status());
    co_return reply;
  }

 private:
  // `request` and `response` must outlive the call.
  Task<absl::Status> CallRelay(uint16_t method_id, Address address,
                               const google::protobuf::MessageLite& request,
                               google::protobuf::MessageLite& response, TimePoint deadline);
  void RecordResult(const Address& address, const absl::Status& status);

  Runtime& runtime_;
  RpcClient& rpc_;
  // For each master that has not answered: the start of the first attempt since its last answer.
  absl::flat_hash_map<Address, TimePoint> silence_start_times_;
  // Valid until `relay_end_time_`.
  Address unreachable_leader_;
  TimePoint relay_end_time_ = TimePoint::min();
};

}  // namespace rackfs
