#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include <absl/status/statusor.h>
#include <prometheus/counter.h>

#include "chunkserver/bandwidth_estimator.h"
#include "chunkserver/client_traffic_limiter.h"
#include "chunkserver/heartbeat_exchange.h"
#include "chunkserver/repair/read_ahead_cache.h"
#include "chunkserver/served_disk.h"
#include "chunkserver/service/link_load_monitor.h"
#include "chunkserver/service/peer_monitor.h"
#include "chunkserver/service/receive_window_sharer.h"
#include "chunkserver/service/write_credits.h"
#include "protocol/source_monitor.h"
#include "rpc/credentials.h"
#include "rpc/rpc_client.h"

namespace rackfs {

// Differs from the lanes that carry data.
inline constexpr uint32_t kLoadProbeLane = 103;

// Counts the payload bytes of one kind of traffic, for the heartbeat and as a metric.
class TrafficCounter {
 public:
  explicit TrafficCounter(const std::string& kind);

  void AddBytes(uint64_t bytes);
  uint64_t GetBytes() const { return bytes_; }

 private:
  prometheus::Counter& metric_;
  uint64_t bytes_ = 0;
};

// The state that the request handlers of a chunkserver share.
//
// Thread ownership: belongs to `runtime`, except `options` and `exchange`.
// Lifetime: must outlive Runtime::Shutdown().
struct ServerContext {
  ServerContext(Runtime& main_runtime, ClusterKeys cluster_keys, ChunkserverOptions server_options);

  // Returns Unavailable if the server has no such disk, which says nothing about its replicas.
  absl::StatusOr<ServedDisk*> FindDisk(DiskId disk_id) const;

  // Subjects a stream to `client_traffic_limiter` and `receive_window_sharer`.
  StreamWrapper GetStreamWrapper();

  Runtime& runtime;
  const ClusterKeys keys;
  const ChunkserverOptions options;
  const ResourceLimits limits;
  // Also changes when a disk is loaded again under its id.
  uint64_t boot_id;
  HeartbeatExchange exchange;
  StampFence fence;
  FindingQueue findings;
  // This server's share of the host's background cap.
  RateLimiter ingress_cap;
  RateLimiter egress_cap;
  BandwidthEstimator bandwidth_estimator{options.bandwidth, runtime.GetTime()};
  LinkLoadMonitor link_load_monitor{runtime.GetTime()};
  // As in ProbeLinkResponse.
  Duration uplink_cost{};
  ReadAheadCache read_ahead_cache{runtime, {.bytes_per_disk = limits.read_ahead_bytes}};
  Semaphore stripe_buffers{runtime, limits.stripe_bytes};
  // Separate, because background transfers hold their buffers while they are paced.
  Semaphore degraded_read_buffers{runtime, limits.degraded_read_bytes};
  // One element for each repair job that is fetching.
  std::multiset<DiskId> repair_destination_ids;
  ClientTrafficLimiter client_traffic_limiter;
  ReceiveWindowSharer receive_window_sharer{runtime, {options.bandwidth.host_bandwidth}};
  WriteCredits write_credits;
  TrafficCounter client_reads{"client_read"};
  TrafficCounter client_writes{"client_write"};
  TrafficCounter repair_writes{"repair"};
  TrafficCounter scrub_reads{"scrub"};
  RpcClient rpc_client;
  PeerMonitor peer_monitor{runtime, rpc_client};
  SourceMonitor source_monitor{runtime, rpc_client, kLoadProbeLane,
                               [this](DiskId disk_id) { peer_monitor.RecordSlowDisk(disk_id); }};
  std::vector<std::unique_ptr<ServedDisk>> disks;
  // Requests and repair jobs that started before the replacement may still use these.
  std::vector<std::unique_ptr<ServedDisk>> replaced_disks;
};

}  // namespace rackfs
