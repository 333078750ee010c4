#pragma once

#include <optional>
#include <string>
#include <string_view>

#include <absl/status/status.h>

#include "paxos/state_lineage.h"

// The LineageParser and the RestoreCommandBuilder of paxos/backup.h for the replicated state.
namespace rackfs::metadata {

std::optional<StateLineage> ParseLineage(std::string_view record);

// The command has no effect below feature level 3.
std::string BuildRestoreCommand(RestorePoint point, bool is_backup);

// Returns FailedPrecondition if the backup that ends at `log_index` precedes the start of the last
// finished one, whose end has released the chunks that were held for it.
absl::Status CheckBackupIsLatest(LogIndex log_index, LogIndex finished_start_log_index);

}  // namespace rackfs::metadata
