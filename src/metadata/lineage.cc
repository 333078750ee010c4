#include "metadata/lineage.h"

#include <absl/strings/str_format.h>

#include "metadata/cluster/backup_holds.h"
#include "metadata/snapshot/state_snapshot.h"
#include "proto/cluster_snapshot.pb.h"
#include "proto/command.pb.h"

namespace rackfs::metadata {

std::optional<StateLineage> ParseLineage(std::string_view record) {
  proto::ClusterSnapshotRecord parsed;
  if (!record.starts_with(static_cast<char>(RecordKind::kCluster)) ||
      !parsed.ParseFromArray(record.data() + 1, static_cast<int>(record.size() - 1)) ||
      !parsed.has_header()) {
    return std::nullopt;
  }
  BackupHolds holds;
  holds.SetProgress(parsed.header().backup_progress());
  StateLineage lineage{.history_id = parsed.header().history_id(),
                       .epoch = parsed.header().epoch(),
                       .is_frozen = !parsed.header().freeze_reason().empty(),
                       .backup_start_unix_ms = holds.GetProgress().start_unix_ms(),
                       .finished_backup_start_unix_ms = holds.GetLastBackupUnixMs(),
                       .finished_backup_log_index = holds.GetProgress().stored_log_index()};
  for (const proto::RecordRestore& restore : parsed.header().restores()) {
    lineage.restore_points.push_back({restore.ballot_round(), restore.log_index()});
  }
  return lineage;
}

std::string BuildRestoreCommand(RestorePoint point, bool is_backup) {
  proto::Command command;
  // The level of the restored state is unknown here, and its masters may run an earlier release.
  command.set_format_version(kFeatureLevel1);
  proto::RecordRestore& restore = *command.mutable_cluster()->mutable_record_restore();
  restore.set_ballot_round(point.ballot_round);
  restore.set_log_index(point.log_index);
  restore.set_is_backup(is_backup);
  return command.SerializeAsString();
}

absl::Status CheckBackupIsLatest(LogIndex log_index, LogIndex finished_start_log_index) {
  if (log_index >= finished_start_log_index) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("a later backup has finished meanwhile, so this one may not restore all "
                      "files; use that one, or repeat the command: log_index=%d later_log_index=%d",
                      log_index, finished_start_log_index));
}

}  // namespace rackfs::metadata
