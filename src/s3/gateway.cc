#include "s3/gateway.h"

#include <functional>
#include <random>

#include <absl/strings/escaping.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "common/client_buffer_limits.h"
#include "common/metrics.h"
#include "common/units.h"
#include "http/encoding.h"
#include "s3/client_pool.h"
#include "s3/errors.h"
#include "s3/router.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

// Longer than a master failover, and shorter than the 60 seconds after which SDKs stop waiting.
constexpr Duration kMaxClientTimeout = 25s;

// Returns the x-amz-request-id of the response, which the first call generates.
const std::string& AssignRequestId(http::Exchange& exchange) {
  thread_local std::mt19937_64 generator(std::random_device{}());
  std::string& request_id = exchange.GetCommonHeaders()["x-amz-request-id"];
  if (request_id.empty()) request_id = absl::StrFormat("%016X", generator());
  return request_id;
}

void ReportError(http::Exchange& exchange, const absl::Status& status) {
  const ErrorCode code = GetErrorCode(status);
  const http::Request& request = exchange.GetRequest();
  const std::string& request_id = AssignRequestId(exchange);
  // The query is omitted because a presigned URL is a credential.
  const std::string resource =
      http::EncodePercent(request.target.substr(0, request.target.find('?')), "/%");
  GetCounter("rackfs_s3_errors_total", "S3 requests that failed",
             {{"code", std::string(code.name)}})
      .Increment();
  const bool is_failure = code.name == "InternalError" && !absl::IsAborted(status);
  spdlog::log(is_failure ? spdlog::level::warn : spdlog::level::debug,
              "{} {}: {}: {} request_id={}", request.method, resource, code.name,
              absl::CHexEscape(status.message()), request_id);
  // The server closes the connection of an incomplete response.
  if (exchange.HasStartedResponse()) return;
  XmlResponse response("Error");
  response.AddError(status).AddText("Resource", resource).AddText("RequestId", request_id);
  http::Fields headers;
  if (code.name == "SlowDown") headers["Retry-After"] = "1";
  response.SendTo(exchange, code.http_status, std::move(headers)).IgnoreError();
}

// Thread ownership: thread-safe.
class Gateway {
 public:
  Gateway(const GatewayOptions& options, std::shared_ptr<ClientGroup> own_clients)
      : domains_(options.domains),
        clients_(options.client, std::move(own_clients)),
        memory_limiter_(options.memory_limit_bytes) {}

  Task<> HandleRequest(http::Exchange& exchange) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    AssignRequestId(exchange);
    const absl::Status status = co_await ServeRequest(exchange);
    latency_.Observe(ToSeconds(std::chrono::steady_clock::now() - start_time));
    // A client may stop reading a response, which is no error of the gateway.
    if (!status.ok() && !exchange.HasWriteFailed()) ReportError(exchange, status);
  }

 private:
  Task<absl::Status> ServeRequest(http::Exchange& exchange) {
    const http::Request& http_request = exchange.GetRequest();
    http::ConnectionExecutor& executor = exchange.GetExecutor();
    // The health check of a load balancer.
    if (http_request.method == "OPTIONS" && http_request.target == "/") {
      co_return exchange.SendResponse(200);
    }
    CO_ASSIGN_OR_RETURN(Request request, ParseRequest(http_request, domains_));
    CO_ASSIGN_OR_RETURN(Authorization authorization, ParseAuthorization(request, absl::Now()));
    const std::string access_key = authorization.access_key;
    std::optional<std::string> secret_key = clients_.FindSecretKey(access_key);
    if (!secret_key) {
      co_await executor.AllowBlocking();
      CO_ASSIGN_OR_RETURN(secret_key, clients_.FetchSecretKey(access_key));
    }
    SignatureVerifier verifier(std::move(authorization), *secret_key);
    CO_RETURN_IF_ERROR(verifier.VerifyHeader(http_request));
    CO_RETURN_IF_ERROR(request.object.ValidateName());
    CO_ASSIGN_OR_RETURN(const Operation operation, FindOperation(request));
    std::shared_ptr<ClientGroup> clients = clients_.FindClients(access_key);
    if (!clients) {
      co_await executor.AllowBlocking();
      CO_ASSIGN_OR_RETURN(clients, clients_.CreateClients(access_key, *secret_key));
    }
    Context context{exchange, std::move(request), std::move(verifier), *clients, memory_limiter_};
    if (const auto* coroutine = std::get_if<AsyncOperation>(&operation)) {
      co_return co_await (*coroutine)(context);
    }
    co_await executor.AllowBlocking();
    co_return std::get<BlockingOperation>(operation)(context);
  }

  prometheus::Histogram& latency_ =
      GetLatencyHistogram("rackfs_s3_request_seconds", "Time to serve an S3 request");
  const std::vector<std::string> domains_;
  ClientPool clients_;
  MemoryLimiter memory_limiter_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<http::Server>> StartGateway(GatewayOptions options) {
  if (options.memory_limit_bytes < MemoryLimiter::kMinLimitBytes) {
    return absl::InvalidArgumentError("the memory limit must be at least " +
                                      FormatSize(MemoryLimiter::kMinLimitBytes));
  }
  // The memory of wide transfers is not reserved by requests, so it is set aside.
  constexpr uint64_t kBaseBytes = MemoryLimiter::kClientBaseBytes;
  const uint64_t spare_bytes = options.memory_limit_bytes - MemoryLimiter::kMinLimitBytes;
  uint64_t& client_bytes = options.client.memory_bytes;
  client_bytes = std::min({client_bytes, kBaseBytes + spare_bytes / 3, 4 * kBaseBytes});
  options.memory_limit_bytes -= client_bytes - GetBaseMemoryBytes(client_bytes);
  options.client.timeout = std::min(options.client.timeout, kMaxClientTimeout);
  ASSIGN_OR_RETURN(std::shared_ptr<ClientGroup> clients, ClientGroup::Create(options.client));
  const auto gateway = std::make_shared<Gateway>(options, std::move(clients));
  options.server.async_handler = std::bind_front(&Gateway::HandleRequest, gateway);
  options.server.overload_handler = [](http::Exchange& exchange) {
    ReportError(exchange, MakeError("SlowDown", "all connections of the gateway are busy"));
  };
  return http::Server::Start(std::move(options.server));
}

}  // namespace rackfs::s3
