#pragma once

#include <cstdint>
#include <vector>

namespace rackfs {

// Returns the size of the files that fit into racks with the raw space `rack_bytes`, given that
// each byte is stored in three distinct racks.
uint64_t ComputeFileCapacity(std::vector<uint64_t> rack_bytes);

}  // namespace rackfs
