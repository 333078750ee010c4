#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "cli/bench/arrival_schedule.h"
#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

struct OpenLoopLoadOptions {
  // Each host has a client for each team. Host N is in rack N, and has a tenfold link.
  size_t host_count = 4;
  size_t team_count = 8;
  size_t files_per_team = 4;
  uint64_t file_bytes = 384 * kMiB;
  uint64_t request_bytes = 4 * kMiB;
  // Unless this is zero, half of the bytes are in requests of this smaller size.
  uint64_t small_request_bytes = 0;
  double read_fraction = kArchiveReadFraction;
  // Selects ReadFile() and WriteAt(), as in `rackfs bench overload`.
  bool uses_range_calls = false;
  // Selects WriteFile() for the writes, which then replace the files.
  bool writes_whole_files = false;
  // The requests that a client starts at once.
  size_t requests_per_arrival = 1;
  // Puts the hosts outside the racks of the servers.
  bool has_remote_hosts = false;
};

struct RequestOutcome {
  bool is_read = false;
  size_t team_index = 0;
  uint64_t byte_count = 0;
  TimePoint start_time;
  // Duration::max() while the request is pending.
  Duration latency = Duration::max();
  absl::Status status;
};

// Returns the `fraction` quantile of the latencies of `outcomes`, or zero if there are none.
Duration ComputeLatencyQuantile(std::vector<RequestOutcome> outcomes, double fraction);

// The requests of the main job: Poisson arrivals of range reads and record appends, for
// Zipf-distributed teams and files. All bytes are zero, which simulated disks do not store.
//
// Thread ownership: that of `cluster`. Lifetime: the world must not run after the destruction.
class OpenLoopLoad {
 public:
  // Creates the teams, the clients and the files.
  OpenLoopLoad(SimulatedCluster& cluster, const OpenLoopLoadOptions& options);

  // Runs the world for `duration` while requests arrive at `bytes_per_second`.
  void OfferLoad(double bytes_per_second, Duration duration);

  // As above, but with one rate for each team.
  void OfferTeamLoads(const std::vector<double>& bytes_per_second, Duration duration);

  // Runs the world for `duration` as a closed loop, with `byte_count` bytes of requests pending.
  void KeepBytesPending(uint64_t byte_count, Duration duration);

  // Runs the world until no request is pending. Returns and clears the outcomes, in arrival order.
  std::vector<RequestOutcome> TakeOutcomes();

  const ClientNode& GetClient(size_t host_index, size_t team_index) const {
    return clients_[host_index * options_.team_count + team_index];
  }
  static std::string GetPath(size_t team_index, size_t file_index);

 private:
  ArrivalSchedule CreateSchedule(double bytes_per_second);
  // `choose_team` may replace the team of an arrival.
  void RunSchedule(double bytes_per_second, Duration duration,
                   const std::function<size_t(size_t)>& choose_team);
  void StartRequest(const Arrival& arrival);
  Task<> RunRequest(ClientCore& client, Arrival arrival, uint64_t byte_count);

  SimulatedWorld& world_;
  const OpenLoopLoadOptions options_;
  const Buffer record_;
  std::vector<ClientNode> clients_;
  std::deque<RequestOutcome> outcomes_;
  uint64_t pending_bytes_ = 0;
};

}  // namespace rackfs
