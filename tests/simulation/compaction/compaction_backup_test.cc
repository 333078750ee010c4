// Compaction while a backup keeps its source chunks.
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

constexpr int kFileCount = 160;

class CompactionBackupTest : public RestoreTest {
 protected:
  void StartNearlyFullCluster(FeatureLevel feature_level) {
    options_ = {.rack_count = 3, .chunkservers_per_rack = 1};
    options_.master = MasterSettings();
    options_.master.chunk_bytes = kMiB;
    options_.master.compaction_interval = 10s;
    options_.master.control.deletion_delay = 2s;
    options_.master.control.initial_feature_level = feature_level;
    StartCluster(0);
    content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(kMiB / 4));
    for (int index = 0; index < kFileCount; ++index) ASSERT_OK(WriteFile(absl::StrCat("/", index)));
    GetWorld().RunFor(2min);
    for (const ServerNode* node : SelectNodes()) {
      SimulatedDisk& disk = *node->disks.front();
      disk.GetConditions().capacity_bytes = disk.GetUsedBytes() * 100 / 85;
    }
  }

  void PurgeMostFiles() {
    for (int index = 0; index < kFileCount; ++index) {
      if (index % 4 == 0) continue;
      ASSERT_OK(client_.RunTask(client_.core->Remove(absl::StrCat("/", index), {.purge = true})));
    }
  }
};

TEST_F(CompactionBackupTest, NearlyFullClusterStaysWritableAndShrinksWithEachBackup) {
  StartNearlyFullCluster(kMaxFeatureLevel);
  CreateBackup();
  PurgeMostFiles();

  for (const char* next_backup : {"second", "third", "fourth"}) {
    GetWorld().RunFor(2min);
    ASSERT_EQ(FetchStatus().writable_racks(), 3);
    ASSERT_OK(CreateMasterBackup(*cluster_, next_backup));
  }
  GetWorld().RunFor(1min);

  EXPECT_LT(SelectNodes().front()->disks.front()->GetUsedBytes(), kFileCount * content_.size() / 2);
}

TEST_F(CompactionBackupTest, NearlyFullClusterStaysWritableAfterARecoveryAtLevel2) {
  StartNearlyFullCluster(kFeatureLevel2);
  RecoverFrom(*cluster_->FindLeader());
  ASSERT_OK(AcceptRestore());
  PurgeMostFiles();
  GetWorld().RunFor(2min);
  EXPECT_EQ(FetchStatus().writable_racks(), 3);
}

}  // namespace
}  // namespace rackfs
