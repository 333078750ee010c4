#pragma once

#include <cstdint>

#include "master/control/leader_context.h"

namespace rackfs {

// Returns the size of the files that would fill the cluster. It examines every disk.
uint64_t ComputeWritableBytes(const LeaderContext& context);

// True if less than a tenth of the space of the disks in service is left for files. False while too
// few racks are in service, because freed space would then admit no write.
bool IsNearlyFull(const LeaderContext& context);

}  // namespace rackfs
