#include "master/control/placement/cold_occupancy.h"

namespace rackfs {

ColdExcess ColdOccupancy::ComputeExcess(DiskIndex disk) const {
  const DiskView& view = catalog_.GetDisk(disk);
  size_t server_count = 0;
  size_t zone_count = 0;
  size_t rack_count = 0;
  size_t host_count = 0;
  for (const DiskIndex other_disk : disks_) {
    const DiskView& other = catalog_.GetDisk(other_disk);
    server_count += other.server == view.server ? 1 : 0;
    host_count += other.GetHost() == view.GetHost() ? 1 : 0;
    zone_count += other.GetDomain().GetZoneKey() == view.GetDomain().GetZoneKey() ? 1 : 0;
    rack_count += other.rack == view.rack ? 1 : 0;
  }
  const auto get_excess = [](size_t count, size_t limit) {
    return limit == 0 || count < limit ? 0 : count + 1 - limit;
  };
  size_t retired_count = 0;
  for (const ColdOccupancy& stripe : retired_stripes_) {
    const ColdExcess excess = stripe.ComputeExcess(disk);
    retired_count +=
        excess.server_count + excess.zone_count + excess.rack_count + excess.host_count;
  }
  return {server_count, get_excess(zone_count, max_members_per_zone_),
          get_excess(rack_count, max_members_per_rack_), host_count, retired_count};
}

}  // namespace rackfs
