#include "master/control/placement/stripe_spreader.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

namespace rackfs {
namespace {

constexpr size_t kStripesPerCall = 256;

}  // namespace

Task<> StripeSpreader::RequestMoves(size_t max_move_count) {
  for (size_t count = 0; count < kStripesPerCall && tracker_.GetMoves().size() < max_move_count;
       ++count) {
    const auto entry = spreads_.GetWeakStripes().lower_bound(next_stripe_id_);
    if (entry == spreads_.GetWeakStripes().end()) {
      next_stripe_id_ = 0;
      settled_count_ = std::exchange(pass_settled_count_, 0);
      break;
    }
    next_stripe_id_ = entry->first + 1;
    const Stripe* stripe = context_.GetState().GetStripes().FindStripe(entry->first);
    if (stripe == nullptr) continue;
    const StripeSpread spread = entry->second;
    const StripeSpread target_spread =
        spreads_.GetCapacity().GetTargetSpread(stripe->chunk_ids.size());
    const size_t awaited_count =
        spread != StripeSpread::kNone && spreads_.IsSpreadAwaited(spread) ? 1 : 0;
    if (spread >= target_spread) {
      pass_settled_count_ += awaited_count;
      continue;
    }
    // Two moves in one stripe could choose the same destination, or both resolve one conflict.
    if (!std::ranges::all_of(stripe->chunk_ids,
                             [&](ChunkId chunk_id) { return tracker_.IsChunkMovable(chunk_id); })) {
      continue;
    }
    if (!ImproveSpread(*stripe, spread, target_spread)) pass_settled_count_ += awaited_count;
    if (!co_await context_.EndSlice()) break;
  }
}

bool StripeSpreader::ImproveSpread(const Stripe& stripe, StripeSpread spread, StripeSpread target) {
  if (target == StripeSpread::kDistinctServers && MoveToUnusedServer(stripe)) return true;
  if (spread == StripeSpread::kNone) return MoveToOtherServerSet(stripe, kStripeParityCount);
  return spread == StripeSpread::kDecodableServerSets && MoveToOtherServerSet(stripe, 1);
}

bool StripeSpreader::MoveToUnusedServer(const Stripe& stripe) {
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    const StripeOccupancy occupancy = spreads_.GetOccupancy(stripe, chunk_id);
    const auto is_used = [&](DiskIndex disk) {
      return occupancy.UsesServer(context_.GetCatalog().GetDisk(disk).GetHost());
    };
    const DiskList disks = ListDisks(chunk_id);
    for (const DiskIndex source : disks) {
      if (!is_used(source)) continue;
      for (const DiskIndex destination : ListDestinations(chunk_id, disks, source)) {
        if (is_used(destination)) continue;
        tracker_.RequestMove(chunk_id, {source, destination});
        return true;
      }
    }
  }
  return false;
}

// A breadth-first search from the overfull sets, through full ones, to one with room. The last move
// of that path brings the room one step closer.
bool StripeSpreader::MoveToOtherServerSet(const Stripe& stripe, size_t max_member_count) {
  const DiskCatalog& catalog = context_.GetCatalog();
  absl::btree_map<ServerSet, std::vector<ChunkId>> members_by_set;
  for (const ChunkId chunk_id : stripe.chunk_ids)
    members_by_set[GetServerSet(catalog, ListDisks(chunk_id))].push_back(chunk_id);
  std::vector<ChunkId> reached_ids;
  absl::btree_map<ServerSet, size_t> member_counts;
  for (auto& [servers, chunk_ids] : members_by_set) {
    member_counts[servers] = chunk_ids.size();
    if (chunk_ids.size() > max_member_count)
      std::ranges::copy(std::exchange(chunk_ids, {}), std::back_inserter(reached_ids));
  }
  for (size_t index = 0; index < reached_ids.size(); ++index) {
    const ChunkId chunk_id = reached_ids[index];
    const DiskList disks = ListDisks(chunk_id);
    // The emptiest set spares a second move if the stripe is to be spread further.
    std::optional<ReplicaMove> move;
    size_t min_count = max_member_count;
    for (const DiskIndex source : disks) {
      for (const DiskIndex destination : ListDestinations(chunk_id, disks, source)) {
        DiskList moved_disks = disks;
        std::ranges::replace(moved_disks, source, destination);
        const ServerSet servers = GetServerSet(catalog, moved_disks);
        if (member_counts[servers] < min_count) {
          min_count = member_counts[servers];
          move = {source, destination};
        }
        std::ranges::copy(std::exchange(members_by_set[servers], {}),
                          std::back_inserter(reached_ids));
      }
    }
    if (!move) continue;
    tracker_.RequestMove(chunk_id, *move);
    return true;
  }
  return false;
}

DiskList StripeSpreader::ListDestinations(ChunkId chunk_id, const DiskList& disks,
                                          DiskIndex source) const {
  DiskList kept_disks = disks;
  kept_disks.erase(std::ranges::find(kept_disks, source));
  const ColdLayout layout = spreads_.GetColdLayout(chunk_id);
  const bool needs_position = !layout.AllowsMember(kept_disks) && layout.AllowsMember(disks);
  DiskList destinations;
  for (const DiskIndex disk : placement_.FindSubstituteCandidates(kept_disks)) {
    if (context_.GetCatalog().KeepsZones(kept_disks, source, disk) &&
        (!needs_position || layout.AllowsMember({&disk, 1})) &&
        spreads_.KeepsRetiredSpread(chunk_id, kept_disks, disk)) {
      destinations.push_back(disk);
    }
  }
  return destinations;
}

DiskList StripeSpreader::ListDisks(ChunkId chunk_id) const {
  DiskList disks;
  for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
    const DiskIndex disk{replica.disk_index};
    if (context_.GetCatalog().GetDisk(disk).IsMember()) disks.push_back(disk);
  }
  return disks;
}

}  // namespace rackfs
