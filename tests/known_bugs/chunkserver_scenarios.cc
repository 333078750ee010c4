// Each test asserts only its preconditions, and records a measurement as a property.

#include <algorithm>

#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class ChunkserverScenario : public ::testing::Test, public ChunkserverFixture {};

TEST_F(ChunkserverScenario, RepairToASlowDisk) {
  constexpr uint64_t kDiskBytesPerSecond = 8'000'000;
  constexpr size_t kSamplesPerSecond = 100;
  const TestNode& source = AddNode();
  TestNode& destination = DefineNode();
  destination.options.bandwidth.disk_bandwidth = kDiskBytesPerSecond;
  ASSERT_OK(StartNode(destination));
  std::vector<TestChunk> chunks(8);
  for (TestChunk& chunk : chunks) chunk = WriteSealedChunk({&source}, kMiB);
  world_.RunFor(1s);

  const uint64_t& written_bytes = destination.disk->GetCounters().written_bytes;
  std::vector<uint64_t> samples(kSamplesPerSecond, written_bytes);
  uint64_t peak_bytes = 0;
  const auto reply =
      StartTask(runtime_, Call(kRepairReplicasMethod, destination,
                               MakeRepairRequest(destination, chunks, {&source}, 9'000'000)));
  while (!reply.IsSet()) {
    world_.RunFor(Duration(1s) / kSamplesPerSecond);
    peak_bytes = std::max(peak_bytes, written_bytes - samples[samples.size() - kSamplesPerSecond]);
    samples.push_back(written_bytes);
  }

  for (const TestChunk& chunk : chunks) ASSERT_TRUE(HasContent(destination, chunk));
  RecordProperty("peak_disk_percent", absl::StrCat(100.0 * peak_bytes / kDiskBytesPerSecond));
}

}  // namespace
}  // namespace rackfs
