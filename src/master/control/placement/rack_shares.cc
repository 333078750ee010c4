#include "master/control/placement/rack_shares.h"

namespace rackfs {

RackShares::RackShares(const DiskCatalog& catalog) {
  if (catalog.GetWritableRacks().empty()) return;
  shares_.resize(catalog.GetWritableRacks().back() + 1);
  double total_bytes = 0;
  for (const DiskIndex disk : catalog.GetWritableDisks()) {
    const DiskView& view = catalog.GetDisk(disk);
    // The additional byte gives disks of unknown capacity equal shares.
    const auto capacity_bytes = static_cast<double>(view.capacity_bytes + 1);
    shares_[view.rack] += capacity_bytes;
    total_bytes += capacity_bytes;
  }
  for (double& share : shares_) share /= total_bytes;
}

}  // namespace rackfs
