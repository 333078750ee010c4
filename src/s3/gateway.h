#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "common/constants.h"
#include "http/server.h"
#include "rackfs/client_config.h"

namespace rackfs::s3 {

struct GatewayOptions {
  // With an administrator's key the gateway serves every team, and otherwise only this key.
  ClientConfig client;
  // The gateway sets the handlers.
  http::ServerOptions server;
  // A request for the host BUCKET.DOMAIN uses virtual-host addressing.
  std::vector<std::string> domains = {"localhost"};
  // Bounds the buffers of all requests. Further requests get SlowDown.
  uint64_t memory_limit_bytes = 3 * kGiB;
};

// Serves the S3 API until the result is destroyed. All state is in the cluster.
absl::StatusOr<std::unique_ptr<http::Server>> StartGateway(GatewayOptions options);

}  // namespace rackfs::s3
