#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/btree_set.h>

#include "master/control/leader_context.h"
#include "master/control/repair/stripe_outages.h"
#include "proto/administration.pb.h"

namespace rackfs {

// Counts the sealed chunks with and without parity, in pages of the chunk table. After one scan, it
// counts a page again only when one of its chunks has changed.
//
// Thread ownership: belongs to the runtime of `context`. Lifetime: the arguments of the constructor
// must outlive it, and it must outlive its call.
class ParityCensus {
 public:
  static constexpr ChunkSlot kSlotsPerPage = 512;

  struct Counts {
    // Referenced chunks outside a committed stripe, or in an undecodable one.
    uint64_t unprotected_count = 0;
    uint64_t unprotected_bytes = 0;
    uint64_t protected_bytes = 0;
    // The parity and vacant members of committed stripes.
    uint64_t stripe_bytes = 0;
    // Those of replaced stripes, which a hold keeps.
    uint64_t held_bytes = 0;
  };

  // Becomes the listener of `outages`.
  ParityCensus(LeaderContext& context, StripeOutages& outages);

  // Returns after the end of the term.
  Task<> CountContinuously();

  // Does not access the cluster state.
  void RecordChunkChange(ChunkId chunk_id);

  // True if `slot`, which may be out of range, holds a sealed, referenced chunk without a stripe.
  bool LacksParity(ChunkSlot slot) const;

  const std::vector<Counts>& GetPages() const { return pages_; }
  // Too low unless HasScannedTable().
  const Counts& GetTotals() const { return totals_; }
  bool HasScannedTable() const { return has_scanned_table_; }

  // Sets the counts of chunks, bytes and stripes.
  void FillStatus(proto::ClusterStatus::Parity& parity) const;

 private:
  void RecordStripeChange(StripeId stripe_id);
  bool IsInUndecodableStripe(ChunkId chunk_id) const;
  void CountPage(size_t page_index);

  LeaderContext& context_;
  const StripeOutages& outages_;
  ConditionVariable change_;
  std::vector<Counts> pages_;
  Counts totals_;
  absl::btree_set<uint32_t> changed_page_indexes_;
  bool has_scanned_table_ = false;
};

}  // namespace rackfs
