// Compaction while a chunkserver that the masters consider healthy cannot supply its replicas.
#include "simulation/compaction/sparse_files_fixture.h"

namespace rackfs {
namespace {

using CompactionSourceTest = SparseFilesTest;

TEST_F(CompactionSourceTest, JobReplacesASourceThatItsPeersCannotReach) {
  IsolateServerFromPeers();

  ASSERT_OK(SetRebalanceRate(1));
  GetWorld().RunFor(10min);

  for (const auto& [path, chunk_id] : initial_chunk_ids_) {
    ASSERT_NE(GetChunkId(path), chunk_id) << path;
    ASSERT_OK_AND_ASSIGN(const Buffer bytes, client_.RunTask(client_.core->ReadFile(path)));
    EXPECT_TRUE(bytes.GetView() == content_.GetView().substr(0, kRetainedBytes)) << path;
  }
}

class CompactionDelayTest : public SparseFilesTest {
 protected:
  Duration MeasureCompaction() {
    const TimePoint start_time = GetWorld().GetTime();
    EXPECT_OK(SetRebalanceRate(1));
    for (const auto& [path, chunk_id] : initial_chunk_ids_) {
      while (GetChunkId(path) == chunk_id && GetWorld().GetTime() < start_time + 10min)
        GetWorld().RunFor(100ms);
    }
    return GetWorld().GetTime() - start_time;
  }
};

// Four of the five servers remain usable, and each chunk has two sources among them.
TEST_F(CompactionDelayTest, IsolatedServerDoesNotDoubleTheTime) {
  const Duration healthy_duration = MeasureCompaction();
  log_.reset();
  initial_chunk_ids_.clear();
  ASSERT_NO_FATAL_FAILURE(SetUp());
  IsolateServerFromPeers();

  EXPECT_LT(ToSeconds(MeasureCompaction()), 2 * ToSeconds(healthy_duration));
}

}  // namespace
}  // namespace rackfs
