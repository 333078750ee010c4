#pragma once

#include "chunkserver/server_context.h"
#include "rpc/rpc_server.h"

namespace rackfs {

class AdmissionService;

// Registers the handlers that pass a client's frames and credit requests down a replica chain.
void RegisterWriteHandlers(ServerContext& server, AdmissionService& admission_service,
                           RpcServer& rpc_server);

}  // namespace rackfs
