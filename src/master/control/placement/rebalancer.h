#pragma once

#include <map>
#include <vector>

#include "master/control/placement/active_copysets.h"
#include "master/control/placement/stripe_spreader.h"
#include "master/control/placement/zone_spreader.h"
#include "master/control/repair/redundancy_tracker.h"

namespace rackfs {

// Moves replicas from disks that hold clearly more than their share to disks that hold clearly
// less, while nothing else is being copied. A share is proportional to the disk's capacity. It only
// chooses the moves; they run as the least urgent tasks of the repair scheduler. It moves all
// chunks of a copyset to the same disk, which leaves the number of copysets unchanged.
class Rebalancer {
 public:
  Rebalancer(LeaderContext& context, const PlacementPolicy& placement,
             const ActiveCopysets& active_copysets, const RepairQueue& queue,
             StripeSpreadTracker& spreads, RedundancyTracker& tracker)
      : context_(context),
        placement_(placement),
        active_copysets_(active_copysets),
        queue_(queue),
        spreads_(spreads),
        tracker_(tracker),
        zone_spreader_(context, placement, spreads, tracker),
        stripe_spreader_(context, placement, spreads, tracker) {}

  Task<> Run();

  const ZoneSpreader& GetZoneSpreader() const { return zone_spreader_; }
  const StripeSpreader& GetStripeSpreader() const { return stripe_spreader_; }

 private:
  struct Balance {
    // The stored bytes minus the share, counting the requested moves as complete.
    double excess_bytes = 0;
    // The deviation that random placement explains. Zero for a disk that is out of service.
    double tolerance_bytes = 0;
    double incoming_bytes = 0;
  };

  // The move of the chunks of one copyset away from `source`.
  struct Migration {
    DiskIndex source = 0;
    DiskList kept_disks;
    ChunkSlot next_slot = 0;
  };

  bool HasMoreUrgentWork() const;
  void ComputeBalances();
  void CountMove(ReplicaMove move, double byte_count);
  Task<size_t> RequestMoves();

  // Starts the migration of a random copyset of `source` if that improves the balance, and returns
  // its destination.
  std::optional<DiskIndex> StartMigration(DiskIndex source);

  // Requests moves until the destination has enough in flight, and returns their number. Ends the
  // migration if it is complete or would upset the balance.
  Task<size_t> ContinueMigration(DiskIndex destination);
  bool KeepsBalance(ReplicaMove move, double byte_count) const;

  // Returns the sorted other disks of a chunk of `source`, or none if the chunk is open.
  DiskList ListKeptDisks(ChunkId chunk_id, DiskIndex source) const;
  DiskList SampleWritableDisks() const;

  LeaderContext& context_;
  const PlacementPolicy& placement_;
  const ActiveCopysets& active_copysets_;
  const RepairQueue& queue_;
  StripeSpreadTracker& spreads_;
  RedundancyTracker& tracker_;
  ZoneSpreader zone_spreader_;
  StripeSpreader stripe_spreader_;
  std::vector<Balance> balances_;
  // By destination.
  std::map<DiskIndex, Migration> migrations_;
  size_t visited_slot_count_ = 0;
};

}  // namespace rackfs
