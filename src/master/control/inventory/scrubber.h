#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "master/control/inventory/replica_checker.h"
#include "master/control/repair/bandwidth_budget.h"
#include "master/control/work_queue.h"

namespace rackfs {

// Walks the inventory of every disk with VerifyReplicas. A pass is spread evenly over at most 80%
// of the scrub period from its logged start, so a pass that has fallen behind catches up. While a
// disk copies replicas or a rack is silent, its pass may fall behind by 3/8 of its slack.
class Scrubber {
 public:
  Scrubber(LeaderContext& context, ReplicaChecker& checker, const BandwidthBudget& budget);

  // Starts scrubbing `disk` and all disks with a lower index, unless that has happened.
  void AddDisk(DiskIndex disk);

  // Verifies the other replicas of the chunk, and then all of `disk`, ahead of schedule.
  void NoteBadReplica(DiskIndex disk, ChunkId chunk_id);

  // Estimates the longest time for which a replica on an available disk has not been verified. It
  // assumes that the previous pass of each disk advanced evenly.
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
    // Identifies the pass to which the next three fields belong.
    std::optional<int64_t> pass_start_unix_ms;
    // Ahead of the logged cursor.
    ChunkId cursor = 0;
    // The replicas up to `cursor`, counted when the disk had `counted_size` replicas.
    size_t visited_count = 0;
    size_t counted_size = 0;
    TimePoint next_log_time = TimePoint::min();
    // Until this time, the pass yields to copies.
    TimePoint yield_end_time = TimePoint::min();
    // The replicas that are still to be visited ahead of schedule.
    size_t expedited_count = 0;
    absl::btree_set<ChunkId> urgent_chunk_ids;
    // A subset of `urgent_chunk_ids`.
    absl::btree_map<ChunkId, UnverifiedReplica> unverified_replicas;
  };

  struct Batch {
    std::vector<ChunkId> chunk_ids;
    ChunkId cursor = 0;
    size_t visited_count = 0;
    bool is_pass_complete = false;
  };

  Task<absl::Status> ScrubDisk(DiskIndex disk);
  Task<> VerifyUrgentReplicas(DiskIndex disk);
  Task<absl::Status> VerifyUrgentReplica(DiskIndex disk, ChunkId chunk_id);
  Task<absl::Status> VerifyBatch(DiskIndex disk, std::vector<ChunkId> chunk_ids,
                                 uint64_t bytes_per_second);
  void NoteUnverifiedReplica(DiskIndex disk, ChunkId chunk_id);
  Task<absl::Status> RecordProgress(DiskIndex disk, Batch batch);
  void ExtendYield(DiskIndex disk);
  void LoadProgress(DiskIndex disk);
  size_t GetDueCount(DiskIndex disk) const;
  Batch SelectBatch(DiskIndex disk, size_t due_count) const;
  void AddUrgentReplica(DiskIndex disk, ChunkId chunk_id);
  bool IsVerifiable(DiskIndex disk, ChunkId chunk_id) const;
  // The time by which a pass may fall behind.
  double GetAllowedLagSeconds(DiskIndex disk) const;
  double GetElapsedSeconds(DiskIndex disk) const;
  double GetPassSeconds(DiskIndex disk) const;
  double GetPolicyFraction() const;
  uint64_t GetReadRate(DiskIndex disk) const;
  Duration GetMaxPollInterval() const;
  Duration GetPollInterval() const;

  LeaderContext& context_;
  ReplicaChecker& checker_;
  const BandwidthBudget& budget_;
  std::vector<DiskProgress> disks_;
  const TimePoint start_time_ = context_.GetTime();
  uint64_t bad_replica_count_ = 0;
  WorkQueue<DiskIndex> queue_;
};

}  // namespace rackfs
