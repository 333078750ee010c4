#pragma once

#include <string>
#include <vector>

#include "client/client_core.h"

namespace rackfs {

// Implements UndeleteTreeOptions::selects_oldest from feature level 5 on. `entries` are from
// SelectTrashEntries() for `path`. `core` must outlive the task.
//
// It selects one version for each path, and restores the files one by one. No step changes the
// selection, so a repetition continues an interrupted call and leaves a complete one as it is.
Task<absl::StatusOr<UndeleteTreeResult>> RecoverTree(ClientCore& core, std::string path,
                                                     UndeleteTreeOptions options,
                                                     std::vector<proto::TrashEntry> entries);

}  // namespace rackfs
