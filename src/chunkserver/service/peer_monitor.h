#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/identifiers.h"
#include "proto/common.pb.h"
#include "proto/heartbeat.pb.h"
#include "rpc/rpc_client.h"

namespace rackfs {

// Tracks the disks to whose servers this one cannot forward frames, or with which transfers are
// late. Heartbeats list them, so that the leader avoids a server that only its peers find faulty.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class PeerMonitor {
 public:
  PeerMonitor(Runtime& runtime, RpcClient& rpc) : runtime_(runtime), rpc_(rpc) {}

  // Lists the disk of `replica` until its server answers a ping.
  void RecordFailure(const proto::ReplicaLocation& replica);

  // Lists the disk for a few seconds. The leader then checks its link and that of this server, so a
  // wrong report is harmless.
  void RecordSlowDisk(DiskId disk_id);

  const absl::btree_set<DiskId>& GetUnreachableDiskIds() const { return disk_ids_; }
  void FillReport(proto::Heartbeat& heartbeat);

 private:
  Task<> PingUntilReachable(proto::ReplicaLocation replica);

  Runtime& runtime_;
  RpcClient& rpc_;
  absl::btree_set<DiskId> disk_ids_;
  absl::btree_map<DiskId, TimePoint> slow_disk_expiries_;
};

}  // namespace rackfs
