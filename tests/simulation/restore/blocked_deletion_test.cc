// Each reason for which `status` reports that unused replicas are kept.
#include <gmock/gmock.h>

#include "metadata/metadata_state.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BlockedDeletionTest : public RestoreTest {
 protected:
  BlockedDeletionTest() { options_.master.compaction_interval = 1s; }

  // Returns "REASON=REPLICAS" for each reason, after `duration`.
  std::vector<std::string> ListBlockersAfter(Duration duration) {
    GetWorld().RunFor(duration);
    std::vector<std::string> blockers;
    const proto::ClusterStatus status = FetchStatus();
    for (const auto& blocked : status.blocked_deletions()) {
      blockers.push_back(absl::StrCat(blocked.reason(), "=", blocked.replicas()));
    }
    return blockers;
  }

  void PurgeFile() {
    ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {.purge = true})));
  }

  void MakeChunkSparse() { ASSERT_OK(client_.RunTask(client_.core->Truncate("/data/file", 1000))); }

  void SetRates(double deletion_rate, double repair_rate) {
    ASSERT_OK(Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_deletion_rate(deletion_rate);
      request.mutable_update_background_policy()->set_repair_rate(repair_rate);
    }));
  }

  ServerNode* FindHolder() {
    const FileLayout layout = client_.RunTask(client_.core->LocateFile("/data/file")).value();
    return &cluster_->GetNode(layout.extents.front().replicas.front().server_name);
  }
};

TEST_F(BlockedDeletionTest, PurgedChunkWaitsForThePolicyTheDelayAndItsDisks) {
  options_.master.control.deletion_delay = 20s;
  StartCluster(1);
  ServerNode* holder = FindHolder();
  ASSERT_THAT(ListBlockersAfter(30s), IsEmpty());
  PurgeFile();
  EXPECT_THAT(ListBlockersAfter(5s), ElementsAre("delay=3"));
  SetRates(/*deletion_rate=*/0, /*repair_rate=*/1);
  CutPower({holder});
  EXPECT_THAT(ListBlockersAfter(30s), ElementsAre("policy=3"));
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 3);
  SetRates(/*deletion_rate=*/1, /*repair_rate=*/1);
  EXPECT_THAT(ListBlockersAfter(5s), ElementsAre("unreachable_disk=1"));
  StartNodes({holder});
  EXPECT_THAT(ListBlockersAfter(30s), IsEmpty());
  EXPECT_THAT(ListReplicas(SelectNodes()), IsEmpty());
}

TEST_F(BlockedDeletionTest, PurgedChunkWaitsForTheAcceptanceAndTheNextBackup) {
  options_.master.control.deletion_delay = 20s;
  StartCluster(1);
  ASSERT_THAT(ListBlockersAfter(30s), IsEmpty());
  PurgeFile();
  GetWorld().RunFor(3s);
  RecoverFrom(*cluster_->FindLeader());
  EXPECT_THAT(ListBlockersAfter(30s), ElementsAre("restore_state=3"));
  ASSERT_OK(AcceptRestore());
  EXPECT_THAT(ListBlockersAfter(30s), ElementsAre("other_backup=3"));
  CreateBackup();
  EXPECT_THAT(ListBlockersAfter(30s), IsEmpty());
  EXPECT_THAT(ListReplicas(SelectNodes()), IsEmpty());
}

TEST_F(BlockedDeletionTest, UnlistedReplicaWaitsForRepair) {
  options_.master.control.dead_replica_retention = 5s;
  StartCluster(1);
  ServerNode* first_holder = FindHolder();
  CutPower({first_holder});
  GetWorld().RunFor(1min);
  SetRates(/*deletion_rate=*/1, /*repair_rate=*/0);
  CutPower({FindHolder()});
  GetWorld().RunFor(15s);
  StartNodes({first_holder});
  EXPECT_THAT(ListBlockersAfter(15s), ElementsAre("missing_redundancy=1"));
  SetRates(/*deletion_rate=*/1, /*repair_rate=*/1);
  EXPECT_THAT(ListBlockersAfter(1min), testing::Not(testing::Contains("missing_redundancy=1")));
}

TEST_F(BlockedDeletionTest, CompactedChunkWaitsForTheNextBackup) {
  StartCluster(1);
  CreateBackup();
  MakeChunkSparse();
  EXPECT_THAT(ListBlockersAfter(1min), ElementsAre("backup=3"));
  CreateBackup();
  EXPECT_THAT(ListBlockersAfter(15s), IsEmpty());
}

TEST_F(BlockedDeletionTest, CompactedChunkWaitsUntilEachMasterHasStoredTheCommitIndex) {
  StartCluster(1);
  ServerNode* leader = cluster_->FindLeader();
  const size_t follower_index = SelectNodes("master").front() == leader ? 1 : 0;
  ServerNode* follower = SelectNodes("master")[follower_index];
  MakeChunkSparse();
  const auto has_follower_stored_compaction = [&] {
    const auto& holds = leader->master->GetState()->GetClusterState().GetMemberHolds().GetHolds();
    return !holds.empty() &&
           leader->master->GetLog()->GetMemberStatuses()[follower_index].durable_log_index >=
               holds.begin()->second.log_index;
  };
  ASSERT_TRUE(GetWorld().RunUntil(has_follower_stored_compaction, 1min));
  CutPower({follower});
  EXPECT_THAT(ListBlockersAfter(30s), ElementsAre("lagging_master=3"));

  // The later ballot makes the recovery discard the compaction.
  CutPower({leader});
  GetWorld().RunFor(15s);
  RecoverFrom(*follower);
  EXPECT_TRUE(ReadText("/data/file") == content_.GetView().substr(0, 1000));
}

}  // namespace
}  // namespace rackfs
