#pragma once

#include <absl/status/status.h>

#include "master/command_log.h"
#include "proto/outdated_clients.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace rackfs {

// Finds the connected clients that feature level 4 refuses. A client that only reads may be
// connected to a follower alone, so every master reports its connections to the leader.
//
// Thread ownership: belongs to `runtime`.
// Lifetime: it and the constructor's arguments must outlive Runtime::Shutdown().
class OutdatedClientFinder {
 public:
  OutdatedClientFinder(Runtime& runtime, RpcServer& rpc_server, RpcClient& master_client,
                       const CommandLog& log);

  // Returns FailedPrecondition with the host and team of each such client.
  Task<absl::Status> CheckNoneIsConnected();

 private:
  Task<absl::StatusOr<Message<proto::OutdatedClients>>> HandleRequest(
      RequestContext context, Message<google::protobuf::Empty> request);

  Runtime& runtime_;
  RpcServer& rpc_server_;
  RpcClient& master_client_;
  const CommandLog& log_;
};

}  // namespace rackfs
