#include "chunkserver/resource_limits.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

constexpr uint64_t kGigabit = 125'000'000;

ChunkserverOptions MakeOptions(size_t disk_count, uint64_t link_bandwidth) {
  return {.disk_directories = std::vector<std::string>(disk_count, "/data"),
          .bandwidth = {.host_bandwidth = link_bandwidth}};
}

// Write streams get 10/32 of the limit.
uint64_t GetLimitMib(const ChunkserverOptions& options) {
  return ComputeResourceLimits(options).write_stream_bytes / 10 * 32 / kMiB;
}

TEST(ResourceLimitsTest, DefaultMemoryGrowsOnlyWithBothDisksAndLink) {
  EXPECT_EQ(GetLimitMib(MakeOptions(1, kGigabit)), 512);
  EXPECT_EQ(GetLimitMib(MakeOptions(1, 100 * kGigabit)), 512);
  EXPECT_EQ(GetLimitMib(MakeOptions(36, kGigabit)), 512);
  EXPECT_EQ(GetLimitMib(MakeOptions(4, 10 * kGigabit)), 1024);
  EXPECT_EQ(GetLimitMib(MakeOptions(12, 10 * kGigabit)), 2384);
  EXPECT_EQ(GetLimitMib(MakeOptions(36, 25 * kGigabit)), 5960);
}

TEST(ResourceLimitsTest, DefaultMemoryTakesAtMostAQuarterOfTheMachine) {
  ChunkserverOptions options = MakeOptions(36, 25 * kGigabit);
  options.machine_memory_bytes = 4 * kGiB;
  EXPECT_EQ(GetLimitMib(options), 1024);
  options.machine_memory_bytes = kGiB;
  EXPECT_EQ(GetLimitMib(options), 512);
}

TEST(ResourceLimitsTest, ConfiguredMemoryOverridesTheHardware) {
  ChunkserverOptions options = MakeOptions(36, 25 * kGigabit);
  options.settings.memory_limit_bytes = 128 * kMiB;
  EXPECT_EQ(GetLimitMib(options), 128);
}

}  // namespace
}  // namespace rackfs
