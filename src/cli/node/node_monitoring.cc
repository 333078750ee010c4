#include "cli/node/node_monitoring.h"

#include <nlohmann/json.hpp>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/status_report.h"
#include "common/constants.h"
#include "common/metrics.h"
#include "common/status.h"
#include "monitoring/dashboard.h"
#include "monitoring/monitoring_server.h"

namespace rackfs {
namespace {

constexpr size_t kAuditFileBytes = 100 * kMiB;
constexpr size_t kRotatedAuditFileCount = 9;

// Writes each record to the rotating file or, if that fails, to the log of the process.
class AuditFileSink : public spdlog::sinks::sink {
 public:
  explicit AuditFileSink(const std::string& path)
      : file_(path, kAuditFileBytes, kRotatedAuditFileCount) {}

  void log(const spdlog::details::log_msg& record) override {
    try {
      file_.log(record);
      file_.flush();
    } catch (const spdlog::spdlog_ex& error) {
      failure_count_.Increment();
      spdlog::error("cannot write to audit_log_file: {}; the record is: {}", error.what(),
                    record.payload);
    }
  }

  void flush() override {}
  void set_pattern(const std::string& pattern) override { file_.set_pattern(pattern); }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    file_.set_formatter(std::move(formatter));
  }

 private:
  spdlog::sinks::rotating_file_sink_mt file_;
  prometheus::Counter& failure_count_ =
      GetCounter("rackfs_audit_write_failures_total",
                 "Audit records that went to the log of the process instead of their file");
};

Json FormatDashboardStatus(const proto::ClusterStatus& status) {
  Json report = ConvertStatusToJson(status);
  report["headline"] = FormatSafety(status);
  report["warnings"] = ListStatusWarnings(status);
  report["details"] = ListStatusDetails(status);
  return report;
}

absl::StatusOr<http::Handler> StartDashboard(const NodeConfig& config, const ClusterKeys& keys) {
  // A replacement master is not among the initial members, which may all be gone.
  ClientConfig client = {.masters = {config.address}, .encryption = config.encryption};
  for (const Member& master : config.masters) {
    if (master.address != config.address) client.masters.push_back(master.address);
  }
  ASSIGN_OR_RETURN(const std::shared_ptr<monitoring::Dashboard> dashboard,
                   monitoring::Dashboard::Start(keys, std::move(client), FormatDashboardStatus));
  return [dashboard](http::Exchange& exchange) { dashboard->ServeRequest(exchange); };
}

}  // namespace

absl::StatusOr<std::unique_ptr<http::Server>> StartNodeMonitoring(const NodeConfig& config,
                                                                  const ClusterKeys& keys) {
  monitoring::MonitoringOptions options = {.address = config.http_address,
                                           .certificate_path = config.http_certificate_file,
                                           .private_key_path = config.http_private_key_file,
                                           .role = GetRoleName(config.role)};
  if (config.role == NodeRole::kMaster && !config.http_address.empty()) {
    ASSIGN_OR_RETURN(options.dashboard_handler, StartDashboard(config, keys));
  }
  return monitoring::StartMonitoringServer(std::move(options));
}

absl::Status OpenAuditLog(const std::string& path) try {
  const auto logger = path.empty() ? spdlog::stderr_logger_mt("audit")
                                   : spdlog::create<AuditFileSink>("audit", path);
  logger->flush_on(spdlog::level::info);
  return absl::OkStatus();
} catch (const spdlog::spdlog_ex& error) {
  return absl::FailedPreconditionError(std::string("cannot open audit_log_file: ") + error.what());
}

}  // namespace rackfs
