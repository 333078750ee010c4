#pragma once

#include <absl/functional/function_ref.h>

#include "metadata/cluster/server_table.h"

namespace rackfs {

// False if all disks of `server` are draining, or it has none, like the old name of a renamed one.
bool HasUndrainedDisk(const ServerTable& servers, const ServerRecord& server);

// True if `is_affected` holds for more than `max_fraction` of the servers, not counting the rack
// with the most of them. Ignores those without an undrained disk, and those that are `is_ignored`.
bool IsMassFault(
    const ServerTable& servers, double max_fraction,
    absl::FunctionRef<bool(ServerIndex)> is_affected,
    absl::FunctionRef<bool(ServerIndex)> is_ignored = [](ServerIndex) { return false; });

}  // namespace rackfs
