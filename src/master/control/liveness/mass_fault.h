#pragma once

#include <absl/functional/function_ref.h>

#include "metadata/cluster/server_table.h"

namespace rackfs {

// True if `is_affected` holds for more than `max_fraction` of the servers, not counting the rack
// with the most of them. A server without disks, such as the old name of a renamed one, is ignored.
bool IsMassFault(const ServerTable& servers, double max_fraction,
                 absl::FunctionRef<bool(ServerIndex)> is_affected);

}  // namespace rackfs
