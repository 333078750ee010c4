#pragma once

#include <cstdint>

#include <absl/container/node_hash_map.h>

#include "common/identifiers.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Bounds the requests of one team that a server reads in one turn of its event loop, over all of
// that team's connections. Admission control cannot do this, because a refusal costs about as much
// as a small request. The excess waits in the transport, and an otherwise idle server reads on.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class InputLimiter {
 public:
  // A request costs one, and one more for each kHeaderBytesPerCost of its header.
  static constexpr uint64_t kMaxCostPerTurn = 256;
  static constexpr uint64_t kHeaderBytesPerCost = 256;

  explicit InputLimiter(Runtime& runtime) : runtime_(runtime) {}

  // Returns false, and charges nothing, if the team must first WaitForTurn().
  bool TryChargeRequest(TeamId team_id, uint64_t header_bytes);
  Waiter WaitForTurn(TeamId team_id) { return teams_.at(team_id).next_turn.Wait(); }

 private:
  struct Team {
    explicit Team(Runtime& runtime) : next_turn(runtime) {}

    // Accumulates over turns until it reaches the limit, which costs a light team one rare yield.
    uint64_t used_cost = 0;
    ConditionVariable next_turn;
  };

  Task<> StartNextTurn(Team& team);

  Runtime& runtime_;
  absl::node_hash_map<TeamId, Team> teams_;
};

}  // namespace rackfs
