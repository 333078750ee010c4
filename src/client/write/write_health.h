#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>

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

  // Avoids the disk, and doubles the stall timeout for a while, in case all disks are that slow.
  void RecordStall(DiskId disk_id);
  // The duration of a disk operation at which its server fails the writes of this client.
  Duration GetStallTimeout() const;

  // One link check runs at a time, and those without a result take a small part of the time.
  bool TryStartLinkCheck();
  // Avoids `slow_disk_id`.
  void FinishLinkCheck(std::optional<DiskId> slow_disk_id);
  void RecordSlowLink(DiskId disk_id);
  // Returns true if one of `replicas` is avoided because of its link.
  bool HasSlowLink(const ReplicaLocations& replicas) const;

  // Returns true if one of `replicas` is avoided because of a failure at or after `time`.
  bool HasFailedSince(const ReplicaLocations& replicas, TimePoint time) const;
  std::vector<DiskId> GetAvoidedDisks() const;

 private:
  struct Avoidance {
    TimePoint start = TimePoint::min();
    TimePoint end = TimePoint::min();
  };
  struct Disk {
    std::string rack;
    Avoidance avoidance;
    TimePoint slow_link_end = TimePoint::min();
  };

  void ExtendAvoidance(Avoidance& avoidance, Duration duration);
  bool HasDiskFailedSince(const Disk& disk, TimePoint time) const;

  Runtime& runtime_;
  absl::btree_map<DiskId, Disk> disks_;
  std::map<std::string, Avoidance> racks_;
  TimePoint last_avoidance_end_ = TimePoint::min();
  TimePoint stall_time_ = TimePoint::min();
  Duration stall_timeout_{};
  TimePoint link_check_time_;
  TimePoint next_link_check_time_ = TimePoint::min();
};

}  // namespace rackfs
