// Compaction while a chunkserver that the masters consider healthy cannot supply its replicas.
#include "simulation/compaction/sparse_files_fixture.h"

namespace rackfs {
namespace {

using CompactionSourceTest = SparseFilesTest;

TEST_F(CompactionSourceTest, JobReplacesASourceThatItsPeersCannotReach) {
  IsolateServerFromPeers();

  ASSERT_OK(SetRebalanceRate(1));
  // A job that has the isolated server as a destination still fails.
  GetWorld().RunFor(10min);

  for (const auto& [path, chunk_id] : initial_chunk_ids_) {
    ASSERT_NE(GetChunkId(path), chunk_id) << path;
    ASSERT_OK_AND_ASSIGN(const Buffer bytes, client_.RunTask(client_.core->ReadFile(path)));
    EXPECT_TRUE(bytes.GetView() == content_.GetView().substr(0, kRetainedBytes)) << path;
  }
}

}  // namespace
}  // namespace rackfs
