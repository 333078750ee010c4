// The indexes of replicas count against the repair share of a disk.
#include <algorithm>

#include "chunkserver/testing.h"

namespace rackfs {
namespace {

// The parameter is the length of each chunk.
class IndexPacingTest : public ::testing::TestWithParam<uint64_t>, public ChunkserverFixture {
 protected:
  static constexpr uint64_t kDiskBytesPerSecond = 8'000'000;

  TestNode& AddSlowNode() {
    TestNode& node = DefineNode();
    node.options.bandwidth.disk_bandwidth = kDiskBytesPerSecond;
    node.options.settings.seek_time = 10us;
    EXPECT_OK(StartNode(node));
    return node;
  }

  // Returns the largest increase of `counter` in one second of a repair.
  uint64_t MeasurePeakBytes(TestNode& source, const TestNode& destination,
                            const uint64_t& counter) {
    constexpr size_t kSamplesPerSecond = 100;
    std::vector<TestChunk> chunks(std::min<uint64_t>(6 * kMiB / GetParam(), 600));
    for (TestChunk& chunk : chunks) chunk = WriteSealedChunk({&source}, GetParam());
    // Empties the cache of indexes.
    RestartNode(source);
    world_.RunFor(1s);

    std::vector<uint64_t> samples(kSamplesPerSecond, counter);
    uint64_t peak_bytes = 0;
    const auto reply =
        StartTask(runtime_, Call(kRepairReplicasMethod, destination,
                                 MakeRepairRequest(destination, chunks, {&source}, 9'000'000)));
    while (!reply.IsSet()) {
      world_.RunFor(Duration(1s) / kSamplesPerSecond);
      peak_bytes = std::max(peak_bytes, counter - samples[samples.size() - kSamplesPerSecond]);
      samples.push_back(counter);
    }
    for (const TestChunk& chunk : chunks) EXPECT_TRUE(HasContent(destination, chunk));
    RecordProperty("peak_bytes", static_cast<int>(peak_bytes));
    return peak_bytes;
  }
};

INSTANTIATE_TEST_SUITE_P(ChunkLengths, IndexPacingTest, ::testing::Values(1000, kBlockBytes));

TEST_P(IndexPacingTest, SourceUsesAtMostAQuarterOfItsDisk) {
  TestNode& source = AddSlowNode();
  EXPECT_LE(MeasurePeakBytes(source, AddNode(), source.disk->GetCounters().read_bytes),
            kDiskBytesPerSecond / 4);
}

TEST_P(IndexPacingTest, DestinationUsesAtMostAQuarterOfItsDisk) {
  const TestNode& destination = AddSlowNode();
  EXPECT_LE(MeasurePeakBytes(AddNode(), destination, destination.disk->GetCounters().written_bytes),
            kDiskBytesPerSecond / 4);
}

}  // namespace
}  // namespace rackfs
