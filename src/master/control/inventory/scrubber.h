#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "master/control/inventory/replica_checker.h"
#include "master/control/inventory/verification_history.h"
#include "master/control/repair/bandwidth_budget.h"
#include "master/control/repair/repair_queue.h"
#include "master/control/work_queue.h"

namespace rackfs {

// Walks the inventory of every disk with VerifyReplicas. The bytes of a pass are spread evenly over
// at most 80% of the scrub period from its logged start, so a pass that has fallen behind catches
// up. A replica is also due once its own last verification is 85% of the period old. While a disk
// copies replicas or a rack is silent, both may be late by 3/8 of the slack.
class Scrubber {
 public:
  Scrubber(LeaderContext& context, ReplicaChecker& checker, const BandwidthBudget& budget,
           const RepairQueue& repair_queue);

  // Starts scrubbing `disk` and all disks with a lower index, unless that has happened.
  void AddDisk(DiskIndex disk);

  // Verifies the other replicas of the chunk, and then all of `disk`, ahead of schedule.
  void RecordBadReplica(DiskIndex disk, ChunkId chunk_id);

  // Returns an upper bound on the time for which a replica on an available disk has been neither
  // written nor verified.
  Duration GetOldestUnverifiedAge() const;

  uint64_t GetBadReplicaCount() const { return bad_replica_count_; }

 private:
  // A replica that the cursor has passed although its verification did not finish.
  struct UnverifiedReplica {
    uint32_t timeout_count = 0;
    // It was written or verified after this time.
    int64_t verification_unix_ms = 0;
  };

  struct DiskProgress {
    VerificationHistory history;
    // The replicas that were last verified before this time are due at once.
    int64_t bad_replica_unix_ms = 0;
    // Identifies the pass to which the next four fields belong.
    std::optional<int64_t> pass_start_unix_ms;
    // Ahead of the logged cursor.
    ChunkId cursor = 0;
    // The cost of the replicas up to `cursor`, estimated when the total was `estimated_total_cost`.
    double visited_cost = 0;
    double estimated_total_cost = 0;
    // Moves the schedule forward, so that a pass that is ahead of it does not pause.
    double lead_seconds = 0;
    TimePoint next_log_time = TimePoint::min();
    // Until this time, the pass yields to copies.
    TimePoint yield_end_time = TimePoint::min();
    absl::btree_set<ChunkId> urgent_chunk_ids;
    // A subset of `urgent_chunk_ids`.
    absl::btree_map<ChunkId, UnverifiedReplica> unverified_replicas;
  };

  struct Batch {
    std::vector<ChunkId> chunk_ids;
    ChunkId cursor = 0;
    double visited_cost = 0;
    int64_t start_unix_ms = 0;
    bool is_pass_complete = false;
    // The next replica was not due when the batch was selected.
    bool is_on_schedule = false;
  };

  void UpdateOldestTime(DiskIndex disk);
  Task<absl::Status> PollDisk(DiskIndex disk);
  Task<absl::Status> ScrubDisk(DiskIndex disk);
  Task<> VerifyUrgentReplicas(DiskIndex disk);
  Task<absl::Status> VerifyUrgentReplica(DiskIndex disk, ChunkId chunk_id);
  Task<absl::Status> VerifyBatch(DiskIndex disk, std::vector<ChunkId> chunk_ids,
                                 int timeout_factor);
  void RecordUnverifiedReplica(DiskIndex disk, ChunkId chunk_id);
  Task<absl::Status> RecordProgress(DiskIndex disk, Batch batch);
  void ExtendYield(DiskIndex disk);
  void LoadProgress(DiskIndex disk);
  DiskProgress LoadHistory(DiskIndex disk) const;
  proto::ScrubHistory SaveHistory(DiskIndex disk) const;
  // Returns nullopt if nothing is due.
  std::optional<Batch> SelectBatch(DiskIndex disk) const;
  // True if the replica in `slot` must not wait for the even schedule.
  bool IsOverdue(DiskIndex disk, ChunkSlot slot, int64_t now_ms) const;
  // The disk time of verifications, in bytes.
  double GetCost(ChunkSlot slot) const;
  double GetTotalCost(DiskIndex disk) const;
  double EstimateVisitedCost(DiskIndex disk) const;
  void AddUrgentReplica(DiskIndex disk, ChunkId chunk_id);
  bool IsVerifiable(DiskIndex disk, ChunkId chunk_id) const;
  // The time by which a pass may fall behind.
  double GetAllowedLagSeconds(DiskIndex disk) const;
  double GetElapsedSeconds(DiskIndex disk) const;
  double GetPassSeconds(DiskIndex disk) const;
  double GetPolicyFraction() const;
  uint64_t GetReadRate(DiskIndex disk) const;
  // The limit of concurrent verification requests.
  size_t GetMaxBatchCount() const;
  Duration GetMaxPollInterval() const;
  Duration GetPollInterval() const;

  LeaderContext& context_;
  ReplicaChecker& checker_;
  const BandwidthBudget& budget_;
  const RepairQueue& repair_queue_;
  std::vector<DiskProgress> disks_;
  // For each disk, as of its last poll: every replica has been written or verified since this time.
  std::vector<int64_t> oldest_unix_ms_;
  const TimePoint start_time_ = context_.GetTime();
  uint64_t bad_replica_count_ = 0;
  WorkQueue<DiskIndex> queue_;
};

}  // namespace rackfs
