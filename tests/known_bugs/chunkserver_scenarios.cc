// Each test asserts only its preconditions, and records a measurement as a property.

#include <algorithm>

#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class ChunkserverScenario : public ::testing::Test, public ChunkserverFixture {};

TEST_F(ChunkserverScenario, RepairOfSmallChunksFromASlowDisk) {
  constexpr uint64_t kDiskBytesPerSecond = 8'000'000;
  constexpr size_t kSamplesPerSecond = 100;
  TestNode& source = DefineNode();
  source.options.bandwidth.disk_bandwidth = kDiskBytesPerSecond;
  ASSERT_OK(StartNode(source));
  const TestNode& destination = AddNode();
  std::vector<TestChunk> chunks(64);
  for (TestChunk& chunk : chunks) chunk = WriteSealedChunk({&source}, kBlockBytes);
  // Empties the cache of indexes.
  RestartNode(source);
  world_.RunFor(1s);

  const uint64_t& read_bytes = source.disk->GetCounters().read_bytes;
  std::vector<uint64_t> samples(kSamplesPerSecond, read_bytes);
  uint64_t peak_bytes = 0;
  const auto reply =
      StartTask(runtime_, Call(kRepairReplicasMethod, destination,
                               MakeRepairRequest(destination, chunks, {&source}, 9'000'000)));
  while (!reply.IsSet()) {
    world_.RunFor(Duration(1s) / kSamplesPerSecond);
    peak_bytes = std::max(peak_bytes, read_bytes - samples[samples.size() - kSamplesPerSecond]);
    samples.push_back(read_bytes);
  }

  for (const TestChunk& chunk : chunks) ASSERT_TRUE(HasContent(destination, chunk));
  RecordProperty("peak_disk_percent", absl::StrCat(100.0 * peak_bytes / kDiskBytesPerSecond));
}

}  // namespace
}  // namespace rackfs
