#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include <absl/status/status.h>

#include "proto/administration.pb.h"
#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

// Checks that the leader's status is never better than the servers and their disks, once the leader
// has had the time to notice a fault. Damage that only a scrub can find is outside of its scope.
// No check takes simulated time.
//
// Lifetime: `cluster` must outlive it.
class ReportChecker {
 public:
  explicit ReportChecker(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Samples the faults and checks the current status. Call several times per second.
  absl::Status CheckLeader();

  // Checks `status` against the sampled faults and the chunks of `state`.
  absl::Status CheckStatus(const proto::ClusterStatus& status, const ClusterState& state);

 private:
  void RecordAbsentReplicas(const ClusterState& state);
  bool IsDetectable(TimePoint fault_time) const;
  size_t CountUsableRacks(const ClusterState& state, ChunkId chunk_id);

  SimulatedCluster& cluster_;
  // By server name, when it was last seen running, and when it was last seen stopped or paused.
  std::map<std::string, TimePoint> running_times_;
  std::map<std::string, TimePoint> stop_times_;
  std::map<std::string, uint64_t> sent_bytes_;
  // When a stopped server first lacked the file of a listed replica, which its restart must reveal.
  std::map<std::pair<DiskIndex, ChunkId>, TimePoint> absence_times_;
};

}  // namespace rackfs
