#include "monitoring/dashboard.h"

#include <condition_variable>
#include <filesystem>
#include <set>

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <nlohmann/json.hpp>
#include <openssl/crypto.h>

#include "client/administration.h"
#include "common/metrics.h"
#include "common/status.h"
#include "monitoring/assets.h"
#include "monitoring/monitoring_server.h"
#include "protocol/cluster_status.h"

namespace rackfs::monitoring {
namespace {

constexpr Duration kSampleInterval = 2s;
constexpr Duration kRequestTimeout = 3s;
constexpr Duration kStopCheckInterval = 50ms;

int64_t GetUnixTimeMs() { return absl::ToUnixMillis(absl::Now()); }

std::optional<PresharedKey> ParseBasicCredentials(const http::Request& request) {
  const std::string header = http::FindField(request.headers, "authorization").value_or("");
  const std::string scheme = "Basic ";
  std::string text;
  if (!absl::StartsWithIgnoreCase(header, scheme) ||
      !absl::Base64Unescape(header.substr(scheme.size()), &text)) {
    return std::nullopt;
  }
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits(':', 1));
  return PresharedKey{.identity = parts.first, .secret = parts.second};
}

bool IsAdministratorKey(const ClusterKeys& keys, const PresharedKey& key) {
  const std::optional<Principal> principal = ParseIdentity(key.identity);
  const std::optional<std::string> secret = keys.FindSecret(key.identity);
  return principal && !principal->is_server && principal->team_id == kAdministratorTeamId &&
         secret && secret->size() == key.secret.size() &&
         CRYPTO_memcmp(secret->data(), key.secret.data(), secret->size()) == 0;
}

void SendAsset(http::Exchange& exchange, const std::string& request_path) {
  static const auto* content_types = new http::Fields{{".html", "text/html; charset=utf-8"},
                                                      {".css", "text/css; charset=utf-8"},
                                                      {".js", "text/javascript; charset=utf-8"},
                                                      {".svg", "image/svg+xml"}};
  const std::string path = request_path == "/" ? "/index.html" : request_path;
  const std::optional<std::string> content = http::FindField(GetAssets(), path);
  if (!content) return SendText(exchange, 404, "the dashboard has no such path\n");
  SendText(exchange, 200, *content,
           {{"Content-Type", content_types->at(std::filesystem::path(path).extension())}});
}

void PublishMasterMetrics(const proto::ClusterStatus& status) {
  GetGauge("rackfs_cluster_masters", "Members of the master group").Set(status.masters_size());
  GetGauge("rackfs_cluster_voting_masters", "Masters that are recovered and reach the leader")
      .Set(static_cast<double>(std::ranges::count_if(status.masters(), IsVoting)));
  std::set<prometheus::Labels> label_sets;
  for (const proto::ClusterStatus::Master& master : status.masters()) {
    if (!IsVoting(master)) label_sets.insert(prometheus::Labels{{"master", master.name()}});
  }
  SetGaugeSeries("rackfs_cluster_nonvoting_master", "1 for each unreachable or recovering master",
                 [label_sets] { return label_sets; });
}

}  // namespace

absl::StatusOr<std::unique_ptr<Dashboard>> Dashboard::Start(ClusterKeys keys, ClientConfig config,
                                                            StatusFormatter format_status) {
  const PresharedKey key = keys.GetServerKey();
  config.access_key = key.identity;
  config.secret_key = key.secret;
  config.timeout = kRequestTimeout;
  ASSIGN_OR_RETURN(std::unique_ptr<Client> client, Client::Create(std::move(config)));
  return std::unique_ptr<Dashboard>(
      new Dashboard(std::move(keys), std::move(client), std::move(format_status)));
}

Dashboard::Dashboard(ClusterKeys keys, std::unique_ptr<Client> client,
                     StatusFormatter format_status)
    : keys_(std::move(keys)),
      client_(std::move(client)),
      format_status_(std::move(format_status)),
      sampler_([this](const std::stop_token& stop_token) { SampleStatus(stop_token); }) {}

void Dashboard::ServeRequest(http::Exchange& exchange) {
  const http::Request& request = exchange.GetRequest();
  // Without a challenge, a browser does not ask for the secret.
  if (!request.is_confidential) {
    return SendText(exchange, 403,
                    "the dashboard needs HTTPS or a connection from the master's own host: set "
                    "http_certificate_file and http_private_key_file, or use an SSH tunnel\n");
  }
  const absl::Status authentication = Authenticate(request);
  if (absl::IsUnauthenticated(authentication)) {
    return SendText(exchange, 401,
                    "log in with the administrator's access_key as the user name and secret_key "
                    "as the password\n",
                    {{"WWW-Authenticate", R"(Basic realm="rackfs administrator")"}});
  }
  const http::Target target = http::ParseTarget(request.target).value_or(http::Target());
  // The assets hold no cluster data, and the page must load to report a lost quorum.
  if (target.path != "/status.json") return SendAsset(exchange, target.path);
  if (!authentication.ok()) {
    return SendText(exchange, 503, "this master does not reach a majority of the masters\n");
  }
  SendStatus(exchange, target);
}

absl::Status Dashboard::Authenticate(const http::Request& request) {
  const std::optional<PresharedKey> key = ParseBasicCredentials(request);
  if (!key || !IsAdministratorKey(keys_, *key)) {
    return absl::UnauthenticatedError("the credentials are not a key of the administrator");
  }
  const absl::Status status = client_->GetAccessKey(key->identity).Get().status();
  return absl::IsNotFound(status) ? absl::UnauthenticatedError(status.message()) : status;
}

void Dashboard::SendStatus(http::Exchange& exchange, const http::Target& target) {
  int64_t after_unix_ms = 0;
  if (!absl::SimpleAtoi(http::FindField(target.parameters, "after").value_or("0"),
                        &after_unix_ms)) {
    return SendText(exchange, 400, "the parameter after must be a Unix time in milliseconds\n");
  }
  const std::optional<StatusHistory::Entry> entry = history_.GetLatestEntry();
  if (!entry) return SendText(exchange, 503, "the leader has not reported a status yet\n");
  const nlohmann::ordered_json report = {{"age_ms", GetUnixTimeMs() - entry->unix_ms},
                                         {"status", format_status_(entry->status)},
                                         {"samples", history_.GetSamples(after_unix_ms)}};
  SendText(exchange, 200, report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
           {{"Content-Type", "application/json"}});
}

void Dashboard::SampleStatus(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop_token.stop_requested()) {
    auto future = GetClusterStatus(*client_, {});
    while (!future.WaitFor(kStopCheckInterval)) {
      if (stop_token.stop_requested()) return;
    }
    if (absl::StatusOr<proto::ClusterStatus> status = std::move(future).Get(); status.ok()) {
      PublishMasterMetrics(*status);
      history_.AddStatus(GetUnixTimeMs(), *std::move(status));
    }
    std::condition_variable_any().wait_for(lock, stop_token, kSampleInterval, [] { return false; });
  }
}

}  // namespace rackfs::monitoring
