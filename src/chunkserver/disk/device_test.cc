#include "chunkserver/disk/device.h"

#include <gmock/gmock.h>

#include "chunkserver/disk/disk_identity.h"
#include "chunkserver/replica/replica_cache.h"
#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

// A file of 'x' bytes whose second sector fails a given number of reads.
class BadSectorFile : public File {
 public:
  explicit BadSectorFile(uint64_t failure_count) : failure_count_(failure_count) {}

  Task<absl::StatusOr<Buffer>> Read(uint64_t offset, size_t length) override {
    ++read_count_;
    if (offset <= kSectorBytes && kSectorBytes < offset + length && failure_count_ > 0) {
      --failure_count_;
      co_return absl::InternalError("EIO");
    }
    co_return Buffer::CopyFrom(std::string(length, 'x'));
  }

  int GetReadCount() const { return read_count_; }

  MOCK_METHOD(Task<absl::Status>, Write, (uint64_t, std::vector<Buffer>), (override));
  MOCK_METHOD(Task<absl::Status>, Sync, (), (override));
  MOCK_METHOD(Task<absl::Status>, Truncate, (uint64_t), (override));
  MOCK_METHOD(Task<absl::Status>, Preallocate, (uint64_t, uint64_t), (override));
  MOCK_METHOD(Task<absl::StatusOr<uint64_t>>, GetSize, (), (override));

 private:
  uint64_t failure_count_;
  int read_count_ = 0;
};

class DeviceTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(world_.RunTask(process_, FormatDisk(process_.GetRuntime(), *disk_, "test")));
  }

  absl::StatusOr<std::string> ReadThreeSectors(uint64_t failure_count) {
    BadSectorFile file(failure_count);
    ASSIGN_OR_RETURN(const Buffer sectors,
                     world_.RunTask(process_, device_.ReadSectors(file, 0, 3 * kSectorBytes,
                                                                  IoPriority::kClient)));
    return std::string(sectors.GetView());
  }

  SimulatedWorld world_;
  SimulatedDisk& simulated_disk_ = world_.AddHost("host").AddDisk("/data");
  SimulatedProcess& process_ = world_.StartProcess("host");
  const std::shared_ptr<Disk> disk_ = process_.GetRuntime().OpenDisk("/data").value();
  Device device_{process_.GetRuntime(), *disk_};
};

TEST_F(DeviceTest, RetriesTransientReadErrors) {
  EXPECT_EQ(ReadThreeSectors(/*failure_count=*/6).value(), std::string(3 * kSectorBytes, 'x'));
}

TEST_F(DeviceTest, ReturnsOnlyAnUnreadableSectorAsZeros) {
  const std::string intact(kSectorBytes, 'x');
  EXPECT_EQ(ReadThreeSectors(UINT64_MAX).value(),
            intact + std::string(kSectorBytes, '\0') + intact);
}

TEST_F(DeviceTest, LocatesAnUnreadableSectorOfALargeTransferWithFewReads) {
  BadSectorFile file(UINT64_MAX);
  ASSERT_OK_AND_ASSIGN(
      const Buffer sectors,
      world_.RunTask(process_, device_.ReadSectors(file, 0, 8 * kMiB, IoPriority::kScrub)));
  std::string expected(8 * kMiB, 'x');
  expected.replace(kSectorBytes, kSectorBytes, kSectorBytes, '\0');
  EXPECT_TRUE(sectors.GetView() == expected);
  EXPECT_LT(file.GetReadCount(), 40);
}

TEST_F(DeviceTest, LocatesASlowlyFailingSectorWithFewReadsAndThreeFailures) {
  constexpr uint64_t kBadOffset = 8 * kMiB - 2 * kSectorBytes;
  const auto file =
      world_.RunTask(process_, device_.OpenFile("file", OpenMode::kCreateNew)).value();
  ASSERT_OK(
      world_.RunTask(process_, file->Write(0, {Buffer::CopyFrom(std::string(8 * kMiB, 'x'))})));
  ASSERT_OK(simulated_disk_.SetFileFaults("file",
                                          {.unreadable_offset = kBadOffset, .failure_delay = 7s}));
  simulated_disk_.GetConditions().access_latency = 10ms;
  const TimePoint start_time = world_.GetTime();
  BadSectorMap bad_sectors;

  ASSERT_OK_AND_ASSIGN(
      const Buffer sectors,
      world_.RunTask(process_,
                     device_.ReadSectors(*file, 0, 8 * kMiB, IoPriority::kScrub, &bad_sectors)));

  EXPECT_TRUE(sectors.GetView() == std::string(kBadOffset, 'x') + std::string(kSectorBytes, '\0'));
  EXPECT_TRUE(bad_sectors.contains(kBadOffset));
  EXPECT_LT(world_.GetTime() - start_time, 3 * 7s + 200 * 10ms);
}

TEST_F(DeviceTest, DoesNotBlameTheFileWhileTheWholeDiskFails) {
  simulated_disk_.GetConditions().error_probability = 1;
  EXPECT_TRUE(absl::IsUnavailable(ReadThreeSectors(UINT64_MAX).status()));
}

TEST_F(DeviceTest, ReplacementFailsAPendingOperation) {
  simulated_disk_.GetConditions().sync_latency = 1s;
  auto sync = StartTask(process_.GetRuntime(), device_.SyncReplicaDirectory());
  world_.RunFor(100ms);
  device_.MarkReplaced();
  EXPECT_TRUE(absl::IsUnavailable(*world_.RunTask(process_, sync.TakeValue())));
}

class ReplicaCacheTest : public DeviceTest {
 protected:
  OpenReplica InsertReplica(ChunkId chunk_id) {
    const auto replica = std::make_shared<ReplicaFile>(device_, chunk_id);
    OpenReplica open_replica{replica, std::make_shared<ReplicaWriter>(replica)};
    cache_.Insert(open_replica);
    return open_replica;
  }

  ReplicaCache cache_{{.max_replica_count = 2, .max_index_bytes = 1000}};
};

TEST_F(ReplicaCacheTest, EvictsTheLeastRecentlyUsedReplicaAndStopsItsWriter) {
  InsertReplica(1);
  const OpenReplica second = InsertReplica(2);
  ASSERT_TRUE(cache_.Find(1).replica);
  InsertReplica(3);
  EXPECT_FALSE(cache_.Find(2).replica);
  EXPECT_TRUE(second.writer->IsStopped());
  EXPECT_FALSE(cache_.Find(1).writer->IsStopped());
}

TEST_F(ReplicaCacheTest, EvictsForIndexMemoryButNotDuringAWrite) {
  const OpenReplica first = InsertReplica(1);
  const std::vector<uint32_t> checksums = {0};
  ASSERT_OK(first.writer->Append(0, Buffer::CopyFrom("x"), checksums, nullptr));
  ReplicaIndex& index = InsertReplica(2).replica->index;
  while (index.GetMemoryBytes() <= 1000) index.AddRecord(index.GetNextRecord(1), checksums);
  cache_.Find(2);
  EXPECT_OK(world_.RunTask(process_, first.writer->WaitUntilDurable(1, kNoDeadline)));
  cache_.Find(2);
  EXPECT_FALSE(cache_.Find(1).replica);
}

}  // namespace
}  // namespace rackfs
