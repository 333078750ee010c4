#include "master/control/placement/file_capacity.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(FileCapacityTest, IsAThirdOfTheSpaceOfSimilarRacks) {
  EXPECT_EQ(ComputeFileCapacity({30, 30, 30}), 30);
  EXPECT_EQ(ComputeFileCapacity({20, 40, 30, 30}), 40);
}

TEST(FileCapacityTest, CountsOneCopyPerRack) {
  EXPECT_EQ(ComputeFileCapacity({40, 400, 40}), 40);
  EXPECT_EQ(ComputeFileCapacity({40, 400, 40, 40}), 60);
  EXPECT_EQ(ComputeFileCapacity({10, 400, 400, 10}), 20);
  EXPECT_EQ(ComputeFileCapacity({400, 400, 0}), 0);
  EXPECT_EQ(ComputeFileCapacity({400, 400}), 0);
}

}  // namespace
}  // namespace rackfs
