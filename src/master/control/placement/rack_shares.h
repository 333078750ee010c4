#pragma once

#include <vector>

#include "master/control/placement/disk_catalog.h"

namespace rackfs {

// The part of all new replicas that each rack receives if they follow the writable capacity.
class RackShares {
 public:
  // A rack is crowded beyond this multiple of its share.
  static constexpr double kMaxLoadFactor = 1.5;

  RackShares() = default;
  // Visits every writable disk.
  explicit RackShares(const DiskCatalog& catalog);

  // Zero if `rack` had no writable disk.
  double GetShare(RackIndex rack) const { return rack < shares_.size() ? shares_[rack] : 0; }

 private:
  std::vector<double> shares_;
};

}  // namespace rackfs
