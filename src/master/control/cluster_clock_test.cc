#include "master/control/cluster_clock.h"

#include "common/testing.h"

namespace rackfs {
namespace {

TEST(ClusterClockTest, RequiresAMajority) {
  EXPECT_EQ(CombineClocks({}, 0), std::nullopt);
  EXPECT_EQ(CombineClocks({100}, 3), std::nullopt);
  EXPECT_EQ(CombineClocks({100, 100}, 5), std::nullopt);
}

TEST(ClusterClockTest, AllClocksYieldTheMedian) {
  EXPECT_EQ(CombineClocks({100}, 1), (ClusterTime{100, 100, 100}));
  EXPECT_EQ(CombineClocks({900, 100, 1, 100, 100}, 5), (ClusterTime{100, 100, 100}));
}

TEST(ClusterClockTest, BoundsIncludeTheTrueTimeDespiteAWrongMinority) {
  EXPECT_EQ(CombineClocks({100, 1}, 3), (ClusterTime{1, 1, 100}));
  EXPECT_EQ(CombineClocks({900, 100, 900}, 5), (ClusterTime{100, 900, 900}));
  EXPECT_EQ(CombineClocks({1, 100, 1, 100}, 5), (ClusterTime{1, 1, 100}));
}

TEST(ClusterClockTest, EvenGroupIgnoresAWrongMinority) {
  const ClusterTime exact = {100, 100, 100};
  for (const int64_t wrong_ms : {1, 900}) {
    EXPECT_EQ(CombineClocks({wrong_ms, 100, 100, 100}, 4), exact);
    EXPECT_EQ(CombineClocks({wrong_ms, 100, 100}, 4, exact), exact);
    EXPECT_EQ(CombineClocks({wrong_ms, wrong_ms, 100, 100, 100, 100}, 6), exact);
    EXPECT_EQ(CombineClocks({wrong_ms, wrong_ms, 100, 100}, 6, exact), exact);
  }
}

TEST(ClusterClockTest, BoundsIncludeTheTrueTimeIfHalfOfTheClocksAreWrong) {
  EXPECT_EQ(CombineClocks({100, 100}, 4), std::nullopt);
  EXPECT_EQ(CombineClocks({900, 900, 100, 100}, 4), (ClusterTime{100, 100, 900}));
  EXPECT_EQ(CombineClocks({1, 1, 100, 100}, 4), (ClusterTime{1, 1, 100}));
}

TEST(ClusterClockTest, PreviousResultReplacesAbsentClocks) {
  const ClusterTime exact = {100, 100, 100};
  EXPECT_EQ(CombineClocks({100, 900}, 3, exact), exact);
  EXPECT_EQ(CombineClocks({1}, 3, exact), exact);
  EXPECT_EQ(CombineClocks({900, 900, 100}, 5, exact), exact);
  EXPECT_EQ(CombineClocks({1, 100}, 3, ClusterTime{1, 1, 100}), (ClusterTime{1, 1, 100}));
}

TEST(ClusterClockTest, MajorityOfCurrentClocksOverridesThePreviousResult) {
  EXPECT_EQ(CombineClocks({100, 100}, 3, ClusterTime{900, 900, 900}), (ClusterTime{100, 100, 100}));
}

}  // namespace
}  // namespace rackfs
