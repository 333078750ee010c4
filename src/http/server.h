#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include <absl/status/statusor.h>

#include "common/clock.h"
#include "http/exchange.h"
#include "runtime/linux/tls_limits.h"

namespace rackfs::http {

struct ServerOptions {
  // "HOST:PORT". Port 0 selects a free port.
  std::string address;
  // PEM files. If they are set, the server speaks only HTTPS. A new connection uses their latest
  // usable content.
  std::string certificate_path;
  std::string private_key_path;
  bool checks_certificate_dates_at_start = true;
  // The bytes that a TLS 1.3 connection sends under one key.
  uint64_t key_update_interval_bytes = kKeyUpdateIntervalBytes;
  // At this limit, a new connection replaces the one that has waited longest for a request header.
  // If all are busy, its request goes to `overload_handler`.
  size_t max_connection_count = 1024;
  // Closes a connection that is silent for this long, or that stays slower than 1 KiB/s.
  Duration timeout = 60s;
  Handler handler;
  // Replaces `handler` if it is set.
  AsyncHandler async_handler;
  Handler overload_handler = [](Exchange& exchange) { exchange.SendResponse(503).IgnoreError(); };
};

// An HTTP/1.1 server with one thread per connection. Handlers run concurrently.
class Server {
 public:
  static absl::StatusOr<std::unique_ptr<Server>> Start(ServerOptions options);

  // Closes all connections and waits for the running handlers.
  virtual ~Server() = default;

  // Refuses new connections, and closes each existing one when it has no request left. Returns
  // false if requests are still running after `timeout`.
  virtual bool DrainConnections(Duration timeout) = 0;

  // Returns a URL such as "http://127.0.0.1:8080".
  virtual std::string GetUrl() const = 0;
};

}  // namespace rackfs::http
