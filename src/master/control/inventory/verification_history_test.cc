#include "master/control/inventory/verification_history.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(VerificationHistoryTest, ChangesOnlyTheRecordedSlots) {
  VerificationHistory history(1);
  history.RecordVerification(10, 19, 2);
  history.RecordVerification(15, VerificationHistory::kLastSlot, 3);
  history.RecordVerification(0, 10, 4);
  proto::ScrubHistory stored;
  history.SaveRanges(stored);
  VerificationHistory loaded(0);
  loaded.LoadRanges(stored);
  for (const auto& [slot, expected_ms] : {std::pair{0, 4}, {10, 4}, {11, 2}, {14, 2}, {15, 3}}) {
    EXPECT_EQ(loaded.GetVerificationUnixMs(slot), expected_ms);
  }
}

TEST(VerificationHistoryTest, MergedRangesErrEarlyByAFractionOfThePass) {
  constexpr int64_t kSlotCount = 5000;
  VerificationHistory history(0);
  for (int64_t time_ms = 0; time_ms < 4 * kSlotCount; ++time_ms) {
    const ChunkSlot slot = time_ms % kSlotCount;
    if (time_ms >= kSlotCount) {
      ASSERT_LE(history.GetVerificationUnixMs(slot), time_ms - kSlotCount);
      ASSERT_GE(history.GetVerificationUnixMs(slot), time_ms - kSlotCount - kSlotCount / 20);
    }
    history.RecordVerification(slot, slot, time_ms);
  }
  proto::ScrubHistory stored;
  history.SaveRanges(stored);
  EXPECT_LE(stored.ranges_size(), VerificationHistory::kMaxRangeCount);
}

}  // namespace
}  // namespace rackfs
