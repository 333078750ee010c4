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
    if (!std::ranges::all_of(stripe->chunk_ids, [&](ChunkId chunk_id) {
          return tracker_.IsChunkOrdinary(chunk_id);
        })) {
      continue;
    }
    const auto request_move = [&](StripeSpread target) {
      return std::ranges::any_of(stripe->chunk_ids, [&](ChunkId chunk_id) {
        return RequestMove(*stripe, chunk_id, target);
      });
    };
    // If many members share one server set, the free sets can be two moves away.
    if (!request_move(target_spread)) {
      if (spread == StripeSpread::kNone) request_move(StripeSpread::kDecodableServerSets);
      if (spread == StripeSpread::kDecodableServerSets) ++pass_settled_count_;
    }
    if (!co_await context_.EndSlice()) break;
  }
}

bool StripeSpreader::RequestMove(const Stripe& stripe, ChunkId chunk_id, StripeSpread target) {
  const DiskCatalog& catalog = context_.GetCatalog();
  const StripeOccupancy occupancy = spreads_.GetOccupancy(stripe, chunk_id);
  const ReplicaList replicas = context_.GetChunks().GetReplicas(chunk_id);
  for (const Replica& replica : replicas) {
    const DiskIndex source = replica.disk_index;
    DiskList kept_disks;
    for (const Replica& other : replicas) {
      if (other.disk_index != source) kept_disks.push_back(DiskIndex{other.disk_index});
    }
    const ServerSet kept_servers = GetServerSet(catalog, kept_disks);
    const auto has_target_spread = [&](DiskIndex disk) {
      return occupancy.RateReplica(kept_servers, catalog.GetDisk(disk).server) >= target;
    };
    if (has_target_spread(source)) continue;
    for (const DiskIndex destination : placement_.FindSubstituteCandidates(kept_disks)) {
      if (has_target_spread(destination) && catalog.KeepsZones(kept_disks, source, destination)) {
        tracker_.RequestMove(chunk_id, {source, destination});
        return true;
      }
    }
  }
  return false;
}

}  // namespace rackfs
