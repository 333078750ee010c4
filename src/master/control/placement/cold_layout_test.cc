#include "master/control/placement/cold_layout.h"

#include <algorithm>
#include <random>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

constexpr size_t kRackLimit = 2;
constexpr size_t kZoneLimit = 3;

// A server has 2 disks, a rack 6 and a zone 12.
bool KeepsLimits(const DiskList& disks) {
  const auto count_peers = [&](DiskIndex disk, DiskIndex domain_size) -> size_t {
    return std::ranges::count(disks, disk / domain_size,
                              [&](DiskIndex other) { return other / domain_size; });
  };
  return std::ranges::all_of(disks, [&](DiskIndex disk) {
    return count_peers(disk, 2) == 1 && count_peers(disk, 6) <= kRackLimit &&
           count_peers(disk, 12) <= kZoneLimit;
  });
}

bool HasAssignment(std::span<const DiskList> members, const DiskList& disks) {
  if (!KeepsLimits(disks)) return false;
  return members.empty() || std::ranges::any_of(members.front(), [&](DiskIndex disk) {
           DiskList extended_disks = disks;
           extended_disks.push_back(disk);
           return HasAssignment(members.subspan(1), extended_disks);
         });
}

TEST(ColdLayoutTest, AcceptsExactlyTheMembersThatAnExhaustiveSearchCanPlace) {
  constexpr DiskIndex kDiskCount = 36;
  DiskCatalog catalog;
  for (DiskIndex disk = 0; disk < kDiskCount; ++disk) {
    catalog.PutDisk(disk, {.rack = disk / 6, .zone = disk / 12, .server = disk / 2});
  }
  std::mt19937 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    ColdLayout layout(catalog, kRackLimit, kZoneLimit);
    std::vector<DiskList> members;
    for (int attempt = 0; attempt < 12; ++attempt) {
      DiskList& candidates = members.emplace_back(1 + random() % 3);
      for (DiskIndex& disk : candidates) disk = random() % kDiskCount;
      const bool is_expected = HasAssignment(members, {});
      ASSERT_EQ(layout.AddMember(candidates), is_expected) << "trial " << trial;
      if (!is_expected) members.pop_back();
      DiskList disks;
      for (size_t index = 0; index < members.size(); ++index) {
        disks.push_back(layout.GetDisk(index));
        ASSERT_NE(std::ranges::count(members[index], disks.back()), 0);
      }
      ASSERT_TRUE(KeepsLimits(disks));
    }
  }
}

}  // namespace
}  // namespace rackfs
