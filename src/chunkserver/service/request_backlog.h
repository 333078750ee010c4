#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "common/decaying_sum.h"
#include "common/identifiers.h"

namespace rackfs {

// The pending reads, or the pending writes, of all clients that have a replica on one disk or
// server. It limits their cost, in bytes, to what the resource serves in a fixed time, which bounds
// their mean latency wherever they wait. Streams are not pending here, so they cannot exclude
// requests. Performs no I/O. See journal/request-admission.md and journal/admission-by-bytes.md.
//
// Thread ownership: not thread-safe.
class RequestBacklog {
 public:
  struct Options {
    // The limit is a base plus the throughput of `target_delay`. The base is `base_count` requests,
    // but at most the bandwidth of `max_base_delay`.
    double base_count = 0;
    Duration target_delay{};
    Duration max_base_delay = 1s;
    // Random arrivals and stalls exceed the limit below the capacity, too. The first refusal thus
    // needs a backlog that has exceeded it for `max_excess_duration` and has had a request delayed
    // by `max_latency`; or a request of the same team that is delayed by `max_team_delay`; or
    // a backlog of `max_excess_factor` times the limit; or of `flood_factor` times while requests
    // arrive that many times faster than they complete, or with Conditions::has_long_queue.
    // A team that requests less than its fair share is exempt until it has `max_team_delay`.
    Duration max_team_delay = 2s;
    Duration max_latency = 1s;
    Duration max_excess_duration = 3s;
    double max_excess_factor = 3;
    double flood_factor = 2;
    // Multiplies the limit in those conditions, unless the disk has refused a request of
    // any kind within `overload_memory`.
    Duration overload_memory = 30s;
    double first_refusal_factor = 1;
    // The least limit in the same case. A load that has just started has no completions yet.
    double min_first_refusal_limit = 0;
    // None of these allowances exceeds the bandwidth, or else the throughput, of this time.
    Duration max_backlog_delay = 1500ms;
    // The limit then applies until this long after the last refusal.
    Duration refusal_duration = 2s;
    // A request that is not released within this time, plus `lifetime_factor` times its transfer
    // time, no longer counts.
    Duration lifetime = 5s;
    int lifetime_factor = 4;
    // Further requests of a team are admitted without being counted, unless they are refused.
    size_t max_team_request_count = 1024;
  };

  struct Request {
    TeamId team_id = 0;
    uint64_t id = 0;
    // Positive. Bytes, including the equivalent of the fixed work of a request.
    uint64_t cost = 0;
  };

  struct Conditions {
    // The bytes per second that the resource can serve; positive.
    double bandwidth = 0;
    // Requests of clients with slow links are pending for long without overloading anything, so
    // only a congested resource refuses.
    bool is_congested = false;
    // The resource itself has a long queue, so a stall elsewhere does not explain the backlog.
    bool has_long_queue = false;
    // These requests starve those of another kind, so a fraction of the limit applies at once.
    bool must_yield = false;
  };

  explicit RequestBacklog(const Options& options) : options_(options) {}

  // Returns false if the request is refused.
  bool TryAdmitRequest(TimePoint now, const Request& request, const Conditions& conditions);

  // True if the requests that have just arrived cost less than the resource serves meanwhile, so
  // that a backlog is that of a burst which has ended.
  bool IsDraining(TimePoint now, double bandwidth);

  // Call when the disk has refused a request of another kind.
  void RecordOverload(TimePoint now) { overload_time_ = now; }

  // Call for all data of clients. Streams, bursts and the start of a flood are not announced, so
  // the released requests alone understate the throughput and miss the team that causes a queue.
  // `ends_request` is true for about one transfer of each request.
  void RecordTransfer(TimePoint now, TeamId team_id, uint64_t cost, bool ends_request = true);

  // Returns the mean cost of the team's recent requests, from their transfers, or zero.
  uint64_t EstimateRequestCost(TimePoint now, TeamId team_id) const;

  // True while requests are refused and admitted ones are still delayed by `max_latency`.
  bool IsStarving(TimePoint now) const;

  // Has no effect if the request is not pending.
  void ReleaseRequest(TimePoint now, TeamId team_id, uint64_t request_id, bool has_run);

 private:
  struct PendingRequest {
    uint64_t cost;
    // When it would complete without a queue.
    TimePoint due_time;
    TimePoint expiry;
  };

  struct Team {
    absl::flat_hash_map<uint64_t, PendingRequest> requests;
    uint64_t pending_cost = 0;
    // Includes the refused requests.
    DecayingSum recent_arrivals;
    DecayingSum recent_transfers;
    DecayingSum recent_transferred_requests;
    // The longest time past a `due_time`, as of the last ExpireRequests().
    Duration max_delay{};
  };

  bool IsRefusing(TimePoint now) const;
  double GetThroughput(TimePoint now) const;
  // Returns the part of `bandwidth` that these requests get under load.
  double EstimateCapacity(TimePoint now, double bandwidth) const;
  double ComputeLimit(TimePoint now, const Request& request, double bandwidth) const;
  // Returns the backlog above which a request is refused, and updates `excess_start_time_`.
  double UpdateThreshold(TimePoint now, const Team& team, const Request& request,
                         const Conditions& conditions);
  bool IsBelowFairShare(TimePoint now, const Team& team) const;
  // Returns the pending cost that competes with `request` of `team` in a fair queue.
  uint64_t ComputeCompetingCost(const Team& team, const Request& request) const;
  void SubtractCost(Team& team, uint64_t cost);
  void ExpireRequests(TimePoint now);
  void ExpireArrivals(TimePoint now);

  const Options options_;
  // Only teams that have pending requests or recent traffic.
  std::map<TeamId, Team> teams_;
  DecayingSum recent_arrivals_;
  // The times and costs of the latest requests. A decaying sum would remember a burst for seconds.
  std::deque<std::pair<TimePoint, uint64_t>> latest_arrivals_;
  uint64_t latest_arrival_cost_ = 0;
  DecayingSum recent_completions_;
  DecayingSum recent_transfers_;
  uint64_t pending_cost_ = 0;
  double pending_squared_cost_ = 0;
  // The last time at which the backlog was below the limit.
  TimePoint excess_start_time_;
  // The last time at which a pending request was delayed by `max_latency`.
  TimePoint late_request_time_ = TimePoint::min();
  TimePoint last_refusal_time_ = TimePoint::min();
  TimePoint overload_time_ = TimePoint::min();
  TimePoint next_expiry_check_time_ = TimePoint::min();
};

}  // namespace rackfs
