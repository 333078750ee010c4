#pragma once

#include "master/control/leader_context.h"

namespace rackfs {

// A writer keeps its open chunk until that is full, so the chunks that were opened while few disks
// were writable would keep all writes on those disks. Whenever GrowthDetector reports a growth,
// this seals the open chunks that exceed the share of a disk or a rack. Their writers then allocate
// new ones. Runs until the term ends.
//
// Lifetime: `context` must outlive the task.
Task<> SpreadOpenChunks(LeaderContext& context);

}  // namespace rackfs
