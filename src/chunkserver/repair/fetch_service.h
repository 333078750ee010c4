#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "chunkserver/server_context.h"
#include "rpc/rpc_server.h"

namespace rackfs {

// Serves FetchReplica within the background caps of the disk and the host. Pacing makes fetches
// small, so the service reads ahead: a spinning disk then needs one seek for several fetches.
//
// Thread ownership: belongs to the server's runtime. Lifetime: must outlive Runtime::Shutdown().
class FetchService {
 public:
  FetchService(ServerContext& server, RpcServer& rpc_server);

  // Releases read-ahead data that no fetch has used recently.
  void EvictIdleWindows();

 private:
  // An aligned range of a replica that one disk read covers.
  struct Window {
    DiskId disk_id;
    ChunkId chunk_id;
    uint64_t offset;
    uint64_t length;
    TimePoint last_use_time;
    ConditionVariable loaded;
    // The intact prefix. Unset while the read is running.
    std::optional<absl::StatusOr<BlockRange>> blocks;
  };

  Task<absl::StatusOr<Message<proto::ReadChunkResponse>>> FetchReplica(
      RequestContext context, Message<proto::FetchReplicaRequest> request);

  // Returns empty data if read-ahead cannot supply the start of the range.
  Task<BlockRange> ReadThroughWindow(ServedDisk& disk, proto::FetchReplicaRequest request,
                                     TimePoint deadline);
  std::shared_ptr<Window> FindWindow(const proto::FetchReplicaRequest& request);
  void AddWindow(std::shared_ptr<Window> window);

  ServerContext& server_;
  // Least recently used first.
  std::list<std::shared_ptr<Window>> windows_;
};

}  // namespace rackfs
