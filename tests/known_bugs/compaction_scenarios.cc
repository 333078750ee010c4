// Each test asserts only its preconditions, and records a measurement as a property.
#include "simulation/compaction/sparse_files_fixture.h"

namespace rackfs {
namespace {

class CompactionScenario : public SparseFilesTest {
 protected:
  void RecordCompactionTime() {
    const TimePoint start_time = GetWorld().GetTime();
    ASSERT_OK(SetRebalanceRate(1));
    for (const auto& [path, chunk_id] : initial_chunk_ids_) {
      while (GetChunkId(path) == chunk_id && GetWorld().GetTime() < start_time + 10min) {
        GetWorld().RunFor(100ms);
      }
    }
    RecordProperty("seconds", absl::StrCat(ToSeconds(GetWorld().GetTime() - start_time)));
  }
};

TEST_F(CompactionScenario, CompactionWithoutAFault) { RecordCompactionTime(); }

TEST_F(CompactionScenario, CompactionBesideAnIsolatedServer) {
  IsolateServerFromPeers();
  RecordCompactionTime();
}

}  // namespace
}  // namespace rackfs
