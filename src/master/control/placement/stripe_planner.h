#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "master/control/placement/stripe_spread.h"

namespace rackfs {

// Data members that belong into one stripe.
struct StripePlan {
  struct Member {
    ChunkId chunk_id = 0;
    uint64_t length = 0;
    ServerSet servers;
  };

  std::vector<Member> members;
  // The committed stripes whose referenced members it contains.
  size_t replaced_count = 0;
  // A member has no parity, or a replaced stripe must release its vacant members.
  bool is_required = false;
};

// Packs plans into wider ones whose members have similar lengths and fail independently. It keeps a
// bounded number of incomplete plans. If so many chunks share their servers that parity would cost
// over 10%, it gives up the spread of chunks without parity, which moves restore after the commit.
// A replaced stripe keeps its spread. Performs no I/O.
class StripePlanner {
 public:
  explicit StripePlanner(StripeShape shape) : shape_(shape) {}

  // `plan` must not be empty, and is never divided, even if it exceeds the shape. The result is
  // ready to be encoded.
  std::optional<StripePlan> AddPlan(const StripePlan& plan);

  // Removes the incomplete plans, and returns those that are required or merge stripes.
  std::vector<StripePlan> TakeRemainingPlans();

 private:
  struct Group {
    StripePlan plan;
    uint64_t min_length = UINT64_MAX;
    uint64_t max_length = 0;
    StripeSpread spread = StripeSpread::kDistinctServers;
    // The strongest that the members of a replaced stripe must keep.
    StripeSpread min_spread = StripeSpread::kNone;
    absl::flat_hash_set<ServerIndex> servers;
    absl::flat_hash_map<ServerSet, size_t> member_counts;
  };

  static bool HaveSimilarLengths(const Group& first, const Group& second);
  Group CreateGroup(const StripePlan& plan) const;
  // Returns the strongest spread that the servers which the two groups share do not violate.
  static StripeSpread RateOverlap(const Group& smaller, const Group& larger);
  static void AddToGroup(const Group& added, Group& group);
  // True if parity is too costly, and many narrow groups differ from `group` only in their servers.
  bool IsCrowded(const Group& group) const;
  // Removes a group. If it is crowded, the result also contains others that share its servers.
  StripePlan TakeGroup(std::vector<Group>::iterator group);
  // Requires `min_overlap_spread` of RateOverlap(), and the `min_spread` of both groups.
  bool CanJoinGroup(const Group& added, const Group& group, StripeSpread min_overlap_spread) const;

  const StripeShape shape_;
  std::vector<Group> groups_;
  // Of all plans so far.
  size_t member_count_ = 0;
  size_t taken_group_count_ = 0;
};

}  // namespace rackfs
