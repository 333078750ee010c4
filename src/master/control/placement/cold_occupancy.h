#pragma once

#include <compare>
#include <cstddef>
#include <utility>
#include <vector>

#include "master/control/placement/disk_catalog.h"

namespace rackfs {

// By how many members a further one would exceed the limits of a cold stripe. Less is better.
struct ColdExcess {
  auto operator<=>(const ColdExcess&) const = default;

  size_t server_count = 0;
  size_t zone_count = 0;
  size_t rack_count = 0;
  // Includes the other chunkservers of the host, which the limit of their rack also bounds.
  size_t host_count = 0;
  // The sum of these four in the retired stripes of the member.
  size_t retired_count = 0;
};

// The disks that some members of a cold stripe occupy. Unlike ColdLayout, it also ranks the disks
// that break the limits, because a rebuild must proceed without a valid one. Performs no I/O.
//
// Lifetime: `catalog` must outlive it.
class ColdOccupancy {
 public:
  // A limit of zero means none.
  ColdOccupancy(const DiskCatalog& catalog, size_t max_members_per_rack,
                size_t max_members_per_zone)
      : catalog_(catalog),
        max_members_per_rack_(max_members_per_rack),
        max_members_per_zone_(max_members_per_zone) {}

  void AddDisk(DiskIndex disk) { disks_.push_back(disk); }
  void AddRetiredStripe(ColdOccupancy occupancy) {
    retired_stripes_.push_back(std::move(occupancy));
  }

  ColdExcess ComputeExcess(DiskIndex disk) const;
  bool AllowsDisk(DiskIndex disk) const { return ComputeExcess(disk) == ColdExcess(); }

 private:
  const DiskCatalog& catalog_;
  size_t max_members_per_rack_;
  size_t max_members_per_zone_;
  std::vector<DiskIndex> disks_;
  std::vector<ColdOccupancy> retired_stripes_;
};

}  // namespace rackfs
