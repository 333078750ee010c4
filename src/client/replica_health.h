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

// What the reads of this client have shown about disks.
//
// Thread ownership: belongs to `runtime`.
class ReadHealth {
 public:
  // `local_rack` may be empty.
  ReadHealth(Runtime& runtime, std::string local_rack)
      : runtime_(runtime), local_rack_(std::move(local_rack)) {}

  // Returns the indexes of `replicas`, the nearest and least loaded first. `preferred_disk_id`
  // comes first unless it is suspect or has failed.
  std::vector<size_t> RankReplicas(const ReplicaLocations& replicas, DiskId preferred_disk_id);

  // Returns the indexes of the best of `replicas` and of the others that are not slow, if reads of
  // `length` bytes take so long that probing them first costs little. Otherwise returns none.
  std::vector<size_t> ListProbeCandidates(const ReplicaLocations& replicas, uint64_t length);

  // The delay to charge a large read of `replica` for leaving the rack of this client. It is zero
  // unless such reads are slower than local ones.
  Duration GetUplinkPenalty(const proto::ReplicaLocation& replica) const;

  // Each RecordStart() is followed by one of the other two calls.
  void RecordStart(DiskId disk_id);
  void RecordSuccess(const proto::ReplicaLocation& replica, uint64_t length, Duration latency,
                     uint32_t queue_length);
  void RecordFailure(DiskId disk_id, const absl::Status& error);

  uint32_t GetPendingCount(DiskId disk_id) { return disks_[disk_id].pending_count; }

  // The time after which a read of `length` bytes is unusually slow.
  Duration GetHedgeDelay(uint64_t length);

 private:
  struct Disk {
    uint32_t pending_count = 0;
    // The last reply, or the start of the oldest pending read if that is later.
    TimePoint progress_time = TimePoint::min();
    TimePoint sample_time = TimePoint::min();
    uint32_t queue_length = 0;
    // The latency relative to the mean of all disks.
    double relative_latency = 1;
    TimePoint avoided_until = TimePoint::min();
  };

  bool IsSuspect(const proto::ReplicaLocation& replica);
  double EstimateRelativeLatency(const Disk& disk) const;
  double EstimateCost(const proto::ReplicaLocation& replica, DiskId preferred_disk_id);
  LatencyEstimator& GetEstimator(uint64_t length);

  Runtime& runtime_;
  std::string local_rack_;
  absl::btree_map<DiskId, Disk> disks_;
  LatencyEstimator small_read_latency_{100ms};
  LatencyEstimator large_read_latency_{200ms};
  // Of large reads.
  LatencyEstimator local_latency_{0ms};
  LatencyEstimator remote_latency_{0ms};
};

}  // namespace rackfs
