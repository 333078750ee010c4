#include "client/write/straggler_detector.h"

#include <gtest/gtest.h>

#include "common/constants.h"

namespace rackfs {
namespace {

constexpr TimePoint kStart;
constexpr double kChainRate = 100e6;

StragglerDetector MakeDetector(Duration latency) {
  StragglerDetector detector;
  detector.RecordAcknowledgement(kStart + 1ms, kStart + 1ms + latency, kMiB, kChainRate);
  return detector;
}

TEST(StragglerDetectorTest, LeavesOnlyADistantChainThatIsLateAndOvertaken) {
  EXPECT_TRUE(MakeDetector(200ms).TryLeaveChain(kStart, kStart + 1s, 30ms, kChainRate));
  EXPECT_FALSE(MakeDetector(200ms).TryLeaveChain(kStart, kStart + 1s, 1ms, kChainRate));
  EXPECT_FALSE(MakeDetector(200ms).TryLeaveChain(kStart, kStart + 1s, 80ms, kChainRate));
  EXPECT_FALSE(MakeDetector(500ms).TryLeaveChain(kStart, kStart + 1s, 30ms, kChainRate));
  EXPECT_FALSE(MakeDetector(200ms).TryLeaveChain(kStart + 2ms, kStart + 1s, 30ms, kChainRate));
}

TEST(StragglerDetectorTest, LeavesAChainFarBelowTheMeanRateAlthoughNoFrameHasOvertakenIt) {
  StragglerDetector detector;
  for (int index = 0; index < 64; ++index) {
    detector.RecordAcknowledgement(kStart, kStart + 500ms, kMiB, kChainRate);
  }
  const TimePoint send_time = kStart + 1s;

  EXPECT_FALSE(detector.TryLeaveChain(send_time, send_time + 700ms, 30ms, /*chain_rate=*/0));
  EXPECT_FALSE(detector.TryLeaveChain(send_time, send_time + 700ms, 30ms, kChainRate / 2));
  EXPECT_FALSE(detector.TryLeaveChain(send_time, send_time + 300ms, 30ms, kChainRate / 4));
  EXPECT_TRUE(detector.TryLeaveChain(send_time, send_time + 700ms, 30ms, kChainRate / 4));
}

TEST(StragglerDetectorTest, DeliveredBytesLimitTheChainsThatAreLeft) {
  StragglerDetector detector = MakeDetector(200ms);
  const auto try_leave_chain = [&] {
    return detector.TryLeaveChain(kStart, kStart + 1s, 30ms, kChainRate);
  };
  EXPECT_TRUE(try_leave_chain());
  EXPECT_TRUE(try_leave_chain());
  EXPECT_FALSE(try_leave_chain());

  detector.RecordAcknowledgement(kStart + 1ms, kStart + 200ms, 512 * kMiB, kChainRate);

  EXPECT_TRUE(try_leave_chain());
  EXPECT_FALSE(try_leave_chain());
}

}  // namespace
}  // namespace rackfs
