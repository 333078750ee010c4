#include "chunkserver/testing.h"

namespace rackfs {
namespace {

using PartialCopyTest = ChunkserverTest;

// A job outlives its request, so it can overlap the job with which the leader replaces it.
TEST_F(PartialCopyTest, DoesNotReplaceACompleteReplicaThatALaterJobHasInstalled) {
  const TestChunk chunk = WriteSealedChunk({&second_, &third_}, 4 * kMiB);
  ASSERT_OK(second_.disk->FlipBit(second_.FindReplicaPath(chunk), 8192));
  auto request = MakeRepairRequest(first_, {chunk}, {&second_}, kMiB);
  request.set_allows_partial_copy(true);
  const uint64_t initial_bytes = first_.disk->GetCounters().written_bytes;
  const auto partial_copy = StartTask(runtime_, Call(kRepairReplicasMethod, first_, request));
  ASSERT_TRUE(world_.RunUntil(
      [&] { return first_.disk->GetCounters().written_bytes > initial_bytes + kMiB; }, 10s));

  ASSERT_EQ(Await(Repair(first_, chunk, {&third_}, request.placement_log_index() + 1)), kOk);
  ASSERT_FALSE(partial_copy.IsSet());
  EXPECT_EQ(Await(partial_copy.TakeValue())->value().header.outcomes(0),
            proto::REPLICA_OUTCOME_RETRY);
  EXPECT_EQ(Await(Verify(first_, chunk)), kOk);
}

}  // namespace
}  // namespace rackfs
