#include "chunkserver/finding_queue.h"

#include "common/testing.h"

namespace rackfs {
namespace {

TEST(FindingQueueTest, StaysBoundedWhileNoLeaderCollectsAndAcceptsMoreAfterwards) {
  FindingQueue queue;
  for (ChunkId chunk_id = 1; chunk_id <= 100'000; ++chunk_id) {
    queue.AddFinding(1, chunk_id, proto::REPLICA_OUTCOME_DAMAGED);
  }
  const proto::CollectFindingsResponse response = queue.CollectFindings(0);
  ASSERT_EQ(response.findings_size(), 4096);

  queue.CollectFindings(response.findings().rbegin()->sequence());
  EXPECT_FALSE(queue.HasFindings());
  queue.AddFinding(1, 100'000, proto::REPLICA_OUTCOME_DAMAGED);
  EXPECT_TRUE(queue.HasFindings());
}

}  // namespace
}  // namespace rackfs
