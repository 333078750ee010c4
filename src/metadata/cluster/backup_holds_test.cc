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
