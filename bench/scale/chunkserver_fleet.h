#pragma once

#include <cstdint>
#include <string>

#include <absl/status/status.h>

#include "cli/node/node_setup.h"
#include "scale/synthetic_layout.h"

namespace rackfs::scale {

// Runs the modelled chunkservers whose index is `shard_index` modulo `shard_count`, until standard
// input ends. Each input line is a command, and is answered with one line of JSON:
//
//   report         changes nothing; every command reports the unreconciled servers and listings
//   restart        gives every server a new boot id
//   lose-replica   removes one replica from every disk
//   cut-rack       silences the servers of the first rack
//   cut-server     silences the first server
//   take-copies    also reports and forgets the completed copies
absl::Status RunChunkserverFleet(const SyntheticLayout& layout, const NodeSetup& master,
                                 const std::string& inventory_path, uint64_t shard_index,
                                 uint64_t shard_count);

}  // namespace rackfs::scale
