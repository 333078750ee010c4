// A failed sync of one file, which may have discarded the cached writes of others.
#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class FailedFlushTest : public ChunkserverTest {
 protected:
  FailedFlushTest() { WriteSealedChunk({&first_}, 10); }

  void FailOneSync() {
    first_.disk->GetConditions().failing_sync_count = 1;
    ASSERT_FALSE(Await(WriteFrame({&first_}, MakeChunk(1000), 0, 1000)).ok());
  }
};

TEST_F(FailedFlushTest, UnsyncedBytesOfAnotherReplicaAreNotAcknowledged) {
  const TestChunk chunk = MakeChunk(2 * kMiB);
  const Buffer frame = Buffer::CopyFrom(chunk.data.substr(0, kMiB));
  auto request = MakeWriteRequest({&first_}, chunk.id, 0, frame.GetView());
  request.set_defers_sync(true);
  ASSERT_OK(Await(Call(kWriteChunkMethod, first_, request, frame)));
  FailOneSync();
  const absl::Status status = Await(WriteFrame({&first_}, chunk, kMiB, kMiB));
  EXPECT_EQ(GetDetail(status, ErrorDetail::kDiskId), first_.disk_id);
  EXPECT_OK(Await(WriteFrame({&first_}, MakeChunk(1000), 0, 1000)));
}

TEST_F(FailedFlushTest, SealReadsAReplicaThatWasOpen) {
  chunk_capacity_ = kMiB;
  const TestChunk intact_chunk = WriteChunk({&first_}, MakeChunk(kMiB));
  const TestChunk damaged_chunk = WriteChunk({&first_}, MakeChunk(kMiB));
  FailOneSync();
  ASSERT_OK(first_.disk->FlipBit(first_.FindReplicaPath(damaged_chunk), 8192));
  EXPECT_EQ(Await(Seal(first_, damaged_chunk)), kDamaged);
  EXPECT_EQ(Await(Seal(first_, intact_chunk)), kOk);
  EXPECT_EQ(Await(Verify(first_, intact_chunk)), kOk);
}

TEST_F(FailedFlushTest, RunningCopyFails) {
  const TestChunk chunk = WriteSealedChunk({&second_}, 4 * kMiB);
  const auto reply = StartTask(
      runtime_,
      Call(kRepairReplicasMethod, first_, MakeRepairRequest(first_, {chunk}, {&second_}, kMiB)));
  world_.RunFor(3500ms);
  FailOneSync();
  EXPECT_EQ(Await(reply.TakeValue())->value().header.outcomes(0), kRetry);
}

TEST_F(FailedFlushTest, SyncThatOverlapsAFailingOneIsNotAcknowledged) {
  const TestChunk slow_chunk = WriteChunk({&first_}, MakeChunk(1000));
  const TestChunk chunk = MakeChunk(2000);
  WriteChunk({&first_}, chunk.GetPrefix(1000));
  const TestChunk extended_chunk{slow_chunk.id, slow_chunk.data + chunk.data};
  DiskConditions& conditions = first_.disk->GetConditions();
  conditions.sync_latency = 400ms;
  const auto slow_write = StartTask(runtime_, WriteFrame({&first_}, extended_chunk, 1000, 1000));
  world_.RunFor(20ms);
  conditions.sync_latency = 1ms;
  const uint64_t sync_count = first_.disk->GetCounters().sync_count;
  const auto write = StartTask(runtime_, WriteFrame({&first_}, chunk, 1000, 1000));
  world_.RunFor(20ms);
  ASSERT_GT(first_.disk->GetCounters().sync_count, sync_count);

  conditions.failing_sync_count = 1;

  EXPECT_FALSE(Await(slow_write.TakeValue())->ok());
  EXPECT_FALSE(Await(write.TakeValue())->ok());
}

}  // namespace
}  // namespace rackfs
