#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include "master/control/repair/chunk_assessment.h"
#include "metadata/cluster/stripe_table.h"

namespace rackfs {

// Returns the committed stripe that decodes `chunk_id`, or null. The chunk must exist. During a
// change of its class it has two, of which the cold one is narrower and has more parity.
inline const Stripe* FindDecodingStripe(const StripeTable& stripes, ChunkId chunk_id) {
  const Stripe* stripe = stripes.FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD);
  return stripe != nullptr ? stripe : stripes.FindCommittedStripe(chunk_id);
}

// The *absent* members of committed stripes, which have no good replica on a healthy disk, and what
// parity can do for them. Performs no I/O.
class StripeOutages {
 public:
  using ChunkIdList = absl::InlinedVector<ChunkId, 2>;

  struct Member {
    StripeId stripe_id = 0;
    uint16_t parity_count = 0;
    // kNoLiveRack, kReconciling or kLost.
    Redundancy redundancy = Redundancy::kLost;
    bool is_referenced = false;
    // `stripe_id` is cold, and the member is also in a standard stripe.
    bool has_second_stripe = false;
    // One of its damaged replicas can be read.
    bool may_supply_blocks = false;
    // A rebuild has found a block that the stripe cannot supply.
    bool has_failed_rebuild = false;
    // What its rebuild writes and reads. Both are zero while its replica may return.
    uint32_t output_bytes = 0;
    uint64_t input_bytes = 0;
  };

  // Of the referenced members that are kNoLiveRack or kLost.
  struct Counts {
    // The present members suffice for a rebuild.
    int64_t recoverable_count = 0;
    // They also include the extra member that a degraded read needs.
    int64_t readable_count = 0;
    // Of those, the members of stripes with a safe margin.
    int64_t safe_count = 0;
    // The member is kLost, but can be rebuilt at the latest when all servers have returned.
    int64_t restorable_count = 0;
  };

  // Decoding chooses the members for each block, so a stripe with a negative margin can supply
  // every block if its members are damaged in different ones. Such members do not count as
  // readable.
  struct UnverifiedCounts {
    int64_t member_count = 0;
    // Of those, the kLost ones that are not restorable either.
    int64_t lost_count = 0;
  };

  // The sums over the members of decodable stripes.
  struct RebuildBytes {
    int64_t output_bytes = 0;
    int64_t input_bytes = 0;
  };

  // `listener` is called when the result of IsUndecodable() has changed for a stripe.
  void SetListener(std::function<void(StripeId)> listener) { listener_ = std::move(listener); }

  // `chunk_id` must not be listed.
  void AddMember(ChunkId chunk_id, const Member& member);
  // Ignores a chunk that is not listed.
  void RemoveMember(ChunkId chunk_id);

  const absl::btree_map<ChunkId, Member>& GetMembers() const { return members_; }
  const Counts& GetCounts() const { return counts_; }
  // Adds to those what only the second stripe of a member can do for it.
  Counts ComputeCounts(const StripeTable& stripes) const;
  const UnverifiedCounts& GetUnverifiedCounts() const { return unverified_counts_; }
  const RebuildBytes& GetRebuildBytes() const { return rebuild_bytes_; }

  // The stripes with an absent member, by their *margin*: the parity count minus the absent
  // members.
  const absl::btree_set<std::pair<int, StripeId>>& GetMargins() const { return margins_; }

  // The lowest margin if the members on reconciling disks are present, or nullopt without others.
  std::optional<int> FindMinKnownMargin() const;

  ChunkIdList ListAbsentMembers(StripeId stripe_id) const { return GetOutage(stripe_id).chunk_ids; }
  size_t CountAbsentMembers(StripeId stripe_id) const {
    return GetOutage(stripe_id).chunk_ids.size();
  }
  // True if more members are absent than the stripe has parity, apart from those on reconciling
  // disks. It then protects none of them.
  bool IsUndecodable(StripeId stripe_id) const { return GetOutage(stripe_id).IsUndecodable(); }

 private:
  struct Outage {
    int GetMargin() const { return parity_count - static_cast<int>(chunk_ids.size()); }
    bool IsUndecodable() const { return GetMargin() + reconciling_count < 0; }

    ChunkIdList chunk_ids;
    int parity_count = 0;
    int reconciling_count = 0;
    int lost_count = 0;
    int referenced_count = 0;
    int referenced_lost_count = 0;
    int damaged_count = 0;
    // These are among the referenced and the referenced lost members.
    int failed_count = 0;
    int failed_lost_count = 0;
    RebuildBytes rebuild_bytes;
  };

  Outage GetOutage(StripeId stripe_id) const;
  // `sign` is 1 to add and -1 to subtract.
  void CountMember(ChunkId chunk_id, const Member& member, int sign);
  void CountOutage(const Outage& outage, int sign);

  absl::btree_map<ChunkId, Member> members_;
  // The referenced ones with `has_second_stripe` that are not kReconciling.
  absl::btree_set<ChunkId> second_stripe_members_;
  absl::btree_map<StripeId, Outage> outages_;
  absl::btree_set<std::pair<int, StripeId>> margins_;
  // The number of stripes with each such margin.
  absl::btree_map<int, int64_t> known_margin_counts_;
  Counts counts_;
  UnverifiedCounts unverified_counts_;
  RebuildBytes rebuild_bytes_;
  std::function<void(StripeId)> listener_;
};

}  // namespace rackfs
