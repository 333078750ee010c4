#include "common/buffer_pool.h"

#include <algorithm>
#include <random>
#include <string_view>
#include <vector>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(BufferPoolTest, LiveAllocationsAreAlignedAndDisjoint) {
  struct Allocation {
    std::shared_ptr<char> memory;
    size_t size = 0;
  };
  BufferPool pool;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<Allocation> allocations(32);
  for (int step = 0; step < 1000; ++step) {
    const size_t index = random() % allocations.size();
    const auto marker = static_cast<char>(index);
    auto& [memory, size] = allocations[index];
    ASSERT_EQ(std::string_view(memory.get(), size).find_first_not_of(marker), std::string::npos);
    size = 1 + random() % ((9 * kMiB) >> (random() % 10));
    memory = pool.AllocateBytes(size);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(memory.get()) % (4 * kKiB), 0u);
    std::fill_n(memory.get(), size, marker);
    if (step % 50 == 0) pool.ReleaseIdleSegments();
  }
}

TEST(BufferPoolTest, ReusesAdjacentFreeRangesForLargerAllocation) {
  BufferPool pool;
  std::vector<std::shared_ptr<char>> frames(BufferPool::kSegmentBytes / kMiB);
  for (auto& frame : frames) frame = pool.AllocateBytes(kMiB);
  const char* expected_address = frames[3].get();
  frames[1] = frames[3] = frames[4] = nullptr;

  EXPECT_EQ(pool.AllocateBytes(2 * kMiB).get(), expected_address);
  EXPECT_EQ(pool.GetMappedBytes(), BufferPool::kSegmentBytes);
}

TEST(BufferPoolTest, KeepsUnusedSegmentsForOneIdlePeriod) {
  BufferPool pool;
  std::vector<std::shared_ptr<char>> buffers(10);
  for (auto& buffer : buffers) buffer = pool.AllocateBytes(BufferPool::kSegmentBytes);
  buffers.resize(1);
  pool.ReleaseIdleSegments();
  EXPECT_EQ(pool.GetMappedBytes(), 10 * BufferPool::kSegmentBytes);

  pool.ReleaseIdleSegments();
  EXPECT_EQ(pool.GetMappedBytes(), BufferPool::kSegmentBytes);
}

}  // namespace
}  // namespace rackfs
