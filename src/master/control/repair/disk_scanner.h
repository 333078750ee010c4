#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>

#include "master/control/leader_context.h"

namespace rackfs {

// Walks the chunks of each disk whose state has changed, in steps of bounded size, and bounds the
// redundancy that the chunks which it has not visited yet may lack.
class DiskScanner {
 public:
  DiskScanner(const LeaderContext& context, std::function<void(ChunkId)> visit_chunk)
      : context_(context), visit_chunk_(std::move(visit_chunk)) {}

  // The view of each disk as of the start of its latest walk. A disk that returns to that state
  // before the next walk starts needs none, which saves most walks after a mass restart.
  const std::vector<DiskView>& GetAssessedDisks() const { return assessed_disks_; }

  // Schedules a walk of the disk if its state in the catalog has changed or, with `has_backoffs`,
  // if its server has registered again. Returns true if it has scheduled one.
  bool ExamineDisk(DiskIndex disk, bool has_backoffs);

  // Schedules a walk even though the state of the disk has not changed.
  void ForceWalk(DiskIndex disk);

  // Visits at most `max_count` chunks.
  void AdvanceWalks(size_t max_count);

  bool HasWaitingWalks() const { return !waiting_walks_.empty(); }
  bool HasWork() const { return walk_ || HasWaitingWalks(); }
  // True while a walk that may queue chunks is unfinished.
  bool HasUrgentWork() const;
  std::optional<DiskIndex> GetCurrentDisk() const {
    return walk_ ? std::optional(walk_->disk) : std::nullopt;
  }

  // Returns an upper bound of the degraded chunks that the unfinished walks will find.
  uint64_t CountUnassessedChunks() const;
  // `known_count` is the number of racks that the worst assessed chunk lacks.
  uint32_t ComputeMaxMissingRacks(size_t known_count) const;

 private:
  // Visits the listed replicas of a disk, and then its pending deletions.
  struct Walk {
    DiskIndex disk = 0;
    ChunkSlot next_slot = 0;
    std::optional<ChunkId> next_deletion;
    bool is_deferred = false;
    // The value of MayLowerRedundancy() before the walk.
    bool may_lower_redundancy = false;
  };

  void ScheduleWalk(DiskIndex disk);
  void StartNextWalk();
  size_t ContinueWalk(size_t max_count);
  size_t ContinueDeletionWalk(size_t max_count);
  uint64_t CountPossiblyDegradedChunks(DiskIndex disk) const;
  // True if the counts may still include replicas of `disk` that its next walk will discount.
  bool MayLowerRedundancy(DiskIndex disk) const;

  const LeaderContext& context_;
  const std::function<void(ChunkId)> visit_chunk_;

  std::vector<DiskView> assessed_disks_;
  // Of each disk's server, as of the latest ExamineDisk().
  std::vector<LogIndex> registration_indexes_;
  // Ordered by urgency (true sorts last) and index.
  absl::btree_set<std::pair<bool, DiskIndex>> waiting_walks_;
  // Disks that need a walk even though their state has not changed.
  absl::btree_set<DiskIndex> unassessed_disks_;
  std::optional<Walk> walk_;
};

}  // namespace rackfs
