#include "common/master_racks.h"

#include <gmock/gmock.h>

namespace rackfs {
namespace {

using testing::HasSubstr;
using testing::Optional;

// Each letter of `letters` is the rack of one master.
MasterRacks MakeRacks(std::string_view letters) {
  MasterRacks racks;
  for (const char letter : letters) racks.AddMaster({letter});
  return racks;
}

TEST(MasterRacksTest, RefusesAMajorityInOneRack) {
  for (const char* letters : {"a", "abc", "aabc", "aabbcc"}) {
    EXPECT_TRUE(MakeRacks(letters).Validate().ok()) << letters;
  }
  for (const char* letters : {"aa", "baa", "abaca"}) {
    EXPECT_THAT(MakeRacks(letters).Validate().ToString(), HasSubstr("in rack a")) << letters;
  }
}

TEST(MasterRacksTest, DescribesTheRackLossThatStopsTheGroup) {
  for (const char* letters : {"abcd", "abcde", "aabbcc"}) {
    EXPECT_EQ(MakeRacks(letters).DescribeOutageRisk(), std::nullopt) << letters;
  }
  for (const char* letters : {"abc", "aabbc", "aabcd"}) {
    EXPECT_THAT(MakeRacks(letters).DescribeOutageRisk(),
                Optional(HasSubstr("is down and another master restarts")));
  }
  EXPECT_THAT(MakeRacks("abbc").DescribeOutageRisk(), Optional(HasSubstr("rack b is down, until")));
}

}  // namespace
}  // namespace rackfs
