#pragma once

#include <string>

#include <absl/status/statusor.h>

#include "cli/local_cluster/cluster_directory.h"
#include "common/clock.h"

// The S3 gateway of a local cluster. It is a client of the cluster, not one of its nodes.

namespace rackfs {

struct LocalGateway {
  std::string url;
  // The administrator's key, as an AWS credentials file.
  std::string credentials_path;
};

// Starts the gateway unless it is running. It keeps its port across restarts.
absl::StatusOr<LocalGateway> StartLocalGateway(const ClusterDirectory& directory, Duration timeout);

// Returns when the gateway, if there is one, has exited.
absl::Status StopLocalGateway(const ClusterDirectory& directory);

}  // namespace rackfs
