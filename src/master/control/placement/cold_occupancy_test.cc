#include "master/control/placement/cold_occupancy.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(ColdOccupancyTest, PrefersADistinctServerAndThenTheEmptiestZoneAndRack) {
  // Each server has two disks, each rack three servers, and each zone two racks.
  DiskCatalog catalog;
  for (DiskIndex disk = 0; disk < 24; ++disk) {
    catalog.PutDisk(disk, {.rack = disk / 6, .zone = disk / 12, .server = disk / 2});
  }
  ColdOccupancy occupancy(catalog, /*max_members_per_rack=*/1, /*max_members_per_zone=*/2);
  for (const DiskIndex disk : {0, 6, 12}) occupancy.AddDisk(disk);
  EXPECT_TRUE(occupancy.AllowsDisk(18));
  EXPECT_FALSE(occupancy.AllowsDisk(14));
  EXPECT_LT(occupancy.ComputeExcess(14), occupancy.ComputeExcess(2));
  EXPECT_LT(occupancy.ComputeExcess(2), occupancy.ComputeExcess(13));
}

}  // namespace
}  // namespace rackfs
