#pragma once

#include <string>

#include "client/client_core.h"

namespace rackfs {

// Implements Client::UndeleteTree(). `core` must outlive the task.
Task<absl::StatusOr<UndeleteTreeResult>> UndeleteTree(ClientCore& core, std::string path,
                                                      UndeleteTreeOptions options);

}  // namespace rackfs
