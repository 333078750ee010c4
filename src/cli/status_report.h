#pragma once

#include <string>
#include <utility>
#include <vector>

#include "cli/output.h"
#include "proto/administration.pb.h"

namespace rackfs {

// Returns true if `master` is reachable and has recovered.
bool IsVoting(const proto::ClusterStatus::Master& master);

// Returns the sentence that states whether the data is safe.
std::string FormatSafety(const proto::ClusterStatus& status);

// Returns a sentence for each other condition that needs an operator.
std::vector<std::string> ListStatusWarnings(const proto::ClusterStatus& status);

// Returns pairs of a label and a text. An empty label continues the previous one.
std::vector<std::pair<std::string, std::string>> ListStatusDetails(
    const proto::ClusterStatus& status);

// Returns the lines of `rackfs status`. The first states whether the data is safe.
std::vector<std::string> FormatStatus(const proto::ClusterStatus& status);

// Returns every field of `status`, zeros included, and the derived object "safety".
Json ConvertStatusToJson(const proto::ClusterStatus& status);

std::string FormatBackgroundPolicy(const proto::BackgroundPolicy& policy);

}  // namespace rackfs
