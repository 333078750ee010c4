#include "client/read/read_window.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

constexpr uint64_t kWindowBytes = 600 * kMiB;

TEST(LeadBytesTest, StreamThatOneExtentCanSupplyReadsAheadByItsWindow) {
  for (const uint64_t remaining_bytes : {kMiB, 256 * kMiB, UINT64_MAX}) {
    EXPECT_EQ(ComputeLeadBytes(kWindowBytes, /*width=*/1, remaining_bytes), kWindowBytes);
    EXPECT_EQ(ComputeLeadBytes(kWindowBytes, /*width=*/6, remaining_bytes), kWindowBytes);
  }
}

TEST(LeadBytesTest, WiderStreamStartsLongRemaindersEarlierAndShortOnesLater) {
  EXPECT_GT(ComputeLeadBytes(kWindowBytes, /*width=*/20, 256 * kMiB), kWindowBytes + 256 * kMiB);
  EXPECT_LT(ComputeLeadBytes(kWindowBytes, /*width=*/20, 32 * kMiB), kWindowBytes);
}

TEST(LeadBytesTest, IsBetweenHalfAWindowAndFourWindows) {
  EXPECT_GE(ComputeLeadBytes(kWindowBytes, kMaxTransferWidth, 1), kWindowBytes / 2);
  EXPECT_LE(ComputeLeadBytes(kWindowBytes, kMaxTransferWidth, UINT64_MAX), 4 * kWindowBytes);
}

}  // namespace
}  // namespace rackfs
