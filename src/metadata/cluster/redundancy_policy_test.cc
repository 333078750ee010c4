#include "metadata/cluster/redundancy_policy.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(RedundancyPolicyTest, CopiesInOneRackCountOnce) {
  CopySpread spread;
  EXPECT_EQ(RedundancyPolicy::CountToleratedFailures(spread), -1);
  EXPECT_TRUE(spread.AddCopy({.rack = 0}));
  EXPECT_FALSE(spread.AddCopy({.rack = 0}));
  EXPECT_TRUE(spread.AddCopy({.rack = 1}));
  EXPECT_EQ(RedundancyPolicy::CountToleratedFailures(spread), 1);
  EXPECT_FALSE(kStandardRedundancy.IsSatisfied(spread));
  EXPECT_TRUE(spread.AddCopy({.rack = 2}));
  EXPECT_TRUE(kStandardRedundancy.IsSatisfied(spread));
}

TEST(RedundancyPolicyTest, RackWithoutAZoneIsAZoneOfItsOwn) {
  CopySpread spread;
  spread.AddCopy({.rack = 0});
  spread.AddCopy({.rack = 1, .zone = 0});
  spread.AddCopy({.rack = 2, .zone = 0});
  EXPECT_EQ(spread.GetRackCount(), 3U);
  EXPECT_EQ(spread.GetZoneCount(), 2U);
}

}  // namespace
}  // namespace rackfs
