#pragma once

#include <string>

#include "master/control/liveness/liveness.h"
#include "proto/liveness.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace rackfs {

inline constexpr Method<proto::ProbeConnectivityRequest, proto::Connectivity>
    kProbeConnectivityMethod{251, "ProbeConnectivity", MethodAccess::kServer};
inline constexpr Method<proto::AbstainRequest, proto::AbstainResponse> kAbstainMethod{
    252, "Abstain", MethodAccess::kServer};

// Answers, on every master, the requests of the leader's LeaderHandover.
//
// Thread ownership: belongs to `runtime`. Lifetime: it and the arguments of its constructor must
// outlive Runtime::Shutdown().
class ConnectivityService {
 public:
  ConnectivityService(Runtime& runtime, RpcServer& rpc_server, RpcClient& chunkserver_client,
                      const MasterContext& master, LivenessMonitor& liveness,
                      const ControlSettings& settings, Duration election_timeout);

  // Never fails. The result has the type of a call of kProbeConnectivityMethod.
  Task<absl::StatusOr<Message<proto::Connectivity>>> ProbeConnectivity(
      proto::ProbeConnectivityRequest request);

  // Keeps this master from leading for as long as the election of another can take.
  void AbstainFromElection();

 private:
  Task<absl::StatusOr<Message<proto::AbstainResponse>>> HandleAbstention(
      RequestContext context, Message<proto::AbstainRequest> request);

  // Returns whether this master hears the chunkserver `name` and can call it.
  Task<bool> ProbeServer(std::string name);

  Runtime& runtime_;
  RpcClient& chunkserver_client_;
  const MasterContext& master_;
  LivenessMonitor& liveness_;
  const ControlSettings& settings_;
  const Duration election_timeout_;
};

}  // namespace rackfs
