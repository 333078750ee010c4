#include "master/control/placement/stripe_spreader.h"

#include <algorithm>
#include <utility>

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
    if (spread >= target_spread) {
      if (spread == StripeSpread::kDecodableServerSets) ++pass_settled_count_;
      continue;
    }
    // Two moves in one stripe could choose the same destination, or both resolve one conflict.
    if (!std::ranges::all_of(stripe->chunk_ids,
                             [&](ChunkId chunk_id) { return tracker_.IsChunkMovable(chunk_id); })) {
      continue;
    }
    const auto request_move = [&](StripeSpread target, bool allows_two_moves = false) {
      return std::ranges::any_of(stripe->chunk_ids, [&](ChunkId chunk_id) {
        return RequestMove(*stripe, chunk_id, target, allows_two_moves);
      });
    };
    // If many members share one server set, the free sets can be two moves away.
    if (!request_move(target_spread)) {
      if (spread == StripeSpread::kNone) request_move(StripeSpread::kDecodableServerSets);
      if (spread == StripeSpread::kDecodableServerSets &&
          !request_move(StripeSpread::kDistinctServerSets) &&
          !request_move(StripeSpread::kDistinctServerSets, /*allows_two_moves=*/true)) {
        ++pass_settled_count_;
      }
    }
    if (!co_await context_.EndSlice()) break;
  }
}

bool StripeSpreader::RequestMove(const Stripe& stripe, ChunkId chunk_id, StripeSpread target,
                                 bool allows_two_moves) {
  DiskList disks;
  for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id)) {
    const DiskIndex disk{replica.disk_index};
    if (context_.GetCatalog().GetDisk(disk).IsMember()) disks.push_back(disk);
  }
  const std::optional<ReplicaMove> move =
      FindMove(spreads_.GetOccupancy(stripe, chunk_id), disks, target, allows_two_moves);
  if (move) tracker_.RequestMove(chunk_id, *move);
  return move.has_value();
}

std::optional<ReplicaMove> StripeSpreader::FindMove(const StripeOccupancy& occupancy,
                                                    const DiskList& disks, StripeSpread target,
                                                    bool allows_two_moves) const {
  const DiskCatalog& catalog = context_.GetCatalog();
  for (const DiskIndex source : disks) {
    DiskList kept_disks = disks;
    kept_disks.erase(std::ranges::find(kept_disks, source));
    const ServerSet kept_servers = GetServerSet(catalog, kept_disks);
    const auto get_spread = [&](DiskIndex disk) {
      return occupancy.RateReplica(kept_servers, catalog.GetDisk(disk).GetHost());
    };
    const StripeSpread spread = get_spread(source);
    if (spread >= target) continue;
    for (const DiskIndex destination : placement_.FindSubstituteCandidates(kept_disks)) {
      if (!catalog.KeepsZones(kept_disks, source, destination)) continue;
      if (get_spread(destination) >= target) return ReplicaMove{source, destination};
      if (!allows_two_moves || get_spread(destination) < spread) continue;
      DiskList moved_disks = kept_disks;
      moved_disks.push_back(destination);
      if (FindMove(occupancy, moved_disks, target, /*allows_two_moves=*/false))
        return ReplicaMove{source, destination};
    }
  }
  return std::nullopt;
}

}  // namespace rackfs
