#pragma once

#include <optional>

#include "master/control/placement/placement_policy.h"
#include "master/control/placement/stripe_spread_tracker.h"
#include "master/control/repair/redundancy_tracker.h"

namespace rackfs {

// Moves replicas of the stripes that are below their target spread. Such stripes predate a growth
// of the cluster, or had no suitable destination for a repair or for their parity.
class StripeSpreader {
 public:
  StripeSpreader(LeaderContext& context, const PlacementPolicy& placement,
                 const StripeSpreadTracker& spreads, RedundancyTracker& tracker)
      : context_(context), placement_(placement), spreads_(spreads), tracker_(tracker) {}

  // Examines a bounded number of stripes, or stops once `max_move_count` moves are pending.
  Task<> RequestMoves(size_t max_move_count);

  // The stripes with two members on one server set for which the last pass had no move.
  size_t GetSettledCount() const { return settled_count_; }

 private:
  // Returns true if it has requested a move of the member. With `allows_two_moves`, that move may
  // only prepare the one that reaches `target`.
  bool RequestMove(const Stripe& stripe, ChunkId chunk_id, StripeSpread target,
                   bool allows_two_moves);
  // Returns a move of one of `disks`, which conflicts with `target`, for the member of `occupancy`.
  std::optional<ReplicaMove> FindMove(const StripeOccupancy& occupancy, const DiskList& disks,
                                      StripeSpread target, bool allows_two_moves) const;

  LeaderContext& context_;
  const PlacementPolicy& placement_;
  const StripeSpreadTracker& spreads_;
  RedundancyTracker& tracker_;
  StripeId next_stripe_id_ = 0;
  size_t settled_count_ = 0;
  size_t pass_settled_count_ = 0;
};

}  // namespace rackfs
