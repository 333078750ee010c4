// Restores whose order differs from that of their hosts' clocks, and the masters that they give up.

#include <gmock/gmock.h>

#include "simulation/restore_fixture.h"

namespace rackfs {
namespace {

using testing::HasSubstr;

constexpr uint64_t kDaySeconds = 24 * 60 * 60;

class RestoreOrderTest : public RestoreTest {
 protected:
  uint64_t GetRestoreEpoch() { return cluster_->FindLeader()->master->GetLog()->GetRestoreEpoch(); }

  // Returns the epoch, which is a day ahead of the clocks.
  uint64_t AcceptRestoreInTheFuture() {
    const uint64_t epoch = client_.process->GetRuntime().GetUnixTimeMs() / 1000 + kDaySeconds;
    RestoreBackup("backup", epoch);
    EXPECT_OK(AcceptRestore());
    GetWorld().RunFor(5s);
    return epoch;
  }

  std::vector<SimulatedDisk::Image> SaveImages() {
    std::vector<SimulatedDisk::Image> images;
    for (const ServerNode* master : SelectNodes("master")) {
      images.push_back(master->disks.front()->SaveImage());
    }
    return images;
  }

  // Restarts the last `count` masters with their `images`.
  void RestartFromImages(const std::vector<SimulatedDisk::Image>& images, size_t count) {
    const Nodes masters = SelectNodes("master");
    for (size_t index = masters.size() - count; index < masters.size(); ++index) {
      CutPower({masters[index]});
      masters[index]->disks.front()->RestoreImage(images[index]);
    }
    StartNodes(masters);
    GetWorld().RunFor(5s);
  }
};

TEST_F(RestoreOrderTest, AcceptanceNeedsAnEpochAboveThatOfTheGivenUpMasters) {
  StartCluster(1);
  CreateBackup();
  const uint64_t epoch = AcceptRestoreInTheFuture();
  const auto given_up_images = SaveImages();
  for (const uint64_t min_epoch : {uint64_t{0}, epoch}) {
    RestoreBackup("backup", min_epoch);
    EXPECT_THAT(AcceptRestore().message(),
                HasSubstr(absl::StrFormat("--min-restore-epoch %d", epoch + 1)));
  }
  RestoreBackup("backup", epoch + 1);
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(5s);

  RestartFromImages(given_up_images, 1);
  EXPECT_OK(WriteText("/new", "text"));
  EXPECT_EQ(ReadText("/new"), "text");

  RestartFromImages(given_up_images, given_up_images.size());
  EXPECT_THAT(ReadText("/data/file").substr(0, 200), HasSubstr("superseded by a restore"));
  EXPECT_THAT(AcceptRestore().message(), HasSubstr("superseded by a restore"));
}

TEST_F(RestoreOrderTest, RestoresOfABackupWithAFutureEpochGetDifferentEpochs) {
  StartCluster(1);
  CreateBackup();
  const uint64_t epoch = AcceptRestoreInTheFuture();
  CreateBackup("later");
  RestoreBackup("later");
  const uint64_t first_epoch = GetRestoreEpoch();
  RestoreBackup("later");

  EXPECT_GT(std::min(first_epoch, GetRestoreEpoch()), epoch);
  EXPECT_NE(GetRestoreEpoch(), first_epoch);
}

TEST_F(RestoreOrderTest, TrashOutlastsARestartAfterARestoreWithAFutureEpoch) {
  options_.master.trash_lifetime = 1min;
  StartCluster(1);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file")));
  CreateBackup();
  GetWorld().RunFor(2min);
  AcceptRestoreInTheFuture();
  CreateBackup("later");
  CutPower(SelectNodes("master"));
  StartNodes(SelectNodes("master"));
  GetWorld().RunFor(30s);
  EXPECT_EQ(client_.RunTask(client_.core->ListTrash("/")).value().entries.size(), 1);
}

TEST_F(RestoreOrderTest, SupersededMastersStartNoBackup) {
  StartCluster(1);
  CreateBackup();
  const auto given_up_images = SaveImages();
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(5s);
  RestartFromImages(given_up_images, given_up_images.size());

  EXPECT_THAT(CreateMasterBackup(*cluster_, "given-up").message(),
              HasSubstr("superseded by a restore"));
}

}  // namespace
}  // namespace rackfs
