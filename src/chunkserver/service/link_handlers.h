#pragma once

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace rackfs {

// Serves the measurements of proto/link_check.proto. The arguments must outlive the handlers.
void RegisterLinkHandlers(Runtime& runtime, RpcClient& rpc_client, RpcServer& rpc_server);

}  // namespace rackfs
