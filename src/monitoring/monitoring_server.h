#pragma once

#include <memory>
#include <string>

#include <absl/status/statusor.h>

#include "http/server.h"

namespace rackfs::monitoring {

struct MonitoringOptions {
  // "HOST:PORT". If it is empty, no server is started.
  std::string address;
  // PEM files. If they are set, the server speaks only HTTPS.
  std::string certificate_path;
  std::string private_key_path;
  // The label of rackfs_process_start_time_seconds.
  std::string role;
  // Receives the GET and HEAD requests for every path except /metrics. Optional.
  http::Handler dashboard_handler;
};

// Serves the metrics of this process at /metrics, without authentication. Returns null if
// `options.address` is empty.
absl::StatusOr<std::unique_ptr<http::Server>> StartMonitoringServer(MonitoringOptions options);

void SendText(http::Exchange& exchange, int status_code, const std::string& text,
              http::Fields headers = {});

}  // namespace rackfs::monitoring
