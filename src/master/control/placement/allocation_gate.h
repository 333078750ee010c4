#pragma once

#include <absl/status/status.h>

#include "master/control/placement/disk_catalog.h"

namespace rackfs {

// When no chunk could be placed for some time, all writers wait for one, and would queue their data
// for the first three disks that return. For a few seconds after such an outage, this admits only a
// few placements until most disks are writable. Performs no I/O.
//
// Lifetime: `catalog` must outlive it.
class AllocationGate {
 public:
  explicit AllocationGate(const DiskCatalog& catalog) : catalog_(catalog) {}

  // States that the writers have had to wait until `now`.
  void RecordOutage(TimePoint now);

  // Counts one placement, or returns Unavailable with kTooFewRacks and a retry delay.
  absl::Status AdmitPlacement(TimePoint now);

 private:
  bool HasEnoughWritableDisks() const;

  const DiskCatalog& catalog_;
  TimePoint end_time_ = TimePoint::min();
  TimePoint next_check_time_ = TimePoint::min();
  size_t placement_count_ = 0;
};

}  // namespace rackfs
