#include "chunkserver/replica/replica_writer.h"

#include <memory>
#include <utility>
#include <vector>

#include <gmock/gmock.h>

#include "chunkserver/disk/disk_identity.h"
#include "chunkserver/testing.h"
#include "protocol/block_checksums.h"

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
      EXPECT_GT(first_.disk->GetPreallocatedBytes(), is_full ? 0 : chunk.data.size());
      EXPECT_EQ(Await(Seal(first_, chunk)), kOk);
      EXPECT_EQ(first_.disk->GetPreallocatedBytes(), 0);
      EXPECT_EQ(Await(Verify(first_, chunk)), kOk);
    }
  }
}

TEST_F(SpinningDiskTest, PreallocationGrowsWithTheFileUpToAFullReplica) {
  chunk_capacity_ = 256 * kMiB;
  WriteChunk({&first_}, MakeChunk(40 * kMiB), kMaxFrameBytes);
  EXPECT_GT(first_.disk->GetPreallocatedBytes(), chunk_capacity_ - 40 * kMiB);
  EXPECT_LT(first_.disk->GetPreallocatedBytes(), chunk_capacity_);
}

TEST_F(SpinningDiskTest, BulkReadsOfConsecutiveRecordsAreContiguous) {
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(4 * kMiB), kMiB);
  const auto measure_read_bytes = [&](uint64_t offset, uint64_t length) {
    const uint64_t initial_bytes = first_.disk->GetCounters().read_bytes;
    EXPECT_EQ(Await(Read(first_, chunk.id, offset, length)).value(),
              chunk.data.substr(offset, length));
    return first_.disk->GetCounters().read_bytes - initial_bytes;
  };
  EXPECT_EQ(measure_read_bytes(kMiB, kMiB), kSectorBytes + kMiB);
  EXPECT_EQ(measure_read_bytes(2 * kMiB, kMiB), kSectorBytes + kMiB);
  EXPECT_EQ(measure_read_bytes(3 * kMiB, kBlockBytes), kBlockBytes);
}

TEST_F(SpinningDiskTest, BulkReadSkipsAnUnreadableHeader) {
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(2 * kMiB), kMiB);
  ASSERT_OK(
      first_.disk->SetFileFaults(first_.FindReplicaPath(chunk),
                                 {.unreadable_offset = kSectorBytes + kMiB, .failure_delay = 2s}));
  timeout_ = 60s;
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_OK_AND_ASSIGN(const std::string data, Await(Read(first_, chunk.id, kMiB, kMiB)));
    EXPECT_TRUE(data == chunk.data.substr(kMiB));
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

TEST(ReplicaWriterTest, ReportsAWrittenBatchWhileLaterOnesAreQueued) {
  SimulatedWorld world;
  SimulatedDisk& simulated_disk = world.AddHost("host").AddDisk("/data");
  SimulatedProcess& process = world.StartProcess("host");
  const std::shared_ptr<Disk> disk = process.GetRuntime().OpenDisk("/data").value();
  ASSERT_OK(world.RunTask(process, FormatDisk(process.GetRuntime(), *disk, "test")));
  simulated_disk.GetConditions().bytes_per_second = 100'000'000;
  Device device(process.GetRuntime(), *disk, {});
  const auto writer =
      std::make_shared<ReplicaWriter>(std::make_shared<ReplicaFile>(device, ChunkId{1}));
  const Buffer frame = Buffer::AllocateZeroed(kMiB);
  for (uint64_t offset = 0; offset < 4 * kWriteBurstBytes; offset += kMiB) {
    ASSERT_OK(writer->Append(offset, frame, ComputeBlockChecksums(offset, frame.GetView()), {}));
  }

  ASSERT_OK(world.RunTask(process, writer->WaitUntilWritten(2 * kWriteBurstBytes, kNoDeadline)));

  EXPECT_LT(simulated_disk.GetCounters().written_bytes, 3 * kWriteBurstBytes);
  world.RunTask(process, writer->WaitUntilIdle());
}

// Its first sync fails after 1 s. As in Linux, concurrent and later syncs do not see that error.
class FailingSyncFile : public File {
 public:
  explicit FailingSyncFile(Runtime& runtime) : runtime_(runtime) {}

