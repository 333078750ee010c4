#pragma once

#include <optional>
#include <string>

#include "proto/administration.pb.h"

namespace rackfs {

// Returns why no further rack may be stopped. A dead server whose replicas are replaced is no
// cause, unless its whole rack is down. Unless `allows_write_outage` is set, the other racks must
// be able to continue the writes.
std::optional<std::string> FindRestartObstacle(const proto::ClusterStatus& status,
                                               bool allows_write_outage);

}  // namespace rackfs
