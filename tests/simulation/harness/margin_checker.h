#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "simulation/harness/fault_record.h"
#include "simulation/harness/protection_layout.h"
#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

// Checks how many failures of servers, racks and zones each referenced chunk survives. A replica
// counts if the masters list it as good and its file is on the simulated disk. No check takes
// simulated time or draws from the world's random generator.
//
// Lifetime: the constructor's arguments must outlive it.
class MarginChecker {
 public:
  MarginChecker(SimulatedCluster& cluster, const FaultRecord& faults)
      : cluster_(cluster), faults_(faults) {}

  // Checks that the commands since the last call have lowered no count that is at or below the
  // promise of the chunk's class. Both states are measured on the current disks, so faults cannot
  // cause a difference. Call many times per second, and not after a restore or rollback.
  absl::Status CheckNoMarginIsLowered();

  // Checks that each sealed chunk has the counts that its class promises, on the working disks.
  absl::Status CheckPromisesAreMet();

 private:
  enum DomainKind { kServer, kRack, kZone, kDomainKindCount };
  // By DomainKind.
  using Tolerance = std::array<int, kDomainKindCount>;
  // The masters must know of a detectable fault, and may know of a recent one.
  enum class FaultScope { kDetectable, kRecent, kCurrent };

  struct FaultTimes {
    // From when on the masters must know of the current fault.
    TimePoint detection_time = kNoDeadline;
    TimePoint last_fault_time;
    bool is_unusable = false;
  };

  struct DiskSample {
    const ServerNode* node = nullptr;
    const SimulatedDisk* disk = nullptr;
    std::array<DomainMask, kDomainKindCount> domains = {};
    bool is_available = false;
    std::set<ChunkId> stored_chunk_ids;
  };

  void RecordFaults();
  void RecordLeader();
  void RecordClasses(const MetadataState& state, const ProtectionLayout& layout);
  // Returns the referenced chunks that have lost a stripe, or a replica of themselves or of another
  // member.
  std::set<ChunkId> ListChangedChunks(const ProtectionLayout& layout) const;
  absl::Status CompareLayouts(ChunkId chunk_id, const ProtectionLayout& layout) const;

  // `cold_stripe` is null for the standard class.
  Tolerance GetPromise(const Stripe* cold_stripe) const;
  void SampleDisks(const ServerTable& servers);
  bool IsAbsent(ChunkId chunk_id, DiskIndex disk, FaultScope scope) const;
  // Logs the chunks that have changed since the last call.
  void LogChunks(const ClusterState& state, const ProtectionLayout& layout);
  std::string FormatChunk(ChunkId chunk_id, const ProtectionLayout& layout) const;

  SimulatedCluster& cluster_;
  const FaultRecord& faults_;
  LogIndex applied_index_ = 0;
  // Without surplus replicas, so that a move counts as one step from its start to its trim.
  ProtectionLayout layout_;
  // By DiskIndex.
  std::vector<DiskSample> disk_samples_;
  // Never iterated, so the order of the pointers has no effect.
  std::map<const SimulatedDisk*, FaultTimes> fault_times_;
  Ballot leader_ballot_;
  TimePoint leader_start_time_;
  // The commands that are not yet applied were proposed after this time.
  TimePoint idle_time_;
  // By chunk that has ever been reduced to one copy.
  std::map<ChunkId, Tolerance> cold_promises_;
  // The chunks that a cold file has used, and those of them that a standard file has used since.
  std::set<ChunkId> cold_target_ids_;
  std::set<ChunkId> standard_target_ids_;
  std::map<ChunkId, std::string> logged_chunks_;
};

}  // namespace rackfs
