#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>

#include "client/retry.h"
#include "common/identifiers.h"
#include "proto/common.pb.h"
#include "runtime/runtime.h"

namespace rackfs {

using ReplicaLocations = google::protobuf::RepeatedPtrField<proto::ReplicaLocation>;

// What the writes of this client have shown about disks and racks.
//
// Thread ownership: belongs to `runtime`.
class WriteHealth {
 public:
  explicit WriteHealth(Runtime& runtime) : runtime_(runtime) {}

  // Learns the racks of the disks of a new chunk.
  void RecordChain(const ReplicaLocations& replicas);

  void RecordDiskFailure(DiskId disk_id);
  // The failure is on one of `replicas`, so all are avoided, but briefly.
  void RecordChainFailure(const ReplicaLocations& replicas);
  // Also avoids the rest of the rack, until the masters would have noticed that it is down.
  void RecordServerFailure(const proto::ReplicaLocation& replica);

  // Records the reply to a frame that was sent at `send_time`. A disk that is much slower than the
  // rest of its chain several times in a row is avoided.
  void RecordWrite(const ReplicaLocations& replicas, TimePoint send_time,
                   const google::protobuf::RepeatedField<uint32_t>& disk_latencies_us);

  // Returns true if one of `replicas` is avoided because of a failure at or after `time`.
  bool HasFailedSince(const ReplicaLocations& replicas, TimePoint time) const;
  std::vector<DiskId> GetAvoidedDisks() const;

  // Returns true if a frame that was sent after `time` has been acknowledged.
  bool HasCompletedSince(TimePoint time) const { return newest_completed_send_time_ > time; }

  // Returns how long a chain that last made progress at `progress_time` may stall. Unless a frame
  // sent since then has completed, the cause may be common to all chains, and so the result doubles
  // with each abandoned chain that is still transferring data.
  Duration GetStallTimeout(TimePoint progress_time) const;
  void AddAbandonedChains(int count) { abandoned_chain_count_ += count; }

 private:
  struct Avoidance {
    TimePoint start = TimePoint::min();
    TimePoint end = TimePoint::min();
  };
  struct Disk {
    std::string rack;
    Avoidance avoidance;
    int slow_write_count = 0;
    TimePoint slow_write_time = TimePoint::min();
  };

  void ExtendAvoidance(Avoidance& avoidance, Duration duration);
  bool HasDiskFailedSince(const Disk& disk, TimePoint time) const;
  void RecordDiskLatency(DiskId disk_id, bool is_slow, TimePoint send_time);

  Runtime& runtime_;
  absl::btree_map<DiskId, Disk> disks_;
  std::map<std::string, Avoidance> racks_;
  TimePoint last_avoidance_end_ = TimePoint::min();
  LatencyEstimator latency_{50ms};
  TimePoint newest_completed_send_time_ = TimePoint::min();
  int abandoned_chain_count_ = 0;
};

}  // namespace rackfs
