#pragma once

#include <cstdint>

namespace rackfs {

// Returns the number of descriptors that this process may have open.
uint64_t GetDescriptorLimit();

// Returns the least of the machine's memory, the resource limits of this process, and the limits of
// its control group and of that group's ancestors.
uint64_t GetMemoryLimitBytes();

}  // namespace rackfs
