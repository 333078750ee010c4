#include "common/percentile.h"

#include <vector>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(PercentileTest, ReturnsTheNearestRank) {
  const std::vector values = {10, 20, 30, 40};
  EXPECT_EQ(GetPercentile(values, 1), 10);
  EXPECT_EQ(GetPercentile(values, 50), 20);
  EXPECT_EQ(GetPercentile(values, 51), 30);
  EXPECT_EQ(GetPercentile(values, 100), 40);
}

}  // namespace
}  // namespace rackfs
