#include "chunkserver/disk/stream_pacer.h"

#include <gtest/gtest.h>

#include "common/constants.h"

namespace rackfs {
namespace {

class StreamPacerTest : public ::testing::Test {
 protected:
  Duration ScheduleBurst(TeamId team_id, ChunkId chunk_id, uint64_t queued_bytes = 32 * kMiB) {
    return pacer_.ScheduleBurst(now_, team_id, chunk_id, queued_bytes, 96 * kMiB);
  }

  StreamPacer pacer_{150'000'000};
  TimePoint now_;
};

TEST_F(StreamPacerTest, DoesNotPauseAStreamBehindAShortQueue) {
  EXPECT_EQ(ScheduleBurst(1, 1, 8 * kMiB), Duration::zero());
}

TEST_F(StreamPacerTest, SpacesBurstsByTheirDiskTimeUpToTheLongestPause) {
  const Duration first_pause = ScheduleBurst(1, 1);
  EXPECT_NEAR(ToSeconds(ScheduleBurst(1, 2) - first_pause), 0.072, 0.002);
  EXPECT_EQ(ScheduleBurst(1, 1), first_pause);
  for (ChunkId chunk_id = 3; chunk_id < 200; ++chunk_id) ScheduleBurst(1, chunk_id);
  EXPECT_EQ(ScheduleBurst(1, 200), 8s);
  now_ += 8s;
  EXPECT_EQ(ScheduleBurst(1, 1), first_pause);
}

TEST_F(StreamPacerTest, TeamDoesNotWaitForAllBurstsOfAnother) {
  for (ChunkId chunk_id = 1; chunk_id < 100; ++chunk_id) ScheduleBurst(1, chunk_id);
  EXPECT_LT(ScheduleBurst(2, 100), 500ms);
}

TEST_F(StreamPacerTest, UsesTheMeasuredRateOfAFasterDisk) {
  pacer_.RecordWrite(80 * kMiB, 100ms);
  EXPECT_NEAR(ToSeconds(ScheduleBurst(1, 1)), 0.010, 0.001);
}

}  // namespace
}  // namespace rackfs
