#pragma once

#include <cstdint>
#include <optional>

#include "chunkserver/cache/block_cache.h"
#include "chunkserver/cache/demand_tracker.h"
#include "chunkserver/server_context.h"
#include "protocol/cache_methods.h"
#include "rpc/rpc_server.h"

namespace rackfs {

// Serves the blocks that several clients read at about the same time from memory. Beyond a quarter
// of its link, a server with a replica redirects their readers to the cache servers that the
// masters name, each of which fetches some segments. The masters do not know of those copies, so
// they never count as redundancy. Checks, scrubbing and repair do not use it. See
// journal/popular-files.md.
//
// Thread ownership: belongs to the server's runtime. Lifetime: must outlive Runtime::Shutdown().
class CacheService {
 public:
  CacheService(ServerContext& server, RpcServer& rpc_server);

  // Returns the result of `read.load_range`, or the cached bytes, or a redirect error. `context`
  // must outlive the task.
  Task<absl::StatusOr<BlockRange>> ReadReplicaRange(BlockCache::Read read,
                                                    const RequestContext& context,
                                                    bool accepts_redirect);

  // True if cache servers take over the reads of the chunk.
  bool IsRedirectingChunk(ChunkId chunk_id) const;

  // Call after each update of the server's bandwidth estimate.
  void UpdateLimits(bool is_repair_active);

 private:
  bool ShouldRedirect(DemandTracker::Popularity popularity) const;
  // Returns nullopt for a request that is to be redirected, and so must not queue.
  std::optional<AdmissionPool> SelectPool(const proto::ReadCacheRequest& request);
  Task<absl::StatusOr<Message<proto::ReadChunkResponse>>> ReadCache(
      RequestContext context, Message<proto::ReadCacheRequest> request);
  Task<absl::StatusOr<BlockCache::Result>> ReadThroughCache(BlockCache::Read read);

  ServerContext& server_;
  BlockCache cache_;
  DemandTracker demand_;
  // The bytes of popular blocks that were requested from this server's replicas, redirected or not.
  DecayingSum popular_bytes_;
  // The requests of ReadCache that were not redirected.
  DecayingSum admitted_bytes_;
  TimePoint redirect_time_ = TimePoint::min();
  bool is_repair_active_ = false;
  // Paces ReadCache, so that it takes only what other traffic leaves.
  double cache_rate_;
  RateLimiter pacer_;
  // Paces the popular bytes that cache servers fetch from here.
  RateLimiter fetch_pacer_;
  bool redirects_first_copies_ = false;
  // The replies that wait for their load or for `pacer_`.
  uint64_t pending_bytes_ = 0;
  // The bytes that ReadCache has sent, and those of other client traffic at `sample_time_`.
  uint64_t cache_served_bytes_ = 0;
  uint64_t sampled_other_bytes_ = 0;
  TimePoint sample_time_;
};

}  // namespace rackfs
