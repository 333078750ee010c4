#include "master/control/placement/cold_code.h"

#include <gmock/gmock.h>

namespace rackfs {
namespace {

using testing::HasSubstr;

DiskCatalog CreateCatalog(uint32_t rack_count, uint32_t servers_per_rack, uint32_t zone_count = 0) {
  DiskCatalog catalog;
  for (DiskIndex disk = 0; disk < rack_count * servers_per_rack; ++disk) {
    DiskView view = {.rack = disk % rack_count, .server = disk};
    if (zone_count > 0) view.zone = view.rack % zone_count;
    catalog.PutDisk(disk, view);
  }
  return catalog;
}

std::string DescribeCode(const DiskCatalog& catalog) {
  const absl::StatusOr<ColdCode> code = ChooseColdCode(catalog);
  return code.ok() ? code->Describe() : std::string(code.status().message());
}

TEST(ColdCodeTest, FollowsTheRacks) {
  EXPECT_EQ(DescribeCode(CreateCatalog(400, 30)), "RS(20,8), at most 1 in a rack");
  EXPECT_EQ(DescribeCode(CreateCatalog(20, 30)), "RS(12,6), at most 1 in a rack");
  EXPECT_EQ(DescribeCode(CreateCatalog(18, 30)), "RS(12,6), at most 2 in a rack");
  EXPECT_EQ(DescribeCode(CreateCatalog(10, 3)), "RS(12,6), at most 2 in a rack");
  EXPECT_EQ(DescribeCode(CreateCatalog(5, 30)), "RS(10,6), at most 4 in a rack");
  EXPECT_EQ(DescribeCode(CreateCatalog(5, 3)), "RS(6,6), at most 3 in a rack");
  EXPECT_THAT(DescribeCode(CreateCatalog(3, 30)), HasSubstr("90 servers in 3 racks"));
  EXPECT_THAT(DescribeCode(CreateCatalog(4, 3)), HasSubstr("but has 9"));
}

TEST(ColdCodeTest, SurvivesAZoneAndTwoMoreServers) {
  EXPECT_EQ(DescribeCode(CreateCatalog(120, 10, 6)),
            "RS(20,8), at most 1 in a rack and 6 in a zone");
  EXPECT_EQ(DescribeCode(CreateCatalog(10, 3, 5)), "RS(12,6), at most 2 in a rack and 4 in a zone");
  EXPECT_EQ(DescribeCode(CreateCatalog(120, 10, 4)),
            "RS(16,8), at most 1 in a rack and 6 in a zone");
  EXPECT_EQ(DescribeCode(CreateCatalog(12, 3, 3)), "RS(10,8), at most 2 in a rack and 6 in a zone");
  EXPECT_THAT(DescribeCode(CreateCatalog(20, 10, 2)), HasSubstr("2 zones"));
  EXPECT_EQ(DescribeCode(CreateCatalog(10, 3, 1)), "RS(12,6), at most 2 in a rack");
}

TEST(ColdCodeTest, OutageKeepsTheCodeButDrainChangesIt) {
  DiskCatalog catalog = CreateCatalog(19, 1);
  catalog.PutDisk(0, {.condition = DiskCondition::kDead});
  EXPECT_EQ(DescribeCode(catalog), "RS(12,6), at most 1 in a rack");
  catalog.PutDisk(0, {.is_draining = true});
  EXPECT_EQ(DescribeCode(catalog), "RS(10,6), at most 1 in a rack");
}

TEST(ColdCodeTest, ParityTakesTheLastFreeServers) {
  const DiskCatalog catalog = CreateCatalog(18, 1);
  ColdLayout layout(catalog, 1, 0);
  for (DiskIndex disk = 0; disk < 12; ++disk) layout.AddMember({&disk, 1});
  const auto get_zero = [](uint64_t) { return 0; };
  EXPECT_THAT(PlaceColdParity(catalog, layout, 6, get_zero).value(),
              testing::UnorderedElementsAre(12, 13, 14, 15, 16, 17));
  EXPECT_TRUE(absl::IsUnavailable(PlaceColdParity(catalog, layout, 7, get_zero).status()));
}

}  // namespace
}  // namespace rackfs
