#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>

#include "client/retry.h"
#include "client/transfer_width.h"
#include "common/identifiers.h"
#include "proto/common.pb.h"
#include "protocol/source_monitor.h"
#include "runtime/runtime.h"

namespace rackfs {

using ReplicaLocations = google::protobuf::RepeatedPtrField<proto::ReplicaLocation>;

// What the reads of this client have shown about disks.
//
// Thread ownership: belongs to `runtime`.
class ReadHealth {
 public:
  // `local_rack` may be empty. `source_monitor` must outlive this object.
  ReadHealth(Runtime& runtime, const SourceMonitor& source_monitor, std::string local_rack)
      : runtime_(runtime), source_monitor_(source_monitor), local_rack_(std::move(local_rack)) {}

  // Returns the indexes of `replicas`, the nearest and least loaded first. `preferred_disk_id`
  // comes first unless it is suspect or has failed.
  std::vector<size_t> RankReplicas(const ReplicaLocations& replicas, DiskId preferred_disk_id);

  // Returns the indexes of the best of `replicas` and of the others that are not slow, best first.
  std::vector<size_t> ListUsableReplicas(const ReplicaLocations& replicas);

  // Returns ListUsableReplicas() if reads of `length` bytes take so long that probing them first
  // costs little. Otherwise returns none.
  std::vector<size_t> ListProbeCandidates(const ReplicaLocations& replicas, uint64_t length);

  // Each RecordStart() is followed by one of the other two calls.
  void RecordStart(DiskId disk_id);
  void RecordSuccess(const proto::ReplicaLocation& replica, uint64_t length, Duration latency,
                     Duration initial_hedge_delay, bool has_lost_to_hedge);
  void RecordFailure(DiskId disk_id, const absl::Status& error);

  // As in the latest ReadChunkResponse.
  void SetPrefersLargeReads(bool prefers_large_reads) {
    prefers_large_reads_ = prefers_large_reads;
  }
  void SetHasSeeks(bool has_seeks) { has_seeks_ = has_seeks; }
  bool HasSeeks() const { return has_seeks_; }
  bool PrefersLargeReads() const { return prefers_large_reads_; }

  PathEstimator& GetPath() { return path_; }

  uint32_t GetPendingCount(DiskId disk_id) { return disks_[disk_id].pending_count; }

  // The time after which a read of `length` bytes is unusually slow.
  Duration GetHedgeDelay(uint64_t length);

 private:
  struct Disk {
    uint32_t pending_count = 0;
    // The last reply, or the start of the oldest pending read if that is later.
    TimePoint progress_time = TimePoint::min();
    TimePoint sample_time = TimePoint::min();
    // The overload refusals since the last success.
    uint32_t refusal_count = 0;
    // The latency relative to the mean of all disks.
    double relative_latency = 1;
    TimePoint avoided_until = TimePoint::min();
  };

  bool IsSuspect(const proto::ReplicaLocation& replica);
  double EstimateRelativeLatency(const Disk& disk) const;
  double EstimateCost(const proto::ReplicaLocation& replica, DiskId preferred_disk_id);
  LatencyEstimator& GetEstimator(uint64_t length);

  Runtime& runtime_;
  const SourceMonitor& source_monitor_;
  std::string local_rack_;
  PathEstimator path_;
  absl::btree_map<DiskId, Disk> disks_;
  LatencyEstimator small_read_latency_{100ms};
  LatencyEstimator large_read_latency_{200ms};
  bool prefers_large_reads_ = false;
  bool has_seeks_ = false;
};

}  // namespace rackfs
