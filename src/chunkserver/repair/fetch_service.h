#pragma once

#include <map>

#include "chunkserver/server_context.h"
#include "rpc/rpc_server.h"

namespace rackfs {

// Serves FetchReplica within the background caps of the disk and the host.
//
// Thread ownership: belongs to the server's runtime. Lifetime: must outlive Runtime::Shutdown().
class FetchService {
 public:
  FetchService(ServerContext& server, RpcServer& rpc_server);

 private:
  Task<absl::StatusOr<Message<proto::ReadChunkResponse>>> FetchReplica(
      RequestContext context, Message<proto::FetchReplicaRequest> request);

  ServerContext& server_;
  // Bounds the bytes of each disk's pending fetches, which must not wait behind its scrub reads.
  std::map<const ServedDisk*, Semaphore> buffer_budgets_;
};

}  // namespace rackfs
