#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "cli/local_cluster/cluster_directory.h"
#include "common/clock.h"

namespace rackfs {

struct LaunchOptions {
  // For an existing cluster, these must match if they are set.
  std::optional<uint64_t> rack_count;
  std::optional<uint64_t> chunkservers_per_rack;
  std::optional<uint64_t> master_count;
  std::optional<uint64_t> zone_count;
  // Saved in the configuration of every node.
  SettingValues settings;
  std::vector<std::string> excluded_racks;
  Duration timeout{};
};

// Creates the cluster if it is missing, starts its stopped nodes, and waits until it accepts
// writes. A node that fails to start is only a warning if the cluster accepts writes without it.
absl::Status StartLocalCluster(const ClusterDirectory& directory, const LaunchOptions& options);

// Returns when all nodes have exited. Keeps the data.
absl::Status StopLocalCluster(const ClusterDirectory& directory);

}  // namespace rackfs
