#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "common/clock.h"

namespace rackfs {

struct HandoverOptions {
  Duration round_interval = 500ms;
  Duration probe_timeout = 2s;
  // The chunkservers that a round probes among those that the leader cannot use, and among the
  // rest.
  size_t sample_size = 16;
  // The outage that a handover is taken to cause. It doubles with each one, up to `max_cost`, until
  // this master has made none for `backoff_reset_time`.
  Duration initial_cost = 2s;
  Duration max_cost = 5min;
  Duration backoff_reset_time = 1h;
  // Redirections that are further apart do not show that clients keep failing to reach the leader.
  Duration max_redirection_gap = 15s;
  // The election timeouts for which only the chosen successor is a candidate.
  int abstention_election_count = 4;
};

// Decides when a leader hands over, and to whom. Performs no I/O.
//
// The advantage of a master is the service that it would have given and the leader has not: the
// fraction of the chunkservers that only it could use, or all service while only it was reached by
// clients, integrated over time. The leader hands over once that exceeds the cost of doing so.
class HandoverPolicy {
 public:
  struct Observation {
    // The fraction of the chunkservers that the master can use, minus that of the leader.
    double server_gain = 0;
    // See proto::Connectivity.
    uint64_t client_request_count = 0;
  };

  explicit HandoverPolicy(const HandoverOptions& options)
      : options_(options), cost_(options.initial_cost) {}

  // Takes the results of a round by master name, and returns the master to hand over to, if any.
  // The advantage of an omitted master is reset.
  std::optional<std::string> ChooseSuccessor(
      TimePoint now, uint64_t own_client_request_count,
      const std::map<std::string, Observation>& observations);

  // True if clients have been redirected since one last reached the leader.
  bool HasUnansweredRedirections() const;

  // Resets all advantages, but not the backoff.
  void ForgetCandidates() { candidates_.clear(); }

 private:
  struct Candidate {
    Observation observation;
    Duration server_advantage{};
    Duration client_advantage{};
    // When it last redirected a client, unless a client has reached the leader since.
    std::optional<TimePoint> redirection_time;
  };

  void UpdateCandidate(TimePoint now, bool is_leader_reached, const Observation& observation,
                       Candidate& candidate) const;

  const HandoverOptions options_;
  Duration cost_;
  TimePoint handover_time_;
  TimePoint round_time_;
  uint64_t own_client_request_count_ = 0;
  std::map<std::string, Candidate> candidates_;
};

}  // namespace rackfs
