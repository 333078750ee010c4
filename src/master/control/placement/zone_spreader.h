#pragma once

#include <optional>

#include "master/control/placement/placement_policy.h"
#include "master/control/placement/stripe_spread_tracker.h"
#include "master/control/repair/redundancy_tracker.h"

namespace rackfs {

// Scans the chunk table in a cycle, and moves a replica of each chunk that has two in one zone
// while another writable zone has none. Such chunks predate the zones, or were written or repaired
// while a zone was not writable.
class ZoneSpreader {
 public:
  ZoneSpreader(LeaderContext& context, const PlacementPolicy& placement,
               StripeSpreadTracker& spreads, RedundancyTracker& tracker)
      : context_(context), placement_(placement), spreads_(spreads), tracker_(tracker) {}

  // Continues the scan for a bounded number of chunks, or until `max_move_count` moves are pending.
  Task<> RequestMoves(size_t max_move_count);

  // True if a whole cycle since the last change of the zones has found no such chunk.
  bool IsSpreadComplete() const;

 private:
  bool NeedsMove(ChunkId chunk_id) const;
  DiskList ListDisks(ChunkId chunk_id) const;
  // True if a dead server holds a replica in a zone that may still be returning.
  bool AwaitsDeadReplica(ChunkId chunk_id, const CopySpread& spread) const;
  // Requires NeedsMove().
  std::optional<ReplicaMove> FindMove(ChunkId chunk_id) const;

  LeaderContext& context_;
  const PlacementPolicy& placement_;
  StripeSpreadTracker& spreads_;
  RedundancyTracker& tracker_;
  std::optional<ChunkSlot> next_slot_;
  // The consecutive slots without such a chunk that were scanned under `zone_version_`.
  size_t spread_slot_count_ = 0;
  uint64_t zone_version_ = 0;
  // When the scan has found `zone_version_` to change.
  TimePoint zone_change_time_;
  bool is_spread_complete_ = false;
};

}  // namespace rackfs
