#pragma once

#include "chunkserver/server_context.h"
#include "rpc/rpc_server.h"

namespace rackfs {

// Registers the methods that the leader calls. `server` must outlive `rpc_server`.
void RegisterLeaderHandlers(ServerContext& server, RpcServer& rpc_server);

}  // namespace rackfs
