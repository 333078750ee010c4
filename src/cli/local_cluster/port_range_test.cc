#include "cli/local_cluster/port_range.h"

#include "common/testing.h"

namespace rackfs {
namespace {

TEST(PortRangeTest, DoesNotReturnReservedRangeAgain) {
  constexpr uint32_t kPortCount = 15;
  ASSERT_OK_AND_ASSIGN(const uint32_t first, ReservePortRange(kPortCount));
  ASSERT_OK_AND_ASSIGN(const uint32_t second, ReservePortRange(kPortCount));

  EXPECT_TRUE(first + kPortCount <= second || second + kPortCount <= first);
}

}  // namespace
}  // namespace rackfs
