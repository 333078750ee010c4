#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "paxos/state_lineage.h"

// The LineageParser and the RestoreCommandBuilder of paxos/backup.h for the replicated state.
namespace rackfs::metadata {

std::optional<StateLineage> ParseLineage(std::string_view record);

// The command has no effect below feature level 3.
std::string BuildRestoreCommand(RestorePoint point, bool is_backup);

}  // namespace rackfs::metadata
