#pragma once

#include <cstdint>
#include <vector>

#include "metadata/cluster/server_table.h"

namespace rackfs {

// Returns the size of the files that fit into racks with the raw space `rack_bytes`, given that
// each byte is stored in three distinct racks.
uint64_t ComputeFileCapacity(std::vector<uint64_t> rack_bytes);

// The same for the racks of `servers`, indexed by RackIndex, under the rules for zones: each byte
// takes space in as many zones as have some, and needs two.
uint64_t ComputeFileCapacity(const ServerTable& servers, const std::vector<uint64_t>& rack_bytes);

}  // namespace rackfs
