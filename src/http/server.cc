#include "http/server.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <atomic>
#include <csignal>
#include <list>
#include <thread>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <spdlog/spdlog.h>

#include "common/status.h"
#include "http/certificate_loader.h"
#include "http/request_loop.h"
#include "runtime/linux/resolver.h"

namespace rackfs::http {
namespace {

namespace asio = boost::asio;
using std::chrono::steady_clock;

// Connections above the limit that are being refused or closed. Further ones are reset.
constexpr size_t kMaxExcessConnectionCount = 128;
constexpr Duration kExcessConnectionTimeout = 2s;
// A connection that has been idle for less time is probably about to send a request.
constexpr Duration kMinIdleTimeForEviction = 1s;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr Duration kDrainPollInterval = 20ms;
constexpr TimePoint kNotIdle = TimePoint::max();

// One connection and its thread.
struct Worker {
  Worker(FileDescriptor socket, const TlsOptions& tls, Duration timeout, EventLoops& loops)
      : connection(std::move(socket), tls, timeout, loops) {}

  Task<> HandleRequest(const ServerOptions& options, bool is_excess, Exchange& exchange) {
    // The connection may have been evicted since its header arrived.
    if (idle_since.exchange(kNotIdle) == kNotIdle) co_return;
    if (is_excess) {
      options.overload_handler(exchange);
    } else if (options.async_handler) {
      co_await options.async_handler(exchange);
    } else {
      options.handler(exchange);
    }
    // A connection with unsent output must not be evicted.
    if (!(co_await connection.FlushOutput()).ok()) connection.Interrupt();
    idle_since = steady_clock::now();
  }

  void ServeConnection(const ServerOptions& options, bool is_excess) {
    const auto handle_request = [&](Exchange& exchange) {
      return HandleRequest(options, is_excess, exchange);
    };
    connection.GetExecutor().RunTask(ServeRequests(connection, handle_request, allows_keep_alive));
    is_finished = true;
    connection.Interrupt();
  }

  Connection connection;
  bool is_admitted = false;
  std::atomic<TimePoint> idle_since = steady_clock::now();
  std::atomic<bool> allows_keep_alive = false;
  std::atomic<bool> is_finished = false;
  std::jthread thread;
};

class ThreadedServer : public Server {
 public:
  explicit ThreadedServer(ServerOptions options) : options_(std::move(options)) {}

  ~ThreadedServer() override {
    StopAccepting();
    for (const Worker& worker : workers_) worker.connection.Interrupt();
  }

  absl::Status LoadCertificate() {
    if (options_.certificate_path.empty() && options_.private_key_path.empty()) return {};
    return certificate_loader_.emplace(options_.certificate_path, options_.private_key_path)
        .LoadFiles(options_.checks_certificate_dates_at_start);
  }

  absl::Status StartListening() try {
    ASSIGN_OR_RETURN(const Endpoint endpoint, ResolveListenAddress(options_.address));
    acceptor_.open(endpoint.protocol());
    acceptor_.set_option(asio::socket_base::reuse_address(true));
    if (endpoint.address().is_v6()) acceptor_.set_option(asio::ip::v6_only(false));
    acceptor_.bind(endpoint);
    acceptor_.listen();
    // Accepted sockets inherit this option.
    acceptor_.set_option(asio::ip::tcp::no_delay(true));
    accept_thread_ = std::jthread([this](std::stop_token token) { AcceptConnections(token); });
    return absl::OkStatus();
  } catch (const boost::system::system_error& error) {
    return absl::FailedPreconditionError(
        absl::StrFormat("cannot listen on %s: %s", options_.address, error.code().message()));
  }

  std::string GetUrl() const override {
    return (certificate_loader_ ? "https://" : "http://") +
           FormatEndpoint(acceptor_.local_endpoint());
  }

  bool DrainConnections(Duration timeout) override {
    const TimePoint start_time = steady_clock::now();
    StopAccepting();
    for (Worker& worker : workers_) worker.allows_keep_alive = false;
    for (RemoveFinishedWorkers(); !workers_.empty(); RemoveFinishedWorkers()) {
      if (steady_clock::now() - start_time >= timeout) return false;
      if (!EvictIdleWorker()) std::this_thread::sleep_for(kDrainPollInterval);
    }
    return true;
  }

 private:
  void StopAccepting() {
    if (!accept_thread_.joinable()) return;
    accept_thread_.request_stop();
    shutdown(acceptor_.native_handle(), SHUT_RDWR);
    accept_thread_.join();
  }

  void RemoveFinishedWorkers() {
    workers_.remove_if([](const Worker& worker) { return worker.is_finished.load(); });
  }

  void AcceptConnections(const std::stop_token& stop_token) {
    // OpenSSL writes without MSG_NOSIGNAL, and a termination signal must interrupt a thread of the
    // owner. The workers inherit this mask.
    sigset_t blocked_signals;
    sigemptyset(&blocked_signals);
    for (const int number : {SIGPIPE, SIGHUP, SIGINT, SIGTERM}) sigaddset(&blocked_signals, number);
    pthread_sigmask(SIG_BLOCK, &blocked_signals, nullptr);

    while (!stop_token.stop_requested()) {
      FileDescriptor socket(
          accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      RemoveFinishedWorkers();
      if (!socket.IsValid()) {
        std::this_thread::sleep_for(kAcceptRetryDelay);
      } else if (workers_.size() < options_.max_connection_count + kMaxExcessConnectionCount) {
        StartWorker(std::move(socket));
      }
    }
  }

  void StartWorker(FileDescriptor socket) {
    const size_t admitted_count = std::ranges::count(workers_, true, &Worker::is_admitted);
    const bool is_admitted = admitted_count < options_.max_connection_count || EvictIdleWorker();
    const TlsOptions tls{certificate_loader_ ? certificate_loader_->RefreshContext() : nullptr,
                         options_.key_update_interval_bytes};
    Worker& worker = workers_.emplace_back(
        std::move(socket), tls, is_admitted ? options_.timeout : kExcessConnectionTimeout, loops_);
    worker.is_admitted = is_admitted;
    worker.allows_keep_alive = is_admitted;
    try {
      worker.thread =
          std::jthread(&Worker::ServeConnection, &worker, std::cref(options_), !is_admitted);
    } catch (const std::system_error& error) {
      spdlog::warn("cannot start a thread for an HTTP connection: {}", error.what());
      workers_.pop_back();
    }
  }

  bool EvictIdleWorker() {
    const auto get_idle_start = [](const Worker& worker) {
      return worker.is_admitted ? worker.idle_since.load() : kNotIdle;
    };
    const auto worker = std::ranges::min_element(workers_, {}, get_idle_start);
    if (worker == workers_.end()) return false;
    TimePoint idle_since = get_idle_start(*worker);
    if (idle_since > steady_clock::now() - kMinIdleTimeForEviction ||
        !worker->idle_since.compare_exchange_strong(idle_since, kNotIdle)) {
      return false;
    }
    worker->is_admitted = false;
    worker->connection.Interrupt();
    return true;
  }

  const ServerOptions options_;
  std::optional<CertificateLoader> certificate_loader_;
  asio::io_context io_context_;
  asio::ip::tcp::acceptor acceptor_{io_context_};
  EventLoops loops_;
  // Belongs to `accept_thread_` while that runs.
  std::list<Worker> workers_;
  std::jthread accept_thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Server>> Server::Start(ServerOptions options) {
  auto server = std::make_unique<ThreadedServer>(std::move(options));
  RETURN_IF_ERROR(server->LoadCertificate());
  RETURN_IF_ERROR(server->StartListening());
  return server;
}

}  // namespace rackfs::http
