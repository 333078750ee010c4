#pragma once

#include <cstdint>
#include <map>

#include <absl/container/flat_hash_map.h>

#include "common/decaying_sum.h"
#include "common/identifiers.h"

namespace rackfs {

// The pending reads, or the pending writes, of all clients that have a replica on one disk or
// server. It limits their number to what completes in a fixed time, which bounds their mean latency
// wherever they wait. Streams are not counted, so they cannot exclude requests. Performs no I/O.
// See journal/request-admission.md.
//
// Thread ownership: not thread-safe.
class RequestBacklog {
 public:
  struct Options {
    // The limit is `base_count` plus the requests that complete within `target_delay`.
    double base_count = 0;
    Duration target_delay{};
    // Random arrivals and stalls exceed the limit below the capacity, too. The first refusal thus
    // needs a backlog that has exceeded it for `max_excess_duration` and has had a request older
    // than `max_latency`; or exceeds it `max_excess_factor` times; or `flood_factor` times while
    // requests arrive that many times faster than they complete.
    Duration max_latency = 1s;
    Duration max_excess_duration = 3s;
    double max_excess_factor = 3;
    double flood_factor = 2;
    // Multiplies the limit in those three conditions, unless the disk has refused a request of
    // any kind within `overload_memory`.
    Duration overload_memory = 30s;
    double first_refusal_factor = 1;
    // The least limit in the same case. A load that has just started has no completions yet.
    double min_first_refusal_limit = 0;
    // The limit then applies until this long after the last refusal.
    Duration refusal_duration = 2s;
    // A request that is not released within this time no longer counts.
    Duration lifetime = 5s;
    // Further requests of a team are admitted without being counted, unless they are refused.
    size_t max_team_request_count = 1024;
  };

  explicit RequestBacklog(const Options& options) : options_(options) {}

  // Returns false if the request is refused, which requires `is_congested`: the requests of clients
  // with slow links are pending for long without overloading anything.
  bool TryAdmitRequest(TimePoint now, TeamId team_id, uint64_t request_id, bool is_congested);

  // Call when the disk has refused a request of another kind.
  void RecordOverload(TimePoint now) { overload_time_ = now; }

  // Has no effect if the request is not pending.
  void ReleaseRequest(TimePoint now, TeamId team_id, uint64_t request_id, bool has_run);

 private:
  // Maps the id of each pending request to the time of its admission.
  using TeamRequests = absl::flat_hash_map<uint64_t, TimePoint>;

  double ComputeLimit(TimePoint now) const;
  bool ShouldRefuse(TimePoint now, TeamId team_id) const;
  void ExpireRequests(TimePoint now);
  // Returns the requests that compete with a new one of `team_id` in a fair queue.
  size_t CountCompetingRequests(TeamId team_id) const;

  const Options options_;
  // Only teams that have pending requests.
  std::map<TeamId, TeamRequests> teams_;
  DecayingSum recent_arrivals_;
  DecayingSum recent_completions_;
  size_t request_count_ = 0;
  // The last time at which the backlog was below the limit.
  TimePoint excess_start_time_;
  // The last time at which a pending request was older than `max_latency`.
  TimePoint late_request_time_ = TimePoint::min();
  TimePoint last_refusal_time_ = TimePoint::min();
  TimePoint overload_time_ = TimePoint::min();
  TimePoint next_expiry_check_time_ = TimePoint::min();
};

}  // namespace rackfs
