#include "master/control/liveness/connectivity_service.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "protocol/chunkserver_methods.h"

namespace rackfs {

ConnectivityService::ConnectivityService(Runtime& runtime, RpcServer& rpc_server,
                                         RpcClient& chunkserver_client, const MasterContext& master,
                                         LivenessMonitor& liveness, const ControlSettings& settings,
                                         Duration election_timeout)
    : runtime_(runtime),
      chunkserver_client_(chunkserver_client),
      master_(master),
      liveness_(liveness),
      settings_(settings),
      election_timeout_(election_timeout) {
  rpc_server.RegisterHandler(
      kProbeConnectivityMethod,
      [this](const RequestContext& /*context*/, Message<proto::ProbeConnectivityRequest> request) {
        return ProbeConnectivity(std::move(request.header));
      });
  rpc_server.RegisterHandler(kAbstainMethod,
                             std::bind_front(&ConnectivityService::HandleAbstention, this));
}

Task<absl::StatusOr<Message<proto::Connectivity>>> ConnectivityService::ProbeConnectivity(
    proto::ProbeConnectivityRequest request) {
  std::vector<Task<bool>> probes;
  probes.reserve(request.server_names_size());
  for (const std::string& name : request.server_names()) probes.push_back(ProbeServer(name));
  const std::vector<bool> results = co_await WaitForAll(runtime_, std::move(probes));

  proto::Connectivity connectivity;
  for (int index = 0; index < request.server_names_size(); ++index) {
    if (results[index]) connectivity.add_usable_server_names(request.server_names(index));
  }
  auto heartbeats = liveness_.GetUnregisteredHeartbeats();
  heartbeats.resize(std::min(heartbeats.size(), settings_.handover.sample_size));
  for (const auto& heartbeat : heartbeats) {
    connectivity.add_unregistered_server_names(heartbeat->name());
  }
  connectivity.set_client_request_count(master_.GetClientRequestCount());
  co_return Message<proto::Connectivity>{std::move(connectivity)};
}

void ConnectivityService::AbstainFromElection() {
  liveness_.AbstainUntil(runtime_.GetTime() +
                         settings_.handover.abstention_election_count * election_timeout_);
}

Task<absl::StatusOr<Message<proto::AbstainResponse>>> ConnectivityService::HandleAbstention(
    RequestContext /*context*/, Message<proto::AbstainRequest> /*request*/) {
  AbstainFromElection();
  co_return Message<proto::AbstainResponse>();
}

Task<bool> ConnectivityService::ProbeServer(std::string name) {
  const std::shared_ptr<const proto::Heartbeat> heartbeat = liveness_.FindRecentHeartbeat(name);
  if (heartbeat == nullptr) co_return false;
  const CallOptions options = {.deadline = runtime_.GetTime() + settings_.handover.probe_timeout};
  auto reply =
      co_await chunkserver_client_.Call(kGetRegistrationMethod, heartbeat->address(), {}, options);
  // The call may have used a connection from before a restart of the server, which only the leader
  // has.
  if (absl::IsUnavailable(reply.status())) {
    reply = co_await chunkserver_client_.Call(kGetRegistrationMethod, heartbeat->address(), {},
                                              options);
  }
  co_return reply.ok() && reply->header.name() == name;
}

}  // namespace rackfs
