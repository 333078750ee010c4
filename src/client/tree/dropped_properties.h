#pragma once

#include <string>

#include "rackfs/tree_transfer.h"

namespace rackfs {

// Returns the counts for the one file or directory `local_path`. Follows a symbolic link.
DroppedProperties FindDroppedProperties(const std::string& local_path);

}  // namespace rackfs
