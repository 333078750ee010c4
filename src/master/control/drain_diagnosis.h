#pragma once

#include <string>

#include "master/control/liveness/server_monitor.h"

namespace rackfs {

// Returns, as text for the operator, why `chunk_id` still has a replica on a draining disk.
std::string DescribeDrainWait(const LeaderContext& context, const ServerMonitor& monitor,
                              ChunkId chunk_id);

}  // namespace rackfs
