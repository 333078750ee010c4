#include <condition_variable>
#include <csignal>
#include <mutex>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/interruption.h"
#include "cli/node/node_runner.h"
#include "cli/output.h"
#include "common/status.h"
#include "monitoring/monitoring_server.h"
#include "runtime/linux/resolver.h"
#include "s3/gateway.h"

namespace rackfs {
namespace {

// Below the 90 seconds after which systemd kills a stopping service.
constexpr Duration kDefaultShutdownTimeout = 60s;

// Objects and presigned URLs must not leave the host unencrypted by default.
absl::Status RequireTlsOrLoopback(const http::ServerOptions& server) {
  if (!server.certificate_path.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const Endpoint endpoint, ResolveListenAddress(server.address));
  if (endpoint.address().is_loopback()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("--listen %s is not a loopback address, so data would cross the network "
                      "unencrypted; add --tls-certificate and --tls-key, or --allow-http",
                      server.address));
}

absl::Status RunGateway(s3::GatewayOptions options, const std::string& metrics_address,
                        Duration shutdown_timeout) {
  if (options.server.max_connection_count == 0 || options.server.timeout <= 0s) {
    return absl::InvalidArgumentError("--max-connections and --idle-timeout must be positive");
  }
  RaiseDescriptorLimit();
  // Certificate renewal hooks send this signal. Each new connection loads changed files anyway.
  std::signal(SIGHUP, SIG_IGN);
  const std::stop_token stop_token = InterceptTerminationSignals();
  ASSIGN_OR_RETURN(const auto metrics_server,
                   monitoring::StartMonitoringServer({.address = metrics_address, .role = "s3"}));
  ASSIGN_OR_RETURN(const auto server, s3::StartGateway(std::move(options)));
  PrintError("serving S3 on " + server->GetUrl());
  PrintError("with a team's AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, run: aws --endpoint-url " +
             server->GetUrl() + " s3 ls");
  NotifyLauncher();

  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait(lock, stop_token, [] { return false; });
  PrintError("stopping after the running requests");
  if (!server->DrainConnections(shutdown_timeout)) {
    PrintError("--shutdown-timeout has passed; closing the remaining connections");
  }
  return absl::OkStatus();
}

}  // namespace

void AddS3Command(Command& root) {
  Command& command = root.AddCommand("s3", "Run an S3 gateway, in the foreground");
  const auto& address = command.AddOption("--listen", "HOST:PORT", "Port 0 selects a free port");
  command.RequireOption("--listen");
  const auto& certificate_path =
      command.AddOption("--tls-certificate", "FILE", "PEM certificate chain; enables HTTPS");
  const auto& private_key_path = command.AddOption("--tls-key", "FILE", "PEM private key");
  const auto& allows_http = command.AddFlag("--allow-http", "Serve other hosts without TLS");
  const auto& domains =
      command.AddRepeatedOption("--domain", "DOMAIN", "Accept BUCKET.DOMAIN (default localhost)");
  const auto& connection_count = command.AddCountOption("--max-connections", "Default 1024");
  const auto& idle_timeout =
      command.AddDurationOption("--idle-timeout", "For idle and slow connections (default 60s)");
  const auto& shutdown_timeout = command.AddDurationOption(
      "--shutdown-timeout", "For running requests after SIGTERM (default 60s)");
  const auto& memory_limit =
      command.AddSizeOption("--memory-limit", "For the buffers of all requests (default 3GiB)");
  const auto& metrics_address =
      command.AddOption("--metrics-listen", "HOST:PORT", "Serve Prometheus metrics");
  SetClientConfigAction(command, [&](ClientConfig config) -> absl::Status {
    s3::GatewayOptions options{.client = std::move(config)};
    http::ServerOptions& server = options.server;
    server.address = *address;
    server.certificate_path = certificate_path.value_or("");
    server.private_key_path = private_key_path.value_or("");
    if (!allows_http) RETURN_IF_ERROR(RequireTlsOrLoopback(server));
    server.max_connection_count = connection_count.value_or(server.max_connection_count);
    server.timeout = idle_timeout.value_or(server.timeout);
    if (!domains.empty()) options.domains = domains;
    options.memory_limit_bytes = memory_limit.value_or(options.memory_limit_bytes);
    return RunGateway(std::move(options), metrics_address.value_or(""),
                      shutdown_timeout.value_or(kDefaultShutdownTimeout));
  });
}

}  // namespace rackfs
