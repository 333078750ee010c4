#include <vector>

#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class SpinningDiskTest : public ChunkserverTest {
 protected:
  SpinningDiskTest() { first_.disk->GetConditions().seek_time = 8ms; }

  Task<absl::Status> WriteBurstFrame(const TestChunk& chunk, uint64_t offset, Duration delay) {
    co_await runtime_.Sleep(delay);
    const Buffer frame = Buffer::CopyFrom(chunk.data.substr(offset, kMiB));
    auto request = MakeWriteRequest({&first_}, chunk.id, offset, frame.GetView());
    request.set_has_more_frames(offset + kMiB < chunk.data.size());
    co_return (co_await Call(kWriteChunkMethod, first_, request, frame)).status();
  }
};

TEST_F(SpinningDiskTest, FramesOfOneAppendShareOneSync) {
  const TestChunk chunk = MakeChunk(4 * kMiB);
  const uint64_t initial_sync_count = first_.disk->GetCounters().sync_count;
  std::vector<Task<absl::Status>> writes;
  for (const int index : {0, 1, 2, 3}) {
    writes.push_back(WriteBurstFrame(chunk, index * kMiB, index * 30ms));
  }
  for (const absl::Status& status : Await(WaitForAll(runtime_, std::move(writes)))) {
    EXPECT_OK(status);
  }
  // One is for the directory.
  EXPECT_EQ(first_.disk->GetCounters().sync_count - initial_sync_count, 2);
}

TEST_F(SpinningDiskTest, EverySealReleasesThePreallocatedSpace) {
  for (const bool is_full : {false, true}) {
    for (const bool has_crashed : {false, true}) {
      SCOPED_TRACE(absl::StrFormat("is_full=%d has_crashed=%d", is_full, has_crashed));
      chunk_capacity_ = is_full ? 3 * kMiB : kMaxChunkBytes;
      const TestChunk chunk = WriteChunk({&first_}, MakeChunk(3 * kMiB), kMiB);
      if (has_crashed) CyclePower(first_);
      EXPECT_GT(first_.disk->GetPreallocatedBytes(), chunk.data.size());
      EXPECT_EQ(Await(Seal(first_, chunk)), kOk);
      EXPECT_EQ(first_.disk->GetPreallocatedBytes(), 0);
      EXPECT_EQ(Await(Verify(first_, chunk)), kOk);
    }
  }
}

TEST_F(SpinningDiskTest, PreallocatesNothingOnANearlyFullDiskOrOnFlash) {
  WriteSealedChunk({&first_}, 96 * kMiB, kMaxFrameBytes);
  first_.disk->GetConditions().capacity_bytes = 101 * kMiB;
  second_.disk->GetConditions().sync_latency = 200us;
  third_.disk->GetConditions().seek_time = 8ms;
  WriteChunk(chain_, MakeChunk(2 * kMiB), kMiB);
  EXPECT_EQ(first_.disk->GetPreallocatedBytes(), 0);
  EXPECT_EQ(second_.disk->GetPreallocatedBytes(), 0);
  EXPECT_GT(third_.disk->GetPreallocatedBytes(), 0);
}

}  // namespace
}  // namespace rackfs
