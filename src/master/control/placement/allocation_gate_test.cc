#include "master/control/placement/allocation_gate.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

class AllocationGateTest : public ::testing::Test {
 protected:
  // The first `writable_rack_count` of 100 racks have `writable_disk_count` of 30 healthy disks.
  void SetWritableDisks(size_t writable_rack_count, size_t writable_disk_count) {
    for (DiskIndex disk = 0; disk < 100 * 30; ++disk) {
      const bool is_writable = disk / 30 < writable_rack_count && disk % 30 < writable_disk_count;
      catalog_.PutDisk(
          disk, {.rack = disk / 30,
                 .server = disk,
                 .condition = is_writable ? DiskCondition::kHealthy : DiskCondition::kSuspect});
    }
  }

  // Requests 1,000 placements, 100 ms after the previous call.
  int CountAdmittedPlacements() {
    now_ += 100ms;
    int admitted_count = 0;
    for (int count = 0; count < 1000; ++count) {
      admitted_count += gate_.AdmitPlacement(now_).ok() ? 1 : 0;
    }
    return admitted_count;
  }

  DiskCatalog catalog_;
  AllocationGate gate_{catalog_};
  TimePoint now_;
};

TEST_F(AllocationGateTest, AdmitsFewPlacementsUntilMostRacksAndEnoughDisksHaveReturned) {
  gate_.RecordOutage(now_);
  SetWritableDisks(3, 1);
  EXPECT_EQ(CountAdmittedPlacements(), 9);
  SetWritableDisks(50, 30);
  EXPECT_EQ(CountAdmittedPlacements(), 141);
  SetWritableDisks(100, 2);
  EXPECT_EQ(CountAdmittedPlacements(), 150);
  SetWritableDisks(100, 11);
  EXPECT_EQ(CountAdmittedPlacements(), 1000);
}

TEST_F(AllocationGateTest, OpensIfNoFurtherDiskReturns) {
  gate_.RecordOutage(now_);
  SetWritableDisks(3, 1);
  now_ += 4s;
  EXPECT_EQ(CountAdmittedPlacements(), 1000);
}

TEST_F(AllocationGateTest, LossOfMostDisksWithoutAnOutageDelaysNothing) {
  SetWritableDisks(3, 1);
  EXPECT_EQ(CountAdmittedPlacements(), 1000);
}

}  // namespace
}  // namespace rackfs
