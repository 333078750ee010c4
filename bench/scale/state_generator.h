#pragma once

#include <string>
#include <vector>

#include <absl/status/status.h>

#include "cli/node/node_config.h"
#include "scale/chunk_placements.h"

namespace rackfs::scale {

// Fills the empty data directories of `masters` with a group whose state is a snapshot of `layout`.
// They share the snapshot file through hard links. A master validates it as it does any other.
absl::Status WriteMasterDirectories(const SyntheticLayout& layout,
                                    const ChunkPlacements& placements,
                                    const std::vector<NodeConfig>& masters);

}  // namespace rackfs::scale
