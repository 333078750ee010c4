#include "master/control/cluster_clock.h"

#include <algorithm>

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

TEST(ClusterClockTest, AdoptsAStepOnlyAfterItHasOutlastedTheSamples) {
  for (const int64_t step_ms : {-3'600'000, 3'600'000}) {
    ClusterClock clock(0, 1s);
    const TimePoint start_time;
    clock.AddSamples({0, 0, 0}, 3, start_time);

    clock.AddSamples({step_ms, step_ms, 0}, 3, start_time + 1s);
    clock.AddSamples({step_ms, step_ms, 0}, 3, start_time + 2s);
    EXPECT_EQ(clock.GetOffsets(),
              (ClusterTime{std::min<int64_t>(0, step_ms), 0, std::max<int64_t>(0, step_ms)}));
    clock.AddSamples({step_ms, 0}, 3, start_time + 2100ms);
    EXPECT_EQ(clock.GetOffsets(), ClusterTime());

    clock.AddSamples({step_ms, step_ms}, 3, start_time + 3s);
    EXPECT_EQ(clock.GetOffsets().median_ms, 0);
    clock.AddSamples({step_ms, step_ms}, 3, start_time + 5s);
    EXPECT_EQ(clock.GetOffsets(), ClusterTime() + step_ms);
  }
}

}  // namespace
}  // namespace rackfs
