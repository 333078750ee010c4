#pragma once

#include <optional>
#include <vector>

#include <absl/container/btree_map.h>

#include "master/control/inventory/range_search.h"
#include "master/control/inventory/replica_checker.h"
#include "master/control/liveness/rollback_detector.h"
#include "master/control/work_queue.h"

namespace rackfs {

// Compares each disk with the chunk table: after every registration, and periodically. One request
// fetches the digests of all disks of a server, and a listing is pulled only if a digest differs.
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

  // True if the comparison of `disk` is delayed only by those of other disks.
  bool IsWaiting(DiskIndex disk) const;

 private:
  // The lengths of the files of a disk that are not its replicas in the chunk table.
  using SurplusFiles = absl::btree_map<ChunkId, uint32_t>;

  struct Differences {
    std::vector<ChunkId> suspect_chunk_ids;
    std::vector<ChunkId> unlisted_chunk_ids;
  };

  // The registration and the epoch that were current before a digest was requested.
  struct Baseline {
    LogIndex registration_log_index = 0;
    uint32_t epoch = 0;
  };

  struct Audit {
    TimePoint next_time;
    bool is_due = false;
  };

  // Reconciles the disks whose digests match, and passes the others to `disk_queue_`.
  Task<absl::Status> ReconcileServer(ServerIndex server);
  Task<> ReconcileMatchingDisk(DiskIndex disk, Baseline baseline, proto::DiskRegistration report);
  Task<absl::Status> ReconcileDisk(DiskIndex disk);
  // Fetches the digest. If it matches, compares the unsealed replicas and returns true.
  Task<absl::StatusOr<bool>> CompareDigest(DiskIndex disk,
                                           std::optional<SurplusFiles> surplus_files = {});
  Baseline GetBaseline(ServerIndex server) const;
  Task<absl::StatusOr<proto::GetRegistrationResponse>> FetchDigests(ServerIndex server);
  Task<absl::Status> CompareUnsealedReplicas(DiskIndex disk, proto::DiskRegistration report);
  Task<absl::Status> MarkReconciled(DiskIndex disk, Baseline baseline);
  // Without `surplus_files`, presumes that they are the pending deletions, at their logged lengths.
  bool MatchesDigest(DiskIndex disk, const proto::DiskRegistration& report,
                     std::optional<SurplusFiles> surplus_files = {}) const;
  // Lists the ranges of a large disk whose slots differ, which contain all its surplus files.
  // Returns nullopt if that is not worthwhile.
  Task<absl::StatusOr<std::optional<SurplusFiles>>> CompareDifferingRanges(DiskIndex disk);
  // Adds to `surplus_files` unless it is null. It must outlive the task.
  Task<absl::Status> CompareListing(DiskIndex disk, SlotRange range, uint32_t page_size,
                                    SurplusFiles* surplus_files = nullptr);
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
  // Serializes the comparison of long pages, so that concurrent listings share one duty cycle.
  Semaphore page_mutex_;
  // Indexed by ServerIndex.
  std::vector<Audit> audits_;
  WorkQueue<ServerIndex> server_queue_;
  // The disks that need a listing or whose comparison has failed. They do not delay the others.
  WorkQueue<DiskIndex> disk_queue_;
};

}  // namespace rackfs
