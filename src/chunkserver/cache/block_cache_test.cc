#include "chunkserver/cache/block_cache.h"

#include "common/crc32c.h"
#include "common/testing.h"
#include "protocol/block_checksums.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

class BlockCacheTest : public ::testing::Test {
 protected:
  Task<absl::StatusOr<BlockRange>> LoadRange(uint64_t offset, uint64_t length) {
    ++load_count_;
    co_await runtime_.Sleep(10ms);
    if (offset >= intact_bytes_) co_return absl::DataLossError("damaged");
    BlockRange range{.data = chunk_.Slice(offset, std::min(length, intact_bytes_ - offset))};
    range.block_crc32cs = ComputeBlockChecksums(offset, range.data.GetView());
    for (const uint64_t end = offset + range.data.size(); offset < end;) {
      offset += range.block_lengths.emplace_back(GetBlockLength(offset, end - offset));
    }
    co_return range;
  }

  // Returns the number of bytes, which it compares with the chunk and with their checksums.
  Task<absl::StatusOr<uint64_t>> VerifyRange(uint64_t offset, uint64_t length,
                                             ChunkId chunk_id = 1) {
    CO_ASSIGN_OR_RETURN(
        const BlockCache::Result result,
        co_await cache_.ReadRange({chunk_id, offset, length, kNoDeadline,
                                   std::bind_front(&BlockCacheTest::LoadRange, this)}));
    std::string_view bytes = result.range.data.GetView();
    EXPECT_TRUE(bytes == chunk_.GetView().substr(offset, std::min(length, bytes.size())));
    for (size_t index = 0; index < result.range.block_lengths.size(); ++index) {
      const uint32_t block_length = result.range.block_lengths[index];
      EXPECT_EQ(ComputeCrc32c(bytes.substr(0, block_length)), result.range.block_crc32cs[index]);
      bytes.remove_prefix(block_length);
    }
    EXPECT_TRUE(bytes.empty());
    co_return result.range.data.size();
  }

  template <typename T>
  T RunTask(Task<T> task) {
    return world_.RunTask(process_, std::move(task));
  }

  SimulatedWorld world_;
  SimulatedProcess& process_ = world_.StartProcess("server");
  Runtime& runtime_ = process_.GetRuntime();
  BlockCache cache_{runtime_, kMiB};
  const Buffer chunk_ = Buffer::CopyFrom(world_.GetRandom().GetBytes(2 * kMiB));
  uint64_t intact_bytes_ = chunk_.size();
  int load_count_ = 0;
};

TEST_F(BlockCacheTest, ConcurrentReadsShareOneLoad) {
  std::vector<Task<absl::StatusOr<uint64_t>>> reads;
  reads.reserve(20);
  for (uint64_t offset = 0; offset < 20; ++offset)
    reads.push_back(VerifyRange(offset, 100'000 - offset));
  for (const auto& result : RunTask(WaitForAll(runtime_, std::move(reads)))) EXPECT_OK(result);
  EXPECT_EQ(load_count_, 1);
}

TEST_F(BlockCacheTest, OverlappingReadsGetExactlyTheirBytesWithinTheCapacity) {
  for (int round = 0; round < 50; ++round) {
    std::vector<Task<absl::StatusOr<uint64_t>>> reads;
    std::vector<uint64_t> lengths;
    for (int index = 0; index < 8; ++index) {
      lengths.push_back(1 + runtime_.GetRandomBelow(300'000));
      reads.push_back(VerifyRange(runtime_.GetRandomBelow(kMiB), lengths.back()));
    }
    const auto results = RunTask(WaitForAll(runtime_, std::move(reads)));
    for (size_t index = 0; index < lengths.size(); ++index)
      ASSERT_EQ(results[index].value(), lengths[index]);
    ASSERT_LE(cache_.GetUsedBytes(), kMiB);
  }
}

TEST_F(BlockCacheTest, OtherChunkIsNoHit) {
  ASSERT_OK(RunTask(VerifyRange(0, 1000, /*chunk_id=*/1)));
  ASSERT_OK(RunTask(VerifyRange(0, 1000, /*chunk_id=*/2)));
  EXPECT_EQ(load_count_, 2);
}

TEST_F(BlockCacheTest, DamageEndsAReadAndIsNotCached) {
  intact_bytes_ = kBlockBytes;
  std::vector<Task<absl::StatusOr<uint64_t>>> reads;
  reads.push_back(VerifyRange(0, 3 * kBlockBytes));
  reads.push_back(VerifyRange(2 * kBlockBytes, 1));
  const auto results = RunTask(WaitForAll(runtime_, std::move(reads)));
  EXPECT_EQ(results[0].value(), kBlockBytes);
  EXPECT_TRUE(absl::IsDataLoss(results[1].status()));
  intact_bytes_ = chunk_.size();
  EXPECT_EQ(RunTask(VerifyRange(0, 3 * kBlockBytes)).value(), 3 * kBlockBytes);
}

TEST_F(BlockCacheTest, UnusedCacheFreesItsMemory) {
  ASSERT_OK(RunTask(VerifyRange(0, 1000)));
  world_.RunFor(BlockCache::kLifetime);
  cache_.EvictEntries();
  EXPECT_EQ(cache_.GetUsedBytes(), 0);
}

}  // namespace
}  // namespace rackfs
