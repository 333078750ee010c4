#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "common/decaying_sum.h"
#include "common/identifiers.h"
#include "runtime/runtime.h"

namespace rackfs {

// Computes the number of operations that each client may have pending at this master, so that a
// backlog stays in the clients, where it costs the master nothing. The window is divided between
// the teams, and the part of a team between its clients. Only pending requests count: no grant is
// recorded, so an idle or suspended client takes nothing from the others.
// See journal/master-credits.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive its requests.
class CreditAllocator {
  struct Team {
    uint64_t pending_cost = 0;
    uint64_t client_count = 0;
  };

  // The load of one member (a team or a client) among those with pending requests.
  struct Load {
    // An equal fraction, or the member's fraction of the pending cost if that is larger. The
    // fractions of all members add up to less than 2.
    double ComputeShare() const;
    Load GetMaximum(const Load& other) const;

    uint64_t member_cost = 0;
    uint64_t total_cost = 0;
    uint64_t member_count = 0;
  };

 public:
  // The window is `base_cost` plus the cost that completes within `target_delay`.
  struct Options {
    uint64_t base_cost = 512;
    Duration target_delay = 100ms;
  };

  // Counts `cost` operations of a client as pending until it is destroyed.
  class Request {
   public:
    Request(CreditAllocator& allocator, TeamId team_id, uint64_t client_id, uint64_t cost);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request();

    // Records the completion, and returns the positive credit count for the reply. Call it once.
    uint32_t GrantCredits();

   private:
    Load GetTeamLoad() const;
    Load GetClientLoad() const;

    CreditAllocator& allocator_;
    Team& team_;
    uint64_t client_id_;
    uint64_t cost_;
    Load initial_team_load_;
    Load initial_client_load_;
  };

  CreditAllocator(Runtime& runtime, Options options) : runtime_(runtime), options_(options) {}

 private:
  Runtime& runtime_;
  const Options options_;
  absl::node_hash_map<TeamId, Team> teams_;
  // Only of the clients with pending requests. A client belongs to one team.
  absl::flat_hash_map<uint64_t, uint64_t> client_costs_;
  uint64_t pending_cost_ = 0;
  uint64_t pending_team_count_ = 0;
  DecayingSum completion_rate_;
};

}  // namespace rackfs
