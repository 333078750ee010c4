#pragma once

#include <memory>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "metadata/cluster/stripe_table.h"

namespace rackfs {

using StripeList = absl::InlinedVector<const Stripe*, 2>;

// The replaced or removed stripes whose parity is held. An older state of the masters decodes with
// them, so their limits still restrict the moves of their members. They pin no chunk, and no
// command depends on them.
class RetiredStripes {
 public:
  using StripeMap = absl::btree_map<StripeId, std::shared_ptr<const Stripe>>;

  // Only a stripe with `is_persistent` belongs to a snapshot.
  void AddStripe(Stripe stripe, bool is_persistent);
  // Removes the stripe of which `chunk_id` is a parity member, if there is one.
  void RemoveStripeOfParity(ChunkId chunk_id);

  // Ordered by id. Some of their data members may no longer exist.
  StripeList ListStripesOfChunk(ChunkId chunk_id) const;
  const StripeMap& GetStripes() const { return stripes_; }
  const StripeMap& GetPersistentStripes() const { return persistent_stripes_; }

 private:
  StripeMap stripes_;
  StripeMap persistent_stripes_;
  absl::btree_map<std::pair<ChunkId, StripeId>, std::shared_ptr<const Stripe>> members_;
};

}  // namespace rackfs
