#include "rpc/silence_detector.h"

#include <gtest/gtest.h>

#include "rpc/rpc_client.h"

namespace rackfs {
namespace {

// Returns the time until a peer counts as silent. The counts are of the segments that were lost
// before and after its last acknowledgement.
Duration MeasureDetectionTime(uint64_t earlier_loss_count, uint64_t later_loss_count) {
  SilenceDetector detector;
  TimePoint now;
  TransportState state{.lost_segment_count = earlier_loss_count};
  for (int count = 0; count < 3; ++count) {
    state.received_bytes = ++state.acknowledged_bytes;
    detector.RecordSample(now += SilenceDetector::kSampleInterval, state);
  }
  state.lost_segment_count += later_loss_count;
  const TimePoint start_time = now;
  while (detector.GetSilence() < kDefaultSilenceTimeout && now < start_time + 1min) {
    detector.RecordSample(now += SilenceDetector::kSampleInterval, state);
  }
  return now - start_time;
}

TEST(SilenceDetectorTest, RetransmissionsToASilentPeerDoNotDelayTheDetection) {
  EXPECT_LT(MeasureDetectionTime(0, 5), 1s);
}

TEST(SilenceDetectorTest, LossyPathGetsTimeForFourRetransmissionTimeouts) {
  EXPECT_GT(MeasureDetectionTime(5, 0), 3s);
  EXPECT_LT(MeasureDetectionTime(5, 0), 6s);
}

}  // namespace
}  // namespace rackfs
