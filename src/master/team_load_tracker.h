#pragma once

#include <cstdint>

#include <absl/container/btree_map.h>

#include "common/identifiers.h"
#include "metadata/metadata_state.h"
#include "proto/administration.pb.h"
#include "runtime/runtime.h"

namespace rackfs {

// Measures the recent load that each team puts on this master.
//
// Thread ownership: belongs to `runtime`.
class TeamLoadTracker {
 public:
  explicit TeamLoadTracker(Runtime& runtime)
      : runtime_(runtime), window_start_(runtime.GetTime()) {}

  void RecordRequest(TeamId team_id, uint64_t committed_bytes, uint64_t requested_read_bytes);

  // Adds the teams with the most bytes, and then requests, in the last complete window.
  void AddBusiestTeams(const MetadataState& state, proto::ClusterStatus& status);

 private:
  struct Load {
    uint64_t request_count = 0;
    uint64_t committed_bytes = 0;
    uint64_t requested_read_bytes = 0;
  };

  void AdvanceWindow();

  Runtime& runtime_;
  TimePoint window_start_;
  absl::btree_map<TeamId, Load> current_loads_;
  absl::btree_map<TeamId, Load> previous_loads_;
};

}  // namespace rackfs
