#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "master/control/cluster_controller.h"
#include "master/control/liveness/connectivity_service.h"
#include "master/control/liveness/handover_policy.h"

namespace rackfs {

// While this master leads, compares its connectivity with that of the other masters, and hands the
// leadership over as HandoverPolicy decides.
//
// Thread ownership: belongs to `runtime`. Lifetime: it and the arguments of its constructor must
// outlive Runtime::Shutdown().
class LeaderHandover {
 public:
  LeaderHandover(Runtime& runtime, RpcClient& master_client, const ReplicatedLog& log,
                 ClusterController& controller, ConnectivityService& connectivity,
                 const HandoverOptions& options);

  void Start() { runtime_.Spawn(RunRounds()); }

 private:
  // Chunkservers drawn at random from a group.
  struct Sample {
    std::set<std::string> server_names;
    // The fraction of all chunkservers that each of them represents.
    double weight = 0;
  };

  Task<> RunRounds();
  Task<> RunRound(std::vector<Sample> samples);

  // Samples the servers that the leader fails to use although a master hears them, and the others.
  // Returns nothing if the leader has no sign of a fault.
  std::vector<Sample> DrawSamples(LeaderTerm& term);
  Sample DrawSample(std::vector<const std::string*> names, size_t server_count);
  static double EstimateUsableFraction(const std::vector<Sample>& samples,
                                       const proto::Connectivity& connectivity);

  std::vector<Member> ListVotingPeers() const;
  Task<> TransferLeadership(std::string successor_name);

  Runtime& runtime_;
  RpcClient& master_client_;
  const ReplicatedLog& log_;
  ClusterController& controller_;
  ConnectivityService& connectivity_;
  const HandoverOptions options_;
  HandoverPolicy policy_;
  // Reported by the other masters in the previous round.
  std::set<std::string> unregistered_server_names_;
};

}  // namespace rackfs
