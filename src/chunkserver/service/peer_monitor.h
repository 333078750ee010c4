#pragma once

#include <absl/container/btree_set.h>

#include "common/identifiers.h"
#include "proto/common.pb.h"
#include "rpc/rpc_client.h"

namespace rackfs {

// Tracks the disks to whose servers this one cannot forward frames. Heartbeats list them, so that
// the leader stops placing chunks on a server that only other chunkservers cannot reach.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class PeerMonitor {
 public:
  PeerMonitor(Runtime& runtime, RpcClient& rpc) : runtime_(runtime), rpc_(rpc) {}

  // Lists the disk of `replica` until its server answers a ping.
  void RecordFailure(const proto::ReplicaLocation& replica);

  const absl::btree_set<DiskId>& GetUnreachableDiskIds() const { return disk_ids_; }

 private:
  Task<> PingUntilReachable(proto::ReplicaLocation replica);

  Runtime& runtime_;
  RpcClient& rpc_;
  absl::btree_set<DiskId> disk_ids_;
};

}  // namespace rackfs
