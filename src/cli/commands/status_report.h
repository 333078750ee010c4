#pragma once

#include <string>
#include <vector>

#include "cli/output.h"
#include "proto/administration.pb.h"

namespace rackfs {

// Returns the lines of `rackfs status`. The first states whether the data is safe.
std::vector<std::string> FormatStatus(const proto::ClusterStatus& status);

// Returns every field of `status`, zeros included, and the derived object "safety".
Json ConvertStatusToJson(const proto::ClusterStatus& status);

std::string FormatBackgroundPolicy(const proto::BackgroundPolicy& policy);

}  // namespace rackfs