  Task<absl::Status> Write(uint64_t /*offset*/, std::vector<Buffer> /*parts*/) override {
    co_return absl::OkStatus();
  }

  Task<absl::Status> Sync() override {
    if (std::exchange(has_started_sync_, true)) co_return absl::OkStatus();
    co_await runtime_.Sleep(1s);
    co_return absl::InternalError("EIO");
  }

  Task<absl::Status> Preallocate(uint64_t /*offset*/, uint64_t /*length*/) override {
    co_await runtime_.Sleep(2s);
    co_return absl::OkStatus();
  }

  MOCK_METHOD(Task<absl::StatusOr<Buffer>>, Read, (uint64_t, size_t), (override));
  MOCK_METHOD(Task<absl::Status>, Truncate, (uint64_t), (override));
  MOCK_METHOD(Task<absl::StatusOr<uint64_t>>, GetSize, (), (override));

 private:
  Runtime& runtime_;
  bool has_started_sync_ = false;
};

// A replica with kBlockBytes durable bytes and kWrittenBytes written ones, whose next sync fails.
class FailedSyncTest : public ::testing::Test {
 protected:
  // Two more blocks make the file large enough for a preallocation.
  static constexpr uint64_t kWrittenBytes = 2 * kMiB - kBlockBytes;

  void SetUp() override {
    simulated_disk_.GetConditions().sync_latency = 10ms;
    ASSERT_OK(world_.RunTask(process_, FormatDisk(process_.GetRuntime(), *disk_, "test")));
    AppendZeros(kBlockBytes);
    ASSERT_OK(world_.RunTask(process_, writer_->WaitUntilDurable(kBlockBytes, kNoDeadline)));
    replica_->file = std::make_shared<FailingSyncFile>(process_.GetRuntime());
    AppendZeros(kWrittenBytes - kBlockBytes);
    ASSERT_OK(world_.RunTask(process_, writer_->WaitUntilWritten(kWrittenBytes, kNoDeadline)));
  }

  void AppendZeros(uint64_t length) {
    const Buffer data = Buffer::AllocateZeroed(length);
    const uint64_t offset = replica_->index.GetChunkEnd();
    ASSERT_OK(writer_->Append(offset, data, ComputeBlockChecksums(offset, data.GetView()), {}));
  }

  SimulatedWorld world_;
  SimulatedDisk& simulated_disk_ = world_.AddHost("host").AddDisk("/data");
  SimulatedProcess& process_ = world_.StartProcess("host");
  const std::shared_ptr<Disk> disk_ = process_.GetRuntime().OpenDisk("/data").value();
  // With this seek time, the writer preallocates space, and syncs a small batch with its write.
  Device device_{process_.GetRuntime(), *disk_, {.max_seek_time = 1500us}};
  const std::shared_ptr<ReplicaFile> replica_ = std::make_shared<ReplicaFile>(device_, ChunkId{1});
  const std::shared_ptr<ReplicaWriter> writer_ = std::make_shared<ReplicaWriter>(replica_);
};

TEST_F(FailedSyncTest, WriteThatWasPreallocatingDoesNotPublishTheLostBytes) {
  Task<absl::Status> sync = writer_->WaitUntilDurable(kWrittenBytes, kNoDeadline);
  world_.RunFor(500ms);
  AppendZeros(2 * kBlockBytes);

  EXPECT_TRUE(absl::IsInternal(world_.RunTask(process_, std::move(sync))));
  ASSERT_FALSE(writer_->IsIdle());
  world_.RunTask(process_, writer_->WaitUntilIdle());
  EXPECT_EQ(replica_->length, kBlockBytes);
}

TEST_F(FailedSyncTest, DeferredSyncDoesNotOverlapTheSyncOfASmallWrite) {
  AppendZeros(kSectorBytes);
  world_.RunFor(500ms);

  EXPECT_TRUE(absl::IsInternal(
      world_.RunTask(process_, writer_->WaitUntilDurable(kWrittenBytes, kNoDeadline))));
  world_.RunTask(process_, writer_->WaitUntilIdle());
  EXPECT_EQ(replica_->length, kBlockBytes);
}

}  // namespace
}  // namespace rackfs
