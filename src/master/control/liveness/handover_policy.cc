#include "master/control/liveness/handover_policy.h"

#include <algorithm>
#include <utility>

namespace rackfs {

std::optional<std::string> HandoverPolicy::ChooseSuccessor(
    TimePoint now, uint64_t own_client_request_count,
    const std::map<std::string, Observation>& observations) {
  if (now >= handover_time_ + options_.backoff_reset_time) cost_ = options_.initial_cost;
  const bool is_leader_reached =
      std::exchange(own_client_request_count_, own_client_request_count) !=
      own_client_request_count;
  std::erase_if(candidates_,
                [&](const auto& entry) { return !observations.contains(entry.first); });

  std::optional<std::string> successor;
  Duration required_advantage = cost_;
  for (const auto& [name, observation] : observations) {
    const auto [entry, is_new] = candidates_.try_emplace(name, Candidate{observation});
    Candidate& candidate = entry->second;
    if (!is_new) UpdateCandidate(now, is_leader_reached, observation, candidate);
    const Duration advantage = candidate.server_advantage + candidate.client_advantage;
    if (advantage < required_advantage) continue;
    required_advantage = advantage;
    successor = name;
  }
  round_time_ = now;
  if (successor) {
    handover_time_ = now;
    cost_ = std::min(2 * cost_, options_.max_cost);
    ForgetCandidates();
  }
  return successor;
}

bool HandoverPolicy::HasUnansweredRedirections() const {
  return std::ranges::any_of(
      candidates_, [](const auto& entry) { return entry.second.redirection_time.has_value(); });
}

void HandoverPolicy::UpdateCandidate(TimePoint now, bool is_leader_reached,
                                     const Observation& observation, Candidate& candidate) const {
  const Observation previous = std::exchange(candidate.observation, observation);
  // An interval counts only with the gain that the rounds at both of its ends have shown.
  const double gain = std::min(previous.server_gain, observation.server_gain);
  candidate.server_advantage =
      gain > 0 ? candidate.server_advantage + FromSeconds(gain * ToSeconds(now - round_time_))
               : Duration();

  if (is_leader_reached || observation.server_gain < 0 ||
      now > candidate.redirection_time.value_or(now) + options_.max_redirection_gap) {
    candidate.client_advantage = {};
    candidate.redirection_time.reset();
  } else if (observation.client_request_count > previous.client_request_count) {
    candidate.client_advantage += now - candidate.redirection_time.value_or(now);
    candidate.redirection_time = now;
  }
}

}  // namespace rackfs
