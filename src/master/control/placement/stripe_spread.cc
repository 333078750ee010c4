#include "master/control/placement/stripe_spread.h"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include <absl/container/btree_map.h>

namespace rackfs {
namespace {

constexpr size_t kCopyCount = kStandardRedundancy.GetCopyCount();
constexpr size_t kMaxMemberCount = kMaxStripeDataCount + kStripeParityCount;
// The parity of such a stripe is just under a tenth of its data.
constexpr size_t kMinMemberCount = 11 * kStripeParityCount + 1;

// Returns the number of servers in each zone or, without three zones, in each rack. Dead and full
// ones count only with `includes_unwritable`.
std::vector<size_t> CountServersByDomain(const DiskCatalog& catalog, bool includes_unwritable) {
  const bool uses_zones = std::max(catalog.GetZoneWithSpaceCount(),
                                   includes_unwritable ? catalog.GetZoneCount() : 0) >= kCopyCount;
  absl::btree_map<uint64_t, size_t> counts_by_domain;
  std::vector<bool> is_counted;
  for (const DiskView& view : catalog.GetDisks()) {
    if (view.is_draining || view.condition == DiskCondition::kExpired ||
        (!includes_unwritable && (!view.IsMember() || view.is_full))) {
      continue;
    }
    const size_t host = view.GetHost();
    if (host >= is_counted.size()) is_counted.resize(2 * host + 1);
    if (is_counted[host]) continue;
    is_counted[host] = true;
    ++counts_by_domain[uses_zones ? view.GetDomain().GetZoneKey() : view.rack];
  }
  std::vector<size_t> counts;
  for (const auto& [domain, count] : counts_by_domain) counts.push_back(count);
  return counts;
}

}  // namespace

ServerSet GetServerSet(const DiskCatalog& catalog, std::span<const DiskIndex> disks) {
  ServerSet servers;
  for (const DiskIndex disk : disks) servers.push_back(catalog.GetDisk(disk).GetHost());
  std::ranges::sort(servers);
  servers.erase(std::ranges::unique(servers).begin(), servers.end());
  return servers;
}

uint32_t CountToleratedServerFailures(StripeSpread spread) {
  if (spread == StripeSpread::kDistinctServers) return (kStripeParityCount + 1) * kCopyCount - 1;
  return spread == StripeSpread::kNone ? kCopyCount - 1 : kCopyCount;
}

StripeSpread RateSharedServerSet(size_t member_count) {
  if (member_count <= 1) return StripeSpread::kDistinctServerSets;
  return member_count <= kStripeParityCount ? StripeSpread::kDecodableServerSets
                                            : StripeSpread::kNone;
}

StripeSpread MeasureStripeSpread(std::span<const ServerSet> members) {
  std::vector<ServerIndex> servers;
  for (const ServerSet& member : members)
    servers.insert(servers.end(), member.begin(), member.end());
  std::ranges::sort(servers);
  if (std::ranges::adjacent_find(servers) == servers.end()) return StripeSpread::kDistinctServers;

  absl::btree_map<ServerSet, size_t> member_counts;
  size_t max_count = 0;
  for (const ServerSet& member : members) {
    if (member.size() == kCopyCount) max_count = std::max(max_count, ++member_counts[member]);
  }
  return RateSharedServerSet(max_count);
}

StripeOccupancy::StripeOccupancy(std::vector<ServerSet> members) : members_(std::move(members)) {
  for (const ServerSet& member : members_) {
    servers_.insert(servers_.end(), member.begin(), member.end());
  }
  std::ranges::sort(servers_);
}

bool StripeOccupancy::UsesServer(ServerIndex server) const {
  return std::ranges::binary_search(servers_, server);
}

StripeSpread StripeOccupancy::RateMember(const ServerSet& servers) const {
  return std::ranges::any_of(servers, [&](ServerIndex server) { return UsesServer(server); })
             ? RateServerSet(servers)
             : StripeSpread::kDistinctServers;
}

StripeSpread StripeOccupancy::RateReplica(ServerSet kept_servers, ServerIndex server) const {
  if (!UsesServer(server)) return StripeSpread::kDistinctServers;
  kept_servers.insert(std::ranges::lower_bound(kept_servers, server), server);
  return RateServerSet(kept_servers);
}

StripeSpread StripeOccupancy::RateServerSet(const ServerSet& servers) const {
  if (servers.size() != kCopyCount) return StripeSpread::kDistinctServerSets;
  // A member with a surplus replica may keep any three.
  return RateSharedServerSet(1 + std::ranges::count_if(members_, [&](const ServerSet& member) {
                               return std::ranges::includes(member, servers);
                             }));
}

SpreadCapacity::SpreadCapacity(const DiskCatalog& catalog)
    : SpreadCapacity(CountServersByDomain(catalog, /*includes_unwritable=*/false)) {
  const SpreadCapacity whole_cluster(CountServersByDomain(catalog, /*includes_unwritable=*/true));
  for (const std::optional<StripeShape>& shape : {whole_cluster.ChooseShape(), ChooseShape()}) {
    if (shape) retained_spread_ = std::max(retained_spread_, shape->spread);
  }
}

SpreadCapacity::SpreadCapacity(std::vector<size_t> counts) {
  // Element N counts the sets of N servers in different domains.
  std::array<uint64_t, kCopyCount + 1> set_counts = {1};
  for (const size_t count : counts) {
    for (size_t size = kCopyCount; size > 0; --size)
      set_counts[size] += count * set_counts[size - 1];
  }
  server_count_ = set_counts[1];
  server_set_count_ = set_counts.back();
  if (server_set_count_ == 0) return;

  // Each set needs one server outside the two largest domains, and two outside the largest.
  std::ranges::sort(counts, std::greater());
  size_t remaining_count = server_count_;
  disjoint_set_count_ = remaining_count;
  for (size_t index = 0; index < kCopyCount; remaining_count -= counts[index++]) {
    disjoint_set_count_ = std::min(disjoint_set_count_, remaining_count / (kCopyCount - index));
  }
}

std::optional<StripeShape> SpreadCapacity::ChooseShape() const {
  // The other half of the room lets the planner fill stripes, and gives repair its destinations.
  const std::array<std::pair<StripeSpread, uint64_t>, 3> member_limits = {
      {{StripeSpread::kDistinctServers, disjoint_set_count_ / 2},
       {StripeSpread::kDistinctServerSets, server_set_count_ / 2},
       {StripeSpread::kDecodableServerSets, kStripeParityCount * server_set_count_ * 3 / 4}}};
  for (const auto& [spread, member_count] : member_limits) {
    if (member_count < kMinMemberCount) continue;
    return StripeShape{std::min<size_t>(member_count, kMaxMemberCount) - kStripeParityCount, spread,
                       retained_spread_};
  }
  return std::nullopt;
}

StripeSpread SpreadCapacity::GetTargetSpread(size_t member_count) const {
  if (4 * member_count <= 3 * disjoint_set_count_) return StripeSpread::kDistinctServers;
  if (2 * member_count <= server_set_count_) return StripeSpread::kDistinctServerSets;
  return member_count <= kStripeParityCount * server_set_count_ ? StripeSpread::kDecodableServerSets
                                                                : StripeSpread::kNone;
}

absl::StatusOr<PlacementPolicy::Placement> PlaceParityMember(
    const DiskCatalog& catalog, PlacementPolicy& policy, const StripeOccupancy& occupancy,
    StripeSpread spread, std::span<const DiskIndex> avoided_disks) {
  for (spread = std::max(spread, occupancy.MeasureSpread());;
       spread = static_cast<StripeSpread>(static_cast<int>(spread) - 1)) {
    const auto has_spread = [&](std::span<const DiskIndex> disks) {
      return occupancy.RateMember(GetServerSet(catalog, disks)) >= spread;
    };
    auto placement = policy.ChooseAcceptedPlacement(avoided_disks, std::nullopt, has_spread);
    if (!placement.ok() || has_spread(*placement)) return placement;
  }
}

DiskList FindSpreadConflicts(const DiskCatalog& catalog, const StripeOccupancy& occupancy,
                             StripeSpread target, const DiskList& kept_disks,
                             const DiskList& candidates) {
  const ServerSet kept_servers = GetServerSet(catalog, kept_disks);
  std::vector<StripeSpread> spreads;
  StripeSpread best_spread = StripeSpread::kNone;
  for (const DiskIndex disk : candidates) {
    spreads.push_back(occupancy.RateReplica(kept_servers, catalog.GetDisk(disk).GetHost()));
    best_spread = std::max(best_spread, spreads.back());
  }
  DiskList conflicts;
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (spreads[index] < std::min(best_spread, target)) conflicts.push_back(candidates[index]);
  }
  return conflicts;
}

}  // namespace rackfs
