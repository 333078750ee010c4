#pragma once

#include <cstdint>

#include <absl/container/btree_map.h>

#include "master/control/repair/chunk_assessment.h"
#include "metadata/cluster/stripe_table.h"

namespace rackfs {

// The *absent* members of committed stripes, which have no good replica on a healthy disk, and what
// parity can do for them. Performs no I/O.
class StripeOutages {
 public:
  struct Member {
    StripeId stripe_id = 0;
    uint16_t parity_count = 0;
    // kNoLiveRack, kReconciling or kLost.
    Redundancy redundancy = Redundancy::kLost;
    bool is_referenced = false;
  };

  // Of the referenced members that are kNoLiveRack or kLost.
  struct Counts {
    // The present members suffice for a rebuild.
    int64_t recoverable_count = 0;
    // They also include the extra member that a degraded read needs.
    int64_t readable_count = 0;
    // The member is kLost, but can be rebuilt at the latest when all servers have returned.
    int64_t restorable_count = 0;
  };

  // `chunk_id` must not be listed.
  void AddMember(ChunkId chunk_id, const Member& member);
  // Ignores a chunk that is not listed.
  void RemoveMember(ChunkId chunk_id);

  const absl::btree_map<ChunkId, Member>& GetMembers() const { return members_; }
  const Counts& GetCounts() const { return counts_; }

  size_t CountAbsentMembers(StripeId stripe_id) const { return GetOutage(stripe_id).absent_count; }
  size_t CountLostMembers(StripeId stripe_id) const { return GetOutage(stripe_id).lost_count; }

 private:
  struct Outage {
    int absent_count = 0;
    int lost_count = 0;
    int referenced_count = 0;
    int referenced_lost_count = 0;
  };

  Outage GetOutage(StripeId stripe_id) const;
  // `sign` is 1 to add and -1 to subtract.
  void CountMember(const Member& member, int sign);
  void CountOutage(const Outage& outage, int parity_count, int sign);

  absl::btree_map<ChunkId, Member> members_;
  absl::btree_map<StripeId, Outage> outages_;
  Counts counts_;
};

}  // namespace rackfs
