#include "chunkserver/disk/write_credits.h"

#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class WriteCreditsTest : public ChunkserverTest {
 protected:
  WriteCreditsTest() { credits_.SetCapacity(2 * kWriteBurstBytes); }

  bool AcquireCredit(TeamId team_id, ChunkId chunk_id, Duration timeout = 1ms) {
    return Await(credits_.AcquireCredit({team_id, chunk_id, 0, kWriteBurstBytes},
                                        runtime_.GetTime() + timeout))
        .value();
  }

  WriteCredits credits_{runtime_, 150'000'000};
};

TEST_F(WriteCreditsTest, GrantsInArrivalOrderWhenABurstIsDurable) {
  for (const ChunkId chunk_id : {1, 2, 3, 4}) EXPECT_EQ(AcquireCredit(1, chunk_id), chunk_id <= 2);
  EXPECT_TRUE(credits_.IsContended());
  credits_.RecordDurableFrame(1, kMiB, /*is_stream=*/true);
  EXPECT_FALSE(AcquireCredit(1, 3));
  credits_.RecordDurableFrame(1, kWriteBurstBytes, /*is_stream=*/true);
  EXPECT_FALSE(AcquireCredit(1, 4));
  EXPECT_TRUE(AcquireCredit(1, 3));
}

TEST_F(WriteCreditsTest, TeamWithoutCreditsGetsTheNextOne) {
  for (ChunkId chunk_id = 1; chunk_id < 100; ++chunk_id) AcquireCredit(1, chunk_id);
  EXPECT_FALSE(AcquireCredit(2, 100));
  credits_.RecordDurableFrame(1, kWriteBurstBytes, /*is_stream=*/true);
  EXPECT_TRUE(AcquireCredit(2, 100));
}

TEST_F(WriteCreditsTest, UnusedCreditsExpire) {
  for (const ChunkId chunk_id : {1, 2}) EXPECT_TRUE(AcquireCredit(1, chunk_id));
  EXPECT_FALSE(AcquireCredit(1, 3, 1s));
  EXPECT_TRUE(AcquireCredit(1, 3));
}

TEST_F(WriteCreditsTest, SuspendedCreditIsResumedBeforeOtherRequests) {
  for (const ChunkId chunk_id : {1, 2}) EXPECT_TRUE(AcquireCredit(1, chunk_id));
  credits_.SuspendCredit({1, 1, 0, kWriteBurstBytes});
  EXPECT_TRUE(AcquireCredit(1, 3));
  for (const ChunkId chunk_id : {4, 1}) EXPECT_FALSE(AcquireCredit(1, chunk_id));
  credits_.RecordDurableFrame(2, kWriteBurstBytes, /*is_stream=*/true);
  EXPECT_FALSE(AcquireCredit(1, 4));
  EXPECT_TRUE(AcquireCredit(1, 1));
}

TEST_F(WriteCreditsTest, SingleStreamIsNotContended) {
  credits_.RecordDurableFrame(1, kMiB, /*is_stream=*/true);
  EXPECT_FALSE(credits_.IsContended());
  credits_.RecordDurableFrame(2, kMiB, /*is_stream=*/true);
  EXPECT_TRUE(credits_.IsContended());
}

}  // namespace
}  // namespace rackfs
