#include "metadata/cluster/backup_holds.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(BackupHoldsTest, LastBackupTimeIgnoresUnfinishedBackups) {
  BackupHolds holds;
  holds.StartBackup(1, 1000, kFeatureLevel2);
  EXPECT_EQ(holds.GetLastBackupUnixMs(), 0);
  holds.FinishBackup(1);
  holds.StartBackup(3, 3000, kFeatureLevel2);
  holds.StartBackup(4, 4000, kFeatureLevel2);
  EXPECT_EQ(holds.GetLastBackupUnixMs(), 1000);
  holds.FinishBackup(4);
  EXPECT_EQ(holds.GetLastBackupUnixMs(), 4000);
}

TEST(BackupHoldsTest, OnlyLevel3FinishesABackupAfterTheStartOfAnother) {
  for (const FeatureLevel level : {kFeatureLevel2, kFeatureLevel3}) {
    BackupHolds holds;
    // Each backup holds the chunk whose id is its log index.
    for (const int log_index : {10, 20, 30, 40}) {
      holds.StartBackup(log_index, /*time_unix_ms=*/log_index + 1000, level);
      holds.HoldChunk(log_index, 0);
    }
    holds.FinishBackup(25);
    holds.FinishBackup(15);

    EXPECT_EQ(holds.GetLastBackupUnixMs(), level == kFeatureLevel3 ? 1020 : 0);
    EXPECT_EQ(holds.FindEndedHold(0, UINT64_MAX).value_or(0), level == kFeatureLevel3 ? 10 : 0);
    holds.ReleaseChunk(10);
    EXPECT_EQ(holds.FindEndedHold(0, UINT64_MAX), std::nullopt);

    holds.FinishBackup(45);
    holds.FinishBackup(35);
    EXPECT_EQ(holds.GetLastBackupUnixMs(), 1040);
  }
}

TEST(BackupHoldsTest, Level1StoresNoEarlierBackupTime) {
  BackupHolds holds;
  holds.StartBackup(1, 1000, kFeatureLevel1);
  holds.FinishBackup(1);
  EXPECT_EQ(holds.GetLastBackupUnixMs(), 1000);
  holds.StartBackup(3, 3000, kFeatureLevel1);
  EXPECT_EQ(holds.GetProgress().previous_start_unix_ms(), 0);
}

}  // namespace
}  // namespace rackfs
