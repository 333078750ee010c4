#include "rpc/rpc_server.h"

#include <algorithm>
#include <list>
#include <map>

#include "common/check.h"
#include "rpc/server_connection.h"

namespace rackfs {
namespace {

constexpr Duration kTimeoutCheckInterval = 2s;
// Bounds the work of one eviction.
constexpr size_t kEvictionSampleCount = 64;

// Bounds the connections above the limit that are still being told to close.
size_t GetMaxClosingCount(const RpcServerOptions& options) {
  return std::clamp<size_t>(options.max_connection_count / 32, 8, 256);
}

}  // namespace

// Accepts connections, bounds their number and enforces their timeouts.
class RpcServer::ConnectionSet {
 public:
  ConnectionSet(Runtime& runtime, ClusterKeys keys, RpcServerOptions options,
                const MethodTable& methods, AdmissionPools& admission)
      : runtime_(runtime),
        keys_(std::move(keys)),
        options_(std::move(options)),
        methods_(methods),
        admission_(admission) {}

  absl::Status StartListening() {
    const auto resolve_key = [keys = keys_](const std::string& identity) {
      return keys.FindSecret(identity);
    };
    ASSIGN_OR_RETURN(listener_, runtime_.GetNetwork().Listen(options_.address, resolve_key,
                                                             options_.use_encryption));
    runtime_.Spawn(AcceptConnections());
    return absl::OkStatus();
  }

 private:
  using ConnectionList = std::list<std::shared_ptr<ServerConnection>>;

  Task<> AcceptConnections() {
    while (true) AddConnection(options_.wrap_stream(co_await listener_->Accept()));
  }

  void AddConnection(std::shared_ptr<Stream> stream) {
    const std::optional<Principal> principal = ParseIdentity(stream->GetIdentity());
    const size_t max_count = options_.max_connection_count - options_.count_reserved_connections();
    if (!principal) return;
    const uint64_t connection_id = next_connection_id_++;
    bool has_slot = true;
    if (connections_.size() >= max_count) {
      const bool can_close_gracefully =
          principal->is_server || connections_.size() < max_count + GetMaxClosingCount(options_);
      has_slot = (can_close_gracefully && CloseIdleConnection()) || principal->is_server ||
                 CloseConnectionOfLargestTeam(principal->team_id);
      if (!has_slot && !can_close_gracefully) return;
    }
    const auto position = connections_.insert(
        connections_.end(),
        std::make_shared<ServerConnection>(runtime_, methods_, admission_, input_limiter_,
                                           std::move(stream), *principal, connection_id));
    if (!has_slot) {
      (*position)->StartClosing();
    } else if (!principal->is_server) {
      team_connections_[principal->team_id].emplace(connection_id, position->get());
    }
    runtime_.Spawn(ServeConnection(position, principal->team_id, connection_id));
    if (!std::exchange(is_checking_timeouts_, true)) runtime_.Spawn(CheckTimeouts());
  }

  // Closes the connection that has been idle longest in a rotating sample. Returns false if all of
  // the sample are busy.
  bool CloseIdleConnection() {
    const auto get_idle_start = [](const std::shared_ptr<ServerConnection>& connection) {
      return connection->GetIdleStart().value_or(kNoDeadline);
    };
    const auto sample_end = std::next(
        connections_.begin(), std::min<ptrdiff_t>(kEvictionSampleCount, std::ssize(connections_)));
    const auto oldest =
        std::ranges::min_element(connections_.begin(), sample_end, {}, get_idle_start);
    const bool is_idle = oldest != sample_end && (*oldest)->GetIdleStart().has_value();
    if (is_idle) (*oldest)->StartClosing();
    connections_.splice(connections_.end(), connections_, connections_.begin(), sample_end);
    return is_idle;
  }

  // Closes the newest connection, even a busy one, of the team that has the most. Returns false if
  // that would leave it with fewer than `new_team_id` is about to have.
  bool CloseConnectionOfLargestTeam(TeamId new_team_id) {
    const auto largest = std::ranges::max_element(
        team_connections_, {}, [](const auto& team) { return team.second.size(); });
    const auto own = team_connections_.find(new_team_id);
    const size_t own_count = own == team_connections_.end() ? 0 : own->second.size();
    if (largest == team_connections_.end() || largest->second.size() < own_count + 2) return false;
    largest->second.extract(std::prev(largest->second.end()))
        .mapped()
        ->Close(absl::UnavailableError("the team has more than its share of the connections"));
    return true;
  }

  Task<> ServeConnection(ConnectionList::iterator position, TeamId team_id,
                         uint64_t connection_id) {
    co_await (*position)->ServeRequests();
    if (const auto team = team_connections_.find(team_id); team != team_connections_.end()) {
      team->second.erase(connection_id);
      if (team->second.empty()) team_connections_.erase(team);
    }
    connections_.erase(position);
  }

  Task<> CheckTimeouts() {
    while (!connections_.empty()) {
      co_await runtime_.Sleep(kTimeoutCheckInterval);
      for (const auto& connection : connections_) connection->EnforceTimeouts();
    }
    is_checking_timeouts_ = false;
  }

  Runtime& runtime_;
  ClusterKeys keys_;
  RpcServerOptions options_;
  const MethodTable& methods_;
  AdmissionPools& admission_;
  InputLimiter input_limiter_{runtime_};
  std::unique_ptr<Listener> listener_;
  ConnectionList connections_;
  // The admitted connections of clients, by team and connection id.
  std::map<TeamId, std::map<uint64_t, ServerConnection*>> team_connections_;
  uint64_t next_connection_id_ = 1;
  bool is_checking_timeouts_ = false;
};

RpcServer::RpcServer(Runtime& runtime, ClusterKeys keys, RpcServerOptions options)
    : admission_(runtime, {.max_bytes = options.max_bytes_in_flight,
                           .max_running_count = options.max_requests_in_flight,
                           .max_queue_delay = options.max_queue_delay}),
      connections_(std::make_unique<ConnectionSet>(runtime, std::move(keys), std::move(options),
                                                   methods_, admission_)) {}

RpcServer::~RpcServer() = default;

absl::Status RpcServer::Start() { return connections_->StartListening(); }

Task<absl::StatusOr<std::string>> RpcServer::InvokeHandler(uint16_t method_id,
                                                           RequestContext context,
                                                           std::string request) {
  const MethodHandler& method = *methods_.at(method_id);
  const std::unique_ptr<Invocation> invocation = method.CreateInvocation();
  CO_RETURN_IF_ERROR(ParseRequest(context.principal, method, request, *invocation));
  CO_RETURN_IF_ERROR((co_await invocation->RunHandler(context, {})).status());
  co_return invocation->GetResponse().SerializeAsString();
}

void RpcServer::AddMethod(uint16_t method_id, std::unique_ptr<MethodHandler> handler) {
  RACKFS_CHECK(methods_.emplace(method_id, std::move(handler)).second);
}

}  // namespace rackfs
