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

  // The stripes for which the last pass had no move; see StripeSpreadTracker::IsSpreadPending().
  size_t GetSettledCount() const { return settled_count_; }

 private:
  // These three return true if they have requested a move, which never lowers the spread.
  bool ImproveSpread(const Stripe& stripe, StripeSpread spread, StripeSpread target);
  // Moves a replica to a server that has no other member.
  bool MoveToUnusedServer(const Stripe& stripe);
  // Makes progress toward at most `max_member_count` members on each server set.
  bool MoveToOtherServerSet(const Stripe& stripe, size_t max_member_count);

  // Returns the disks to which the replica on `source` can move and keep the racks and zones of
  // `disks`, and the chunk's position in its cold stripe.
  DiskList ListDestinations(ChunkId chunk_id, const DiskList& disks, DiskIndex source) const;
  DiskList ListDisks(ChunkId chunk_id) const;

  LeaderContext& context_;
  const PlacementPolicy& placement_;
  const StripeSpreadTracker& spreads_;
  RedundancyTracker& tracker_;
  StripeId next_stripe_id_ = 0;
  size_t settled_count_ = 0;
  size_t pass_settled_count_ = 0;
};

}  // namespace rackfs
