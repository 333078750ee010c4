#pragma once

#include <vector>

#include "master/control/placement_policy.h"
#include "master/control/redundancy_tracker.h"

namespace rackfs {

// Moves replicas from disks that hold clearly more than their share to disks that hold clearly
// less, while nothing else is being copied. A share is proportional to the disk's capacity. It only
// chooses the moves; they run as the least urgent tasks of the repair scheduler.
class Rebalancer {
 public:
  Rebalancer(LeaderContext& context, const PlacementPolicy& placement, const RepairQueue& queue,
             RedundancyTracker& tracker)
      : context_(context), placement_(placement), queue_(queue), tracker_(tracker) {}

  Task<> Run();

 private:
  struct Balance {
    // The stored bytes minus the share, counting the requested moves as complete.
    double excess_bytes = 0;
    // The deviation that random placement explains. Zero for a disk that is out of service.
    double tolerance_bytes = 0;
    double incoming_bytes = 0;
  };

  bool HasMoreUrgentWork() const;
  void ComputeBalances();
  void CountMove(ReplicaMove move, double byte_count);
  Task<size_t> RequestMoves();

  // Requests a move of a random replica of `source` if that improves the balance.
  bool TryMove(DiskIndex source);

  LeaderContext& context_;
  const PlacementPolicy& placement_;
  const RepairQueue& queue_;
  RedundancyTracker& tracker_;
  std::vector<Balance> balances_;
};

}  // namespace rackfs
