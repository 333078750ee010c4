#pragma once

#include "master/service/chunk_locator.h"
#include "protocol/cache_methods.h"
#include "rpc/rpc_server.h"

namespace rackfs {

// Names the chunkservers that cache the segments of a popular file. The choice is a function of the
// file id and the live servers, so the masters store nothing about it. Works on every master.
//
// Thread ownership: belongs to the runtime of `rpc_server`.
// Lifetime: it and the constructor's arguments must outlive Runtime::Shutdown().
class CacheLocator {
 public:
  CacheLocator(RpcServer& rpc_server, const ClusterKeys& keys, const CommandLog& log,
               const ChunkLocator& chunk_locator);

 private:
  Task<absl::StatusOr<Message<proto::LocateCacheServersResponse>>> LocateCacheServers(
      RequestContext context, Message<proto::LocateCacheServersRequest> request);
  void AddServers(FileId file_id, proto::LocateCacheServersResponse& response) const;

  const ClusterKeys& keys_;
  const CommandLog& log_;
  const ChunkLocator& chunk_locator_;
};

}  // namespace rackfs
