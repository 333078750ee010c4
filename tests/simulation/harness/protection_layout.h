#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include <absl/functional/function_ref.h>

#include "metadata/cluster/cluster_state.h"

// Counts the failures that stored data survives. It shares no code with the masters' policies.

namespace rackfs {

// A set of servers, racks or zones, with one bit for each.
using DomainMask = uint64_t;

// Returns the size of the smallest set of domains that contains `failed_domains` and all domains of
// `lost_count` of `members`, or `limit` if that is less.
int CountFatalFailures(DomainMask failed_domains, std::vector<DomainMask> members, int lost_count,
                       int limit);

// A copy of the replica lists and the committed stripes of one state of the masters.
class ProtectionLayout {
 public:
  struct Chunk {
    bool is_referenced = false;
    bool is_sealed = false;
    bool is_single_copy = false;
    // The disks whose replica is listed as good and available.
    std::vector<DiskIndex> good_disks;
    // The other disks that list a replica.
    std::vector<DiskIndex> bad_disks;
    std::vector<StripeId> stripe_ids;
  };

  // Returns the domain of a replica, or zero if the replica is absent.
  using DomainFinder = absl::FunctionRef<DomainMask(ChunkId, DiskIndex)>;

  ProtectionLayout() = default;
  explicit ProtectionLayout(const ClusterState& state);

  // Keeps as many good replicas of each chunk as its copy count, preferring those of `previous`.
  void DropSurplusReplicas(const ProtectionLayout& previous);

  // Omits the empty chunks.
  const std::map<ChunkId, Chunk>& GetChunks() const { return chunks_; }
  const Stripe& GetStripe(StripeId stripe_id) const { return stripes_.at(stripe_id); }
  // Returns null if the chunk is in no cold stripe.
  const Stripe* FindColdStripe(ChunkId chunk_id) const;

  // Returns the highest number of domains, up to `limit`, whose failure always leaves a replica of
  // the chunk or enough members of one of its stripes. Returns -1 if neither exists.
  int CountToleratedFailures(ChunkId chunk_id, DomainFinder find_domain, int limit) const;

 private:
  std::map<ChunkId, Chunk> chunks_;
  std::map<StripeId, Stripe> stripes_;
};

}  // namespace rackfs
