#pragma once

#include <functional>

#include "simulation/restore/restore_fixture.h"

namespace rackfs {

// Backups and acceptances whose logged time is two hours in the future.
class BackupClockTest : public RestoreTest {
 protected:
  BackupClockTest() {
    options_.master_count = 4;
    options_.master.paxos.snapshot_log_bytes = 32 * kKiB;
  }

  // Runs `operation` while one master is down and another has a fast clock.
  void RunWithFastClock(const std::function<void()>& operation) {
    const Nodes masters = SelectNodes("master");
    masters[0]->host->ShiftWallClock(2h);
    RestartMasters({masters[0], masters[1], masters[2]});
    operation();
    masters[0]->host->ShiftWallClock(-2h);
    RestartMasters(masters);
  }

  // Only the backup "latest" has the path "/renamed".
  void RestoreBackupWithFutureTime() {
    StartCluster(1);
    RunWithFastClock([&] { CreateBackup("older"); });
    ASSERT_OK(client_.RunTask(client_.core->Rename("/data/file", "/renamed")));
    CreateBackup("latest");
    RestoreBackup("older");
  }

  void AcceptBackupWithFutureTime() {
    RestoreBackupWithFutureTime();
    ASSERT_OK(AcceptOlderRestore());
  }

  void RestartMastersFromSnapshot() {
    for (int index = 0; index < 1000; ++index) {
      ASSERT_OK(client_.RunTask(client_.core->CreateDirectory(absl::StrFormat("/%0200d", index))));
    }
    RestartMasters(SelectNodes("master"));
  }

  void PurgeFile() {
    ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {.purge = true})));
    GetWorld().RunFor(1min);
  }

  bool IsLatestBackupIntactAfterPurge() {
    PurgeFile();
    RestoreBackup("latest");
    EXPECT_OK(AcceptOlderRestore());
    return ReadText("/renamed") == content_.GetView();
  }

 private:
  // Leaves the other masters stopped.
  void RestartMasters(const Nodes& masters) {
    CutPower(SelectNodes("master"));
    StartNodes(masters);
    GetWorld().RunFor(10s);
  }
};

}  // namespace rackfs
