#pragma once

#include "master/command_log.h"
#include "protocol/relay_method.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace rackfs {

// On a follower, passes the requests of clients that cannot reach the leader on to it. On the
// leader, runs them with the rights of the client.
//
// Thread ownership: belongs to the runtime of `rpc_server`.
// Lifetime: it and the constructor's arguments must outlive Runtime::Shutdown().
class RequestRelay {
 public:
  RequestRelay(RpcServer& rpc_server, RpcClient& master_client, CommandLog& log);

 private:
  using Reply = absl::StatusOr<Message<proto::RelayResponse>>;

  Task<Reply> HandleRequest(RequestContext context, Message<proto::RelayRequest> request);
  Task<Reply> SendToLeader(RequestContext context, proto::RelayRequest request);

  RpcServer& rpc_server_;
  RpcClient& master_client_;
  CommandLog& log_;
};

}  // namespace rackfs
