// Masters that catch up with the log between two polls of their state.

#include <gmock/gmock.h>

#include "master/control/cluster_controller.h"
#include "metadata/metadata_state.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

using testing::HasSubstr;

// The parameter is true if the paused follower catches up from a snapshot instead of the log.
class MissedFreezeTest : public RestoreTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    options_.master_count = 3;
    options_.master.trash_lifetime = 3min;
    if (GetParam()) options_.master.paxos.snapshot_log_bytes = 32 * kKiB;
    StartCluster(1);
    ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file")));
    ASSERT_NO_FATAL_FAILURE(RollBackMasters());

    const Nodes masters = SelectNodes("master");
    ServerNode& follower = *masters[masters[0] == cluster_->FindLeader() ? 1 : 0];
    follower.process->Pause();
    GetWorld().RunFor(10s);
    StartNodes(SelectNodes());
    WaitUntilFrozen();
    GetWorld().RunFor(options_.master.trash_lifetime);
    ASSERT_OK(AcceptOlderRestore());
    const LogIndex acceptance_index = cluster_->FindLeader()->master->GetLog()->GetAppliedIndex();
    for (int index = 0; GetParam() && index < 1000; ++index) {
      ASSERT_OK(client_.RunTask(client_.core->CreateDirectory(absl::StrFormat("/%0200d", index))));
    }
    follower.process->Resume();
    GetWorld().RunFor(5s);
    ASSERT_EQ(!follower.master->GetLog()->FindAppliedBallot(acceptance_index), GetParam());
    ElectMaster(follower);
  }

  // Loses a file with a replica on `holder_name_`. Leaves the chunkservers stopped.
  void RollBackMasters() {
    GetWorld().RunFor(30s);
    const Nodes masters = SelectNodes("master");
    std::vector<SimulatedDisk::Image> images;
    for (const ServerNode* master : masters) images.push_back(master->disks.front()->SaveImage());
    ASSERT_OK(WriteText("/later", "later"));
    const FileLayout layout = client_.RunTask(client_.core->LocateFile("/later")).value();
    holder_name_ = layout.extents.front().replicas.front().server_name;
    CreateBackup("latest");
    GetWorld().RunFor(30s);
    CutPower(SelectNodes(""));
    for (size_t index = 0; index < masters.size(); ++index) {
      masters[index]->disks.front()->RestoreImage(images[index]);
    }
    StartNodes(masters);
    GetWorld().RunFor(5s);
  }

  // Pauses each other leader until `master` is elected.
  void ElectMaster(const ServerNode& master) {
    for (int attempt = 0; attempt < 20 && cluster_->FindLeader() != &master; ++attempt) {
      const ServerNode* leader = cluster_->FindLeader();
      ASSERT_NE(leader, nullptr);
      leader->process->Pause();
      GetWorld().RunFor(4s);
      leader->process->Resume();
      GetWorld().RunFor(1s);
    }
    ASSERT_EQ(cluster_->FindLeader(), &master);
  }

  void RestartAllMasters() {
    CutPower(SelectNodes("master"));
    StartNodes(SelectNodes("master"));
    GetWorld().RunFor(10s);
  }

  absl::Status RemoveHolder() {
    return Administer(
        [&](auto& request) { request.mutable_remove_server()->set_name(holder_name_); });
  }

  std::string holder_name_;
};

TEST_P(MissedFreezeTest, HolderOfTheLatestBackupIsRemovableOnlyAfterANewBackup) {
  ASSERT_OK(Drain(holder_name_));
  GetWorld().RunFor(20s);
  ASSERT_THAT(RemoveHolder().ToString(), HasSubstr("a backup from before the restore"));
  CreateBackup("new");
  EXPECT_OK(RemoveHolder());
}

TEST_P(MissedFreezeTest, TrashOutlastsTheAcceptanceByItsLifetime) {
  GetWorld().RunFor(20s);
  EXPECT_EQ(client_.RunTask(client_.core->ListTrash("/")).value().entries.size(), 1);
  GetWorld().RunFor(options_.master.trash_lifetime);
  EXPECT_EQ(client_.RunTask(client_.core->ListTrash("/")).value().entries.size(), 0);
}

TEST_P(MissedFreezeTest, RestartedMastersProtectTheLatestBackupAndTheTrash) {
  RestartAllMasters();
  ASSERT_OK(Drain(holder_name_));
  GetWorld().RunFor(20s);
  EXPECT_EQ(client_.RunTask(client_.core->ListTrash("/")).value().entries.size(), 1);
  ASSERT_THAT(RemoveHolder().ToString(), HasSubstr("a backup from before the restore"));
  CreateBackup("new");
  EXPECT_OK(RemoveHolder());
}

TEST_P(MissedFreezeTest, RestartNeitherEndsNorRenewsTheProtection) {
  RestartAllMasters();
  ASSERT_OK(Drain(holder_name_));
  GetWorld().RunFor(20s);
  ASSERT_THAT(RemoveHolder().ToString(), HasSubstr("a backup from before the restore"));
  CreateBackup("new");
  RestartAllMasters();
  EXPECT_OK(RemoveHolder());
}

INSTANTIATE_TEST_SUITE_P(CatchUp, MissedFreezeTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "FromSnapshot" : "FromLog"; });

TEST_F(RestoreTest, RemovedServerConfirmsAFollowerNeitherBeforeNorAfterItAppliesTheRemoval) {
  StartCluster(1);
  Nodes chunkservers = SelectNodes();
  const std::string removed_name = chunkservers.back()->GetName();
  chunkservers.pop_back();
  ASSERT_OK(Drain(removed_name));
  GetWorld().RunFor(30s);
  Nodes masters = SelectNodes("master");
  ServerNode* follower = masters[masters.front() == cluster_->FindLeader() ? 1 : 0];
  std::erase(masters, follower);
  CutPower({follower});
  ASSERT_OK(
      Administer([&](auto& request) { request.mutable_remove_server()->set_name(removed_name); }));
  CutPower(chunkservers);
  CutPower(masters);
  StartNodes({follower});
  GetWorld().RunFor(10s);
  ASSERT_FALSE(CheckAdmitsQueries(follower->master->GetController()->GetRestoreState()).ok());

  StartNodes(masters);
  const auto is_removal_applied = [&] {
    return !follower->master->GetState()->GetClusterState().GetServers().FindServer(removed_name);
  };
  ASSERT_TRUE(GetWorld().RunUntil(is_removal_applied, 30s));

  EXPECT_FALSE(CheckAdmitsQueries(follower->master->GetController()->GetRestoreState()).ok());
}

}  // namespace
}  // namespace rackfs
