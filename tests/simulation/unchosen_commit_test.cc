// A recovery applies the survivor's commits that were never chosen, and needs their bytes.
#include "simulation/unchosen_commit_fixture.h"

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

TEST_F(UnchosenCommitTest, AppendIsReadableAfterARecovery) {
  StartWithUnchosenWrite(3);
  ASSERT_EQ(ReadText("/file"), "old");
  RecoverFrom(*survivor_);
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(30s);
  EXPECT_EQ(ReadText("/file"), "oldnew");
  ExpectFullRedundancy();
}

TEST_F(UnchosenCommitTest, OverwriteAtLevel2OutlastsARestartOfTheOtherNodes) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartWithUnchosenWrite(0);
  Nodes nodes = SelectNodes("");
  std::erase(nodes, survivor_);
  CutPower(nodes);
  StartNodes(nodes);
  GetWorld().RunFor(1min);
  ASSERT_EQ(ReadText("/file"), "old");
  RecoverFrom(*survivor_);
  EXPECT_EQ(ReadText("/file"), "new");
}

TEST_F(UnchosenCommitTest, ReplicasAreSealedAfterTheMasterHasReturned) {
  options_.master.control.scrub_period = 1min;
  StartWithUnchosenWrite(3);
  EXPECT_EQ(CountOpenReplicas(SelectNodes()), kReplicaCount);
  EXPECT_EQ(FetchStatus().scrub().damaged_replicas_found(), 0);
  StartNodes({survivor_});
  GetWorld().RunFor(3min);
  EXPECT_EQ(CountOpenReplicas(SelectNodes()), 0);
  EXPECT_EQ(ReadText("/file"), "old");
  ExpectFullRedundancy();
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
