#pragma once

#include <vector>

#include "master/control/inventory/replica_checker.h"
#include "master/control/liveness/rollback_detector.h"
#include "master/control/work_queue.h"

namespace rackfs {

// Compares each disk with the chunk table: after every registration, and periodically. It pulls a
// listing only if the digests differ.
//
// A listing may be older than a change of the table, so it only yields suspicions. A replica is
// marked after the disk has answered a fresh request about it, and the state machine decides
// whether an unlisted replica is an orphan. Until it is deleted, an orphan is a repair source.
class InventoryReconciler {
 public:
  InventoryReconciler(LeaderContext& context, RollbackDetector& rollback_detector,
                      ReplicaChecker& checker);

  // Schedules the comparison at once if the disk is not reconciled, and otherwise the periodic one.
  void ExamineDisk(DiskIndex disk);

 private:
  struct Differences {
    std::vector<ChunkId> suspect_chunk_ids;
    std::vector<ChunkId> unlisted_chunk_ids;
  };

  Task<absl::Status> ReconcileDisk(DiskIndex disk);
  Task<absl::StatusOr<proto::DiskRegistration>> FetchDigest(DiskIndex disk);
  bool MatchesDigest(DiskIndex disk, const proto::DiskRegistration& report) const;
  Task<absl::Status> CompareListing(DiskIndex disk);
  // Compares the entries of `page` from `start_index` up to `end_index`, which it excludes.
  void CompareRange(DiskIndex disk, ChunkId start_after_chunk_id,
                    const proto::ListReplicasResponse& page, int start_index, int end_index,
                    Differences& differences) const;

  // `length` is zero for an unsealed replica.
  void CompareReplica(DiskIndex disk, ChunkId chunk_id, uint32_t length,
                      Differences& differences) const;
  Task<absl::Status> ResolveDifferences(DiskIndex disk, Differences differences);
  Task<absl::Status> LogUnlistedReplicas(DiskIndex disk, std::vector<ChunkId> chunk_ids);

  LeaderContext& context_;
  RollbackDetector& rollback_detector_;
  ReplicaChecker& checker_;
  // Serializes the comparison of pages, so that concurrent listings share one duty cycle.
  Semaphore page_mutex_;
  std::vector<TimePoint> next_audit_times_;
  WorkQueue<DiskIndex> queue_;
};

}  // namespace rackfs
