#include "client/burst_detector.h"

#include <random>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(BurstDetectorTest, ClosedLoopStaysABurstUntilItsDepthIsExceeded) {
  BurstDetector detector;
  TimePoint now;
  for (uint64_t pending_count = 1; pending_count <= 32; ++pending_count) {
    detector.RecordStart(now, pending_count);
  }
  for (int index = 0; index < 600; ++index) {
    ASSERT_TRUE(detector.IsInBurst(now += 100ms));
    detector.RecordStart(now, 32);
  }
  detector.RecordStart(now += 100ms, 33);
  EXPECT_FALSE(detector.IsInBurst(now));
}

TEST(BurstDetectorTest, BurstEndsWhenFewOperationsFollow) {
  BurstDetector detector;
  TimePoint now;
  for (uint64_t pending_count = 1; pending_count <= 32; ++pending_count) {
    detector.RecordStart(now, pending_count);
  }
  for (int index = 0; index < 11; ++index) detector.RecordStart(now += 1s, 1);
  EXPECT_FALSE(detector.IsInBurst(now));
}

TEST(BurstDetectorTest, GroupsThatOnlyAddToABacklogAreNoBurst) {
  BurstDetector detector;
  TimePoint now;
  uint64_t pending_count = 0;
  for (int group = 0; group < 10; ++group, now += 1s) {
    for (int index = 0; index < 8; ++index) detector.RecordStart(now, ++pending_count);
    EXPECT_EQ(detector.IsInBurst(now), group == 0);
  }
}

TEST(BurstDetectorTest, PoissonArrivalsAreRarelyABurst) {
  for (const double rate : {2.0, 20.0, 200.0}) {
    BurstDetector detector;
    std::mt19937_64 generator(static_cast<uint64_t>(rate));
    std::exponential_distribution<double> interval_seconds(rate);
    TimePoint now;
    int burst_count = 0;
    for (uint64_t pending_count = 1; pending_count <= 10'000; ++pending_count) {
      detector.RecordStart(now += FromSeconds(interval_seconds(generator)), pending_count);
      burst_count += detector.IsInBurst(now) ? 1 : 0;
    }
    EXPECT_LT(burst_count, 50) << rate;
  }
}

}  // namespace
}  // namespace rackfs
