#include "master/control/leader_handover.h"

#include <spdlog/spdlog.h>

#include "common/coverage_probe.h"
#include "master/control/leader_term.h"

namespace rackfs {

LeaderHandover::LeaderHandover(Runtime& runtime, RpcClient& master_client, const ReplicatedLog& log,
                               ClusterController& controller, ConnectivityService& connectivity,
                               const HandoverOptions& options)
    : runtime_(runtime),
      master_client_(master_client),
      log_(log),
      controller_(controller),
      connectivity_(connectivity),
      options_(options),
      policy_(options) {}

Task<> LeaderHandover::RunRounds() {
  while (true) {
    co_await runtime_.Sleep(options_.round_interval);
    const absl::StatusOr<std::shared_ptr<LeaderTerm>> term = controller_.GetTerm();
    if (term.ok()) {
      co_await RunRound(DrawSamples(**term));
    } else {
      policy_.ForgetCandidates();
    }
  }
}

Task<> LeaderHandover::RunRound(std::vector<Sample> samples) {
  proto::ProbeConnectivityRequest request;
  for (const Sample& sample : samples) {
    request.mutable_server_names()->Add(sample.server_names.begin(), sample.server_names.end());
  }
  const std::vector<Member> peers = ListVotingPeers();
  std::vector<Task<absl::StatusOr<Message<proto::Connectivity>>>> calls;
  calls.reserve(peers.size() + 1);
  for (const Member& peer : peers) {
    calls.push_back(
        master_client_.Call(kProbeConnectivityMethod, peer.address, request,
                            {.deadline = runtime_.GetTime() + 2 * options_.probe_timeout}));
  }
  calls.push_back(connectivity_.ProbeConnectivity(request));
  const auto replies = co_await WaitForAll(runtime_, std::move(calls));
  if (!log_.GetLeadership()) co_return;

  const proto::Connectivity& own_connectivity = replies.back()->header;
  const double own_fraction = EstimateUsableFraction(samples, own_connectivity);
  std::map<std::string, HandoverPolicy::Observation> observations;
  unregistered_server_names_.clear();
  for (size_t index = 0; index < peers.size(); ++index) {
    if (!replies[index].ok()) continue;
    const proto::Connectivity& connectivity = replies[index]->header;
    observations[peers[index].name] = {
        .server_gain = EstimateUsableFraction(samples, connectivity) - own_fraction,
        .client_request_count = connectivity.client_request_count()};
    unregistered_server_names_.insert(connectivity.unregistered_server_names().begin(),
                                      connectivity.unregistered_server_names().end());
  }
  const std::optional<std::string> successor_name = policy_.ChooseSuccessor(
      runtime_.GetTime(), own_connectivity.client_request_count(), observations);
  if (successor_name) co_await TransferLeadership(*successor_name);
}

std::vector<LeaderHandover::Sample> LeaderHandover::DrawSamples(LeaderTerm& term) {
  LeaderContext& context = term.GetContext();
  std::vector<const std::string*> failing_names;
  std::vector<const std::string*> other_names;
  for (ServerIndex index = 0; index < context.GetServers().GetServerCount(); ++index) {
    const ServerRecord& server = context.GetServers().GetServer(index);
    if (server.is_removed) continue;
    const bool is_used =
        term.GetMonitor().IsLive(index) && context.GetRequestFailures(index).count == 0;
    const bool is_failing = !is_used && context.liveness.IsHeardByPeer(index);
    (is_failing ? failing_names : other_names).push_back(&server.name);
  }
  for (const std::string& name : unregistered_server_names_) {
    if (!context.GetServers().FindServer(name)) failing_names.push_back(&name);
  }
  if (failing_names.empty() && !policy_.HasUnansweredRedirections()) return {};
  const size_t server_count = failing_names.size() + other_names.size();
  return {DrawSample(std::move(failing_names), server_count),
          DrawSample(std::move(other_names), server_count)};
}

LeaderHandover::Sample LeaderHandover::DrawSample(std::vector<const std::string*> names,
                                                  size_t server_count) {
  if (names.empty()) return {};
  const size_t size = std::min(names.size(), options_.sample_size);
  Sample sample = {.weight = static_cast<double>(names.size()) /
                             static_cast<double>(size * server_count)};
  for (size_t index = 0; index < size; ++index) {
    std::swap(names[index], names[index + runtime_.GetRandom() % (names.size() - index)]);
    sample.server_names.insert(*names[index]);
  }
  return sample;
}

double LeaderHandover::EstimateUsableFraction(const std::vector<Sample>& samples,
                                              const proto::Connectivity& connectivity) {
  double fraction = 0;
  for (const Sample& sample : samples) {
    for (const std::string& name : connectivity.usable_server_names()) {
      if (sample.server_names.contains(name)) fraction += sample.weight;
    }
  }
  return fraction;
}

std::vector<Member> LeaderHandover::ListVotingPeers() const {
  std::vector<Member> peers;
  for (const MemberStatus& status : log_.GetMemberStatuses()) {
    if (status.is_reachable && status.IsUpToDate() && status.member != log_.GetLeader()) {
      peers.push_back(status.member);
    }
  }
  return peers;
}

Task<> LeaderHandover::TransferLeadership(std::string successor_name) {
  RACKFS_COVERAGE_PROBE("control.leader_handover");
  spdlog::warn(
      "handing the leadership to a master that reaches more chunkservers or clients; check the "
      "network and firewall of this host: successor={}",
      successor_name);
  std::vector<Task<absl::StatusOr<Message<proto::AbstainResponse>>>> calls;
  for (const Member& peer : ListVotingPeers()) {
    if (peer.name == successor_name) continue;
    calls.push_back(
        master_client_.Call(kAbstainMethod, peer.address, {},
                            {.deadline = runtime_.GetTime() + options_.round_interval}));
  }
  // A master that misses the request may be elected, and then hands over in turn.
  co_await WaitForAll(runtime_, std::move(calls));
  connectivity_.AbstainFromElection();
}

}  // namespace rackfs
