#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "metadata/cluster/chunk_table.h"

namespace rackfs {

// The sorted servers of the replicas of one member.
using ServerSet = std::array<ServerIndex, kReplicaCount>;

// Data members that belong into one stripe.
struct StripePlan {
  struct Member {
    ChunkId chunk_id = 0;
    uint64_t length = 0;
    ServerSet servers = {};
  };

  std::vector<Member> members;
  // The committed stripes whose referenced members it contains.
  size_t replaced_count = 0;
  // A member has no parity, or a replaced stripe must release its vacant members.
  bool is_required = false;
};

// Packs plans into wider ones whose members have similar lengths and fail independently. It keeps a
// bounded number of incomplete plans. Performs no I/O.
class StripePlanner {
 public:
  struct Options {
    size_t data_position_count = 64;
    size_t parity_count = 2;
    // No server may hold two members. Otherwise no three servers may hold all replicas of more
    // members than the stripe can decode.
    bool requires_distinct_servers = false;
  };

  explicit StripePlanner(Options options) : options_(options) {}

  // `plan` must not be empty, and is never divided. The result is ready to be encoded.
  std::optional<StripePlan> AddPlan(const StripePlan& plan);

  // Removes the incomplete plans, and returns those that are required or merge stripes.
  std::vector<StripePlan> TakeRemainingPlans();

 private:
  struct Group {
    StripePlan plan;
    uint64_t min_length = UINT64_MAX;
    uint64_t max_length = 0;
    absl::flat_hash_set<ServerIndex> servers;
    absl::flat_hash_set<ServerSet> server_sets;
  };

  bool CanJoinGroup(const StripePlan& plan, const Group& group) const;

  const Options options_;
  std::vector<Group> groups_;
};

// Returns true if a stripe whose members are on `member_servers` may have parity on `servers`.
bool CanPlaceParity(const StripePlanner::Options& options,
                    const std::vector<ServerSet>& member_servers, const ServerSet& servers);

}  // namespace rackfs
