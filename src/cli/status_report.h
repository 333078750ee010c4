#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cli/output.h"
#include "proto/administration.pb.h"

namespace rackfs {

// Returns the first few of `names` in sorted order, separated by commas.
std::string FormatNames(std::vector<std::string> names);

// These apply FormatNames() to the chunkservers in `state`, and to the faulty disks.
std::string FormatServerNames(const proto::ClusterStatus& status, std::string_view state);
std::string FormatFaultyDiskNames(const proto::ClusterStatus& status);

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

// Describes the conversions that are under way. The result is empty if there are none.
std::string FormatColdProgress(const proto::ClusterStatus& status);

}  // namespace rackfs
