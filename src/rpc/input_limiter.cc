#include "rpc/input_limiter.h"

namespace rackfs {

bool InputLimiter::TryChargeRequest(TeamId team_id, uint64_t header_bytes) {
  Team& team = teams_.try_emplace(team_id, runtime_).first->second;
  if (team.used_cost >= kMaxCostPerTurn) return false;
  team.used_cost += 1 + header_bytes / kHeaderBytesPerCost;
  if (team.used_cost >= kMaxCostPerTurn) runtime_.Spawn(StartNextTurn(team));
  return true;
}

Task<> InputLimiter::StartNextTurn(Team& team) {
  co_await runtime_.Yield();
  team.used_cost = 0;
  // If connections remain, these reach the limit and so start another turn.
  for (uint64_t count = 0; count < kMaxCostPerTurn; ++count) team.next_turn.NotifyOne();
}

}  // namespace rackfs
