#include "client/testing.h"

namespace rackfs {
namespace {

class ChunkPoolTest : public ClientCoreTest {
 protected:
  ChunkPoolTest() : ClientCoreTest({.rack_count = 3, .chunkservers_per_rack = 1}) {}
};

TEST_F(ChunkPoolTest, RestartOfAServerCostsNoAttemptForEachPooledChunk) {
  // A fast write makes the pool allocate large batches.
  WriteRandomFile("/before", 96 * kMiB);
  ServerNode& node = cluster_.GetNode("chunkserver0-0");
  node.host->KillProcesses();
  cluster_.StartNode(node);
  world_.RunFor(3s);
  const TimePoint start_time = world_.GetTime();
  const Buffer data = WriteRandomFile("/after", 2 * kMiB);
  EXPECT_LT(GetSecondsSince(start_time), 0.5);
  ExpectContent("/after", data.GetView());
}

}  // namespace
}  // namespace rackfs
