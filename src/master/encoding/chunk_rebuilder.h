#pragma once

#include <optional>

#include <absl/container/btree_map.h>

#include "common/exponential_backoff.h"
#include "master/control/leader_term.h"
#include "master/encoding/stripe_budget.h"

namespace rackfs {

// Gives each lost or overdue member of a committed stripe one good replica, through a repair task
// that decodes it. Ordinary repair then adds the other copies.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: `term` must outlive it, and it must
// outlive its call.
class ChunkRebuilder {
 public:
  explicit ChunkRebuilder(LeaderTerm& term);

  // Returns after the end of the term.
  Task<> RebuildContinuously();

  bool IsWaitingForBandwidth() const { return is_waiting_; }

 private:
  struct Attempts {
    uint32_t count = 0;
    ExponentialBackoff delays;
    // kNoDeadline while one is running.
    TimePoint next_time = TimePoint::min();
  };

  double GetRebuildFraction() const;
  // True if no replica of the absent member can be expected soon.
  bool NeedsRebuild(ChunkId chunk_id) const;
  Task<> StartTask(ChunkId chunk_id);
  Task<> RunTask(RepairTask task);
  // Returns nullopt if too few members are readable, or no disk is writable.
  std::optional<RepairTask> PlanTask(ChunkId chunk_id, uint32_t attempt_count) const;
  // The first attempt reads one good replica of a member. Later ones may read all its replicas.
  DiskList SelectSources(ChunkId chunk_id, uint32_t attempt_count) const;
  std::optional<DiskIndex> ChooseDestination(ChunkId chunk_id, const DiskList& holders,
                                             uint32_t attempt_count) const;

  LeaderTerm& term_;
  LeaderContext& context_;
  bool is_waiting_ = false;
  TaskGroup tasks_;
  absl::btree_map<ChunkId, Attempts> attempts_;
};

}  // namespace rackfs
