#include "metadata/cluster/retired_stripes.h"

#include <algorithm>

namespace rackfs {

void RetiredStripes::AddStripe(Stripe stripe, bool is_persistent) {
  const auto entry = std::make_shared<const Stripe>(std::move(stripe));
  for (const ChunkId chunk_id : entry->chunk_ids) members_[{chunk_id, entry->stripe_id}] = entry;
  stripes_[entry->stripe_id] = entry;
  if (is_persistent) persistent_stripes_[entry->stripe_id] = entry;
}

void RetiredStripes::RemoveStripeOfParity(ChunkId chunk_id) {
  // A parity member is in only one stripe.
  const auto member = members_.lower_bound({chunk_id, 0});
  if (member == members_.end() || member->first.first != chunk_id ||
      std::ranges::count(member->second->GetParityChunkIds(), chunk_id) == 0) {
    return;
  }
  const std::shared_ptr<const Stripe> stripe = member->second;
  for (const ChunkId member_id : stripe->chunk_ids) members_.erase({member_id, stripe->stripe_id});
  stripes_.erase(stripe->stripe_id);
  persistent_stripes_.erase(stripe->stripe_id);
}

StripeList RetiredStripes::ListStripesOfChunk(ChunkId chunk_id) const {
  StripeList stripes;
  for (auto member = members_.lower_bound({chunk_id, 0});
       member != members_.end() && member->first.first == chunk_id; ++member) {
    stripes.push_back(member->second.get());
  }
  return stripes;
}

}  // namespace rackfs
