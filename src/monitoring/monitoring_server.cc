#include "monitoring/monitoring_server.h"

#include <sys/resource.h>

#include <absl/time/time.h>

#include "common/metrics.h"
#include "http/encoding.h"

namespace rackfs::monitoring {
namespace {

// Each connection has a thread and a buffer, so this limit bounds the memory of the server.
constexpr size_t kMaxConnectionCount = 64;
constexpr Duration kConnectionTimeout = 10s;

void SendMetrics(http::Exchange& exchange) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  GetGauge("rackfs_process_peak_resident_bytes", "Peak resident memory of this process")
      .Set(static_cast<double>(usage.ru_maxrss) * 1024);
  GetGauge("rackfs_process_cpu_seconds", "User and system CPU time of this process")
      .Set(absl::ToDoubleSeconds(absl::DurationFromTimeval(usage.ru_utime) +
                                 absl::DurationFromTimeval(usage.ru_stime)));
  SendText(exchange, 200, SerializeMetrics(),
           {{"Content-Type", "text/plain; version=0.0.4; charset=utf-8"}});
}

void RouteRequest(http::Exchange& exchange, const http::Handler& dashboard_handler) {
  const http::Request& request = exchange.GetRequest();
  const absl::StatusOr<http::Target> target = http::ParseTarget(request.target);
  if (request.method != "GET" && request.method != "HEAD") {
    SendText(exchange, 405, "the method must be GET or HEAD\n", {{"Allow", "GET, HEAD"}});
  } else if (!target.ok()) {
    SendText(exchange, 400, "the request target is malformed\n");
  } else if (target->path == "/metrics") {
    SendMetrics(exchange);
  } else if (dashboard_handler) {
    dashboard_handler(exchange);
  } else {
    SendText(exchange, 404, "this process serves only /metrics; masters serve the dashboard\n");
  }
}

}  // namespace

void SendText(http::Exchange& exchange, int status_code, const std::string& text,
              http::Fields headers) {
  headers.insert({{"Content-Type", "text/plain; charset=utf-8"},
                  {"Cache-Control", "no-store"},
                  {"X-Content-Type-Options", "nosniff"},
                  {"Content-Security-Policy",
                   "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
                   "img-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
                   "require-trusted-types-for 'script'"}});
  exchange.SendResponse(status_code, headers, text).IgnoreError();
}

absl::StatusOr<std::unique_ptr<http::Server>> StartMonitoringServer(MonitoringOptions options) {
  if (options.address.empty()) return nullptr;
  GetGauge("rackfs_process_start_time_seconds", "Unix time at which this process started",
           {{"role", options.role}})
      .SetToCurrentTime();
  return http::Server::Start(
      {.address = options.address,
       .certificate_path = options.certificate_path,
       .private_key_path = options.private_key_path,
       // An expired certificate must not keep a storage node down after a power cut.
       .checks_certificate_dates_at_start = false,
       .max_connection_count = kMaxConnectionCount,
       .timeout = kConnectionTimeout,
       .handler = [handler = std::move(options.dashboard_handler)](http::Exchange& exchange) {
         RouteRequest(exchange, handler);
       }});
}

}  // namespace rackfs::monitoring
