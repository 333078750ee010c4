#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <tuple>

#include "client/masters/master_client.h"
#include "protocol/block_checksums.h"
#include "protocol/cache_methods.h"
#include "protocol/source_monitor.h"
#include "rackfs/types.h"

namespace rackfs {

// Reads popular files from the chunkservers that cache them. A file is popular while most of the
// reads that its replicas have redirected, and of those that follow, hit the caches. After a
// failure other than an overload, the caller reads the replicas instead. See
// journal/popular-files.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class CacheReader {
 public:
  struct Read {
    FileId file_id = 0;
    std::shared_ptr<const proto::LocatedExtent> extent;
    FileRange chunk_range;
    TimePoint deadline;
  };

  CacheReader(Runtime& runtime, RpcClient& rpc, MasterClient& masters,
              SourceMonitor& source_monitor)
      : runtime_(runtime), rpc_(rpc), masters_(masters), source_monitor_(source_monitor) {}

  // False for a while after the masters have named no cache servers, or those have all failed.
  bool AcceptsRedirects() const { return runtime_.GetTime() >= disabled_until_; }

  bool IsPopular(FileId file_id) const;
  // True if this client has recently read `chunk_id` from cache servers.
  bool HasRoute(ChunkId chunk_id) const;

  // Returns a nonempty verified prefix of the range.
  Task<absl::StatusOr<VerifiedRange>> ReadPrefix(Read read);

 private:
  // The cache servers and the token for one extent.
  struct Route {
    explicit Route(Runtime& runtime) : lookup_mutex(runtime, 1) {}

    Semaphore lookup_mutex;
    std::optional<absl::StatusOr<proto::LocateCacheServersResponse>> response;
    TimePoint expiry;
  };

  struct Popularity {
    // Rises with each cache hit and falls with each miss.
    int hit_balance = 0;
    TimePoint expiry;
  };

  void RecordReply(FileId file_id, bool is_cache_hit);
  // The result has a response. `read` must outlive the task.
  Task<std::shared_ptr<const Route>> ResolveRoute(const Read& read);
  // `read` must outlive the task.
  Task<absl::StatusOr<VerifiedRange>> ReadFromServer(const Read& read, Address address,
                                                     proto::ReadCacheRequest request);
  void RemoveExpiredEntries();

  Runtime& runtime_;
  RpcClient& rpc_;
  MasterClient& masters_;
  SourceMonitor& source_monitor_;
  TimePoint disabled_until_ = TimePoint::min();
  TimePoint next_expiry_check_time_ = TimePoint::min();
  std::map<FileId, Popularity> popular_files_;
  // The values are expiries.
  std::map<Address, TimePoint> avoided_servers_;
  // By the chunk id, chunk offset and length of the extent.
  std::map<std::tuple<ChunkId, uint64_t, uint64_t>, std::shared_ptr<Route>> routes_;
};

}  // namespace rackfs
