#pragma once

#include "master/command_log.h"

namespace rackfs {

// On the leader, keeps the quota charges of read-only snapshots current. Never returns.
//
// Lifetime: the arguments must outlive Runtime::Shutdown().
Task<> UpdateSnapshotCharges(Runtime& runtime, CommandLog& log);

}  // namespace rackfs
