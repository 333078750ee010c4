#include "master/control/liveness/backup_order.h"

#include <optional>

namespace rackfs {

bool NamesLaterBackup(const proto::LeaderStamp& stamp, const ClusterState& state,
                      bool is_restore_pending) {
  // An earlier acceptance has already decided about the backups of earlier epochs.
  if (stamp.epoch() < state.GetEpoch()) return false;

  // A backup that was taken during a freeze is the last one once that freeze has been accepted.
  const BackupHolds& holds = state.GetBackupHolds();
  if (stamp.backup_log_index() == holds.GetProgress().finished_log_index() &&
      stamp.backup_unix_ms() == holds.GetLastBackupUnixMs()) {
    return false;
  }

  int64_t known_unix_ms = state.GetBackupBeforeFreezeUnixMs();
  std::optional<LogIndex> known_log_index = state.GetBackupBeforeFreezeLogIndex();
  // A backup from below level 3 has no RecordRestore, and so contains only its own start.
  if (is_restore_pending && !state.HasRecordedRestore()) {
    known_unix_ms = state.GetBackupHolds().GetProgress().start_unix_ms();
    known_log_index = state.GetBackupHolds().GetProgress().start_log_index();
  }
  const bool has_later_time = stamp.backup_unix_ms() > known_unix_ms;
  // Only the time remains in a stamp of an earlier release, or in a frozen state of level 4 that
  // has been backed up.
  if (stamp.backup_log_index() == 0 || !known_log_index) return has_later_time;
  const bool has_later_index = stamp.backup_log_index() > *known_log_index;
  if (stamp.epoch() == state.GetEpoch()) return has_later_index;
  if (stamp.backup_log_index() > stamp.epoch_start_log_index()) return true;
  // The later epoch has inherited its backup from an unknown one, whose log may have diverged from
  // this one. Only the first epoch is known to be no later than that.
  return has_later_time || (has_later_index && state.GetEpoch() == 0);
}

}  // namespace rackfs
