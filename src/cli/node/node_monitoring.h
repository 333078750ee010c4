#pragma once

#include <memory>

#include <absl/status/statusor.h>

#include "cli/node/node_config.h"
#include "http/server.h"
#include "rpc/credentials.h"

namespace rackfs {

// Serves the metrics at `config.http_address`, and on a master also the dashboard. Returns null if
// that address is empty.
absl::StatusOr<std::unique_ptr<http::Server>> StartNodeMonitoring(const NodeConfig& config,
                                                                  const ClusterKeys& keys);

// Registers the logger "audit", which writes to `path`, or to standard error if that is empty.
absl::Status OpenAuditLog(const std::string& path);

}  // namespace rackfs
