#include "common/crc32c.h"

#include <string>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(Crc32cTest, MatchesStandardCheckValue) {
  EXPECT_EQ(ComputeCrc32c("123456789"), 0xe3069283);
  EXPECT_EQ(ComputeCrc32c(""), 0u);
}

TEST(Crc32cTest, CombinesAtEverySplitOffset) {
  std::string bytes;
  for (int index = 0; index < 1000; ++index) bytes.push_back(static_cast<char>(index * 37));
  for (size_t offset = 0; offset <= bytes.size(); ++offset) {
    const std::string second = bytes.substr(offset);
    ASSERT_EQ(
        CombineCrc32c(ComputeCrc32c(bytes.substr(0, offset)), ComputeCrc32c(second), second.size()),
        ComputeCrc32c(bytes));
  }
}

TEST(Crc32cTest, ComputesChecksumOfZerosWithoutData) {
  for (const size_t length : {0, 1, 32, 65537}) {
    EXPECT_EQ(ComputeZerosCrc32c(length), ComputeCrc32c(std::string(length, '\0')));
  }
}

}  // namespace
}  // namespace rackfs
