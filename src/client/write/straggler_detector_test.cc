#include "client/write/straggler_detector.h"

#include <gtest/gtest.h>

#include "common/constants.h"

namespace rackfs {
namespace {

constexpr TimePoint kStart;

StragglerDetector MakeDetector(Duration latency) {
  StragglerDetector detector;
  detector.RecordAcknowledgement(kStart + 1ms, kStart + 1ms + latency, kMiB);
  return detector;
}

TEST(StragglerDetectorTest, LeavesOnlyADistantChainThatIsLateAndOvertaken) {
  EXPECT_TRUE(MakeDetector(200ms).TryLeaveChain(kStart, kStart + 1s, 30ms));
  EXPECT_FALSE(MakeDetector(200ms).TryLeaveChain(kStart, kStart + 1s, 1ms));
  EXPECT_FALSE(MakeDetector(200ms).TryLeaveChain(kStart, kStart + 1s, 80ms));
  EXPECT_FALSE(MakeDetector(500ms).TryLeaveChain(kStart, kStart + 1s, 30ms));
  EXPECT_FALSE(MakeDetector(200ms).TryLeaveChain(kStart + 2ms, kStart + 1s, 30ms));
}

TEST(StragglerDetectorTest, DeliveredBytesLimitTheChainsThatAreLeft) {
  StragglerDetector detector = MakeDetector(200ms);
  const auto try_leave_chain = [&] { return detector.TryLeaveChain(kStart, kStart + 1s, 30ms); };
  EXPECT_TRUE(try_leave_chain());
  EXPECT_TRUE(try_leave_chain());
  EXPECT_FALSE(try_leave_chain());

  detector.RecordAcknowledgement(kStart + 1ms, kStart + 200ms, 512 * kMiB);

  EXPECT_TRUE(try_leave_chain());
  EXPECT_FALSE(try_leave_chain());
}

}  // namespace
}  // namespace rackfs
