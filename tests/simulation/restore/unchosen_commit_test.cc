// A recovery applies the survivor's commits that were never chosen, and needs their bytes.
#include "simulation/restore/unchosen_commit_fixture.h"

namespace rackfs {
namespace {

size_t CountOpenReplicas(const Nodes& nodes) {
  size_t count = 0;
  for (const ServerNode* node : nodes) {
    count += std::ranges::count_if(node->disks.front()->ListFiles(),
                                   [](const std::string& path) { return path.ends_with(".open"); });
  }
  return count;
}

TEST_F(UnchosenCommitTest, ReplicasAreSealedWithAnIndexWhileTheMasterIsDown) {
  StartCluster(1);
  ASSERT_OK(WriteText("/file", "old"));
  ASSERT_OK(client_.RunTask(client_.core->Rename("/file", "/data/file", {.overwrite = true})));
  StoreUnchosenWrite("/data/file", 3);
  EXPECT_EQ(CountOpenReplicas(SelectNodes()), 0);

  constexpr uint64_t kHeaderByteOffset = 9;
  for (const auto& [disk, path] : FindReplicaFiles(0)) {
    ASSERT_OK(disk->FlipBit(path, kHeaderByteOffset));
  }
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  EXPECT_EQ(ReadText("/data/file"), "old");
}

TEST_F(UnchosenCommitTest, CompactedFileIsReadableAfterARecovery) {
  options_.master.compaction_interval = 1s;
  StartCluster(1);
  constexpr uint64_t kRemainingBytes = 1000;
  ASSERT_OK(client_.RunTask(client_.core->Truncate("/data/file", kRemainingBytes)));
  const auto get_chunk_id = [&] {
    return client_.RunTask(client_.core->LocateFile("/data/file")).value().extents[0].chunk_id;
  };
  const ChunkId source_chunk_id = get_chunk_id();
  for (const TimePoint deadline = GetWorld().GetTime() + 1min;
       CountOpenReplicas(SelectNodes()) == 0; GetWorld().RunFor(100us)) {
    ASSERT_LT(GetWorld().GetTime(), deadline) << "compaction did not start";
  }
  StopFollowers();
  ContinueWithoutSurvivor();
  // The next leader finds the job's chunk already removed.
  CutPower(SelectOtherMasters());
  StartNodes(SelectOtherMasters());
  GetWorld().RunFor(2min);

  RecoverFrom(*survivor_);
  ASSERT_NE(get_chunk_id(), source_chunk_id);
  EXPECT_EQ(ReadText("/data/file"), content_.GetView().substr(0, kRemainingBytes));
}

}  // namespace
}  // namespace rackfs
