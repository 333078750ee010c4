#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "master/control/placement/placement_policy.h"

// Decides how independently the members of a stripe fail, and how independently they can in a given
// cluster. Performs no I/O. journal/stripe-placement.md has the measurements.

namespace rackfs {

inline constexpr size_t kMaxStripeDataCount = 64;
inline constexpr size_t kStripeParityCount = 2;

// The sorted servers of the replicas of one member. Here a server is a DiskView::GetHost().
using ServerSet = absl::InlinedVector<ServerIndex, kReplicaCount + 1>;

ServerSet GetServerSet(const DiskCatalog& catalog, std::span<const DiskIndex> disks);

// Ordered from weakest to strongest. Each value implies the weaker ones.
enum class StripeSpread : uint8_t {
  kNone,
  // No three servers hold all replicas of more members than the stripe can decode.
  kDecodableServerSets,
  // No three servers hold all replicas of two members, so a degraded read has a member to spare.
  kDistinctServerSets,
  // No server holds two members.
  kDistinctServers,
};
inline constexpr size_t kStripeSpreadCount = 4;

// Returns how many servers can be destroyed at once without a loss of encoded data.
uint32_t CountToleratedServerFailures(StripeSpread spread);

// Returns the spread of a stripe that has `member_count` members on the same three servers.
StripeSpread RateSharedServerSet(size_t member_count);

// A member that has not exactly three servers can only violate kDistinctServers.
StripeSpread MeasureStripeSpread(std::span<const ServerSet> members);

// The servers of the other members of a stripe, against which the servers of one member are rated.
class StripeOccupancy {
 public:
  StripeOccupancy() = default;
  explicit StripeOccupancy(std::vector<ServerSet> members);

  bool UsesServer(ServerIndex server) const;
  StripeSpread MeasureSpread() const { return MeasureStripeSpread(members_); }

  // Returns the strongest spread that a member on `servers` does not violate.
  StripeSpread RateMember(const ServerSet& servers) const;

  // The same for a replica on `server` of a member whose other replicas stay on `kept_servers`.
  StripeSpread RateReplica(ServerSet kept_servers, ServerIndex server) const;

 private:
  StripeSpread RateServerSet(const ServerSet& servers) const;

  std::vector<ServerSet> members_;
  // Sorted.
  std::vector<ServerIndex> servers_;
};

struct StripeShape {
  size_t max_data_count = kMaxStripeDataCount;
  StripeSpread spread = StripeSpread::kDistinctServerSets;
  // What `spread` is while no server is dead or full. Up to this, a replacement must have the
  // spread of each stripe that it replaces.
  StripeSpread retained_spread = spread;
};

// The room for stripes on the servers that are not dead, draining or full.
class SpreadCapacity {
 public:
  explicit SpreadCapacity(const DiskCatalog& catalog);

  size_t GetServerCount() const { return server_count_; }

  // The most chunks that can be placed so that no server holds two.
  size_t GetDisjointSetCount() const { return disjoint_set_count_; }

  // Returns the strongest shape of new stripes whose parity costs at most 10% of the data, if any.
  std::optional<StripeShape> ChooseShape() const;

  // See StripeShape::retained_spread.
  StripeSpread GetRetainedSpread() const { return retained_spread_; }

  // Returns the spread that copies and moves keep for a stripe with `member_count` members.
  StripeSpread GetTargetSpread(size_t member_count) const;

 private:
  // `counts` has the number of servers in each rack or zone.
  explicit SpreadCapacity(std::vector<size_t> counts);

  StripeSpread retained_spread_ = StripeSpread::kNone;
  size_t server_count_ = 0;
  size_t disjoint_set_count_ = 0;
  // The different sets of servers that one chunk can have.
  uint64_t server_set_count_ = 0;
};

// Returns the disks of a new parity member beside `occupancy`, which have `spread` or the stronger
// one of `occupancy`. If `policy` finds no such copyset, they have the strongest spread that it
// finds, because a stripe with less spread is better than none.
absl::StatusOr<PlacementPolicy::Placement> PlaceParityMember(
    const DiskCatalog& catalog, PlacementPolicy& policy, const StripeOccupancy& occupancy,
    StripeSpread spread, std::span<const DiskIndex> avoided_disks = {});

// Returns those of `candidates` that would spread a stripe less than both `target` and another
// candidate, as the destination of a copy of the member on `kept_disks`. They are never all.
DiskList FindSpreadConflicts(const DiskCatalog& catalog, const StripeOccupancy& occupancy,
                             StripeSpread target, const DiskList& kept_disks,
                             const DiskList& candidates);

}  // namespace rackfs
