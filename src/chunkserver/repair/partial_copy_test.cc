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

TEST_F(PartialCopyTest, IsStoredBesideATruncatedFile) {
  const TestChunk chunk = WriteSealedChunk({&first_, &second_}, kMiB);
  const std::string truncated_path = first_.FindReplicaPath(chunk);
  ASSERT_OK(first_.disk->TruncateFile(truncated_path, 100 * kKiB));
  ASSERT_OK(second_.disk->FlipBit(second_.FindReplicaPath(chunk), kMiB));
  RestartNode(first_);
  auto request = MakeRepairRequest(first_, {chunk}, {&second_}, 20 * kMiB);
  request.set_placement_log_index(12);
  request.set_allows_partial_copy(true);
  EXPECT_EQ(Await(Call(kRepairReplicasMethod, first_, request))->header.outcomes(0),
            proto::REPLICA_OUTCOME_PARTIAL);
  CyclePower(first_);
  EXPECT_TRUE(HasContent(first_, chunk.GetPrefix(kMiB - kBlockBytes)));
  EXPECT_OK(first_.disk->ReadFile(truncated_path));
}

TEST_F(PartialCopyTest, DoesNotPaceRangesThatNoSourceHas) {
  const TestChunk chunk = WriteSealedChunk({&second_}, 16 * kMiB);
  ASSERT_OK(second_.disk->TruncateFile(second_.FindReplicaPath(chunk), 0));
  RestartNode(second_);
  auto request = MakeRepairRequest(first_, {chunk}, {&second_}, kMiB);
  request.set_allows_partial_copy(true);
  const TimePoint start_time = world_.GetTime();
  EXPECT_EQ(Await(Call(kRepairReplicasMethod, first_, request))->header.outcomes(0), kDamaged);
  EXPECT_LT(world_.GetTime() - start_time, 500ms);
}

}  // namespace
}  // namespace rackfs
