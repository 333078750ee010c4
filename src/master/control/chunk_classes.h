#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/btree_set.h>

#include "common/clock.h"
#include "metadata/cluster/chunk_table.h"
#include "metadata/cluster/stripe_table.h"
#include "proto/storage_class.pb.h"

namespace rackfs {

// Ordered by precedence: a chunk has the highest value among its files.
enum class TargetClass : uint8_t {
  // Only the trash or an upload uses the chunk, or no scan has seen it.
  kUnchanged,
  kCold,
  kStandard,
};

// What the leader's last complete scan of the namespace has found out about each chunk.
//
// Thread ownership: belongs to the runtime of its term.
class ChunkClasses {
 public:
  // The strongest use of one chunk by a linked file.
  enum class Use : uint8_t { kNone, kCold, kTooYoung, kStandard };

  // Has two bits for each slot of the chunk table.
  class UseMap {
   public:
    Use GetUse(ChunkSlot slot) const;
    // Keeps a stronger use.
    void AddUse(ChunkSlot slot, Use use);

   private:
    // Pages, so that growth copies nothing. An empty one has no use.
    std::vector<std::vector<uint8_t>> pages_;
  };

  // kCold allows ReduceCopies for the chunk, and kStandard calls for RestoreCopies.
  TargetClass GetTargetClass(ChunkId chunk_id) const;

  void SetUses(UseMap uses);

  // The chunks are to have three copies, because their stripes have lost too many members.
  void SetEndangeredChunks(absl::btree_set<ChunkId> chunk_ids);

  // What ClusterStatus.cold reports, apart from `scan_age_ms`.
  proto::ColdStatus status;
  // The start of the survey from which its counts are.
  std::optional<TimePoint> survey_time;
  // Of the latest GetClusterStatusRequest.starts_encoding.
  TimePoint request_time = TimePoint::min();
  // A replica of a chunk with one copy has changed since the start of the latest survey.
  bool has_changed_single_copy = false;
  // The chunks of ColdStatus.remainder_bytes.
  absl::btree_set<ChunkId> remainder_chunk_ids;
  // The standard stripes that are to be replaced, because they keep members from becoming cold.
  absl::btree_set<StripeId> vacated_stripe_ids;
  // The latest new cold stripe had no space, until the copies of earlier ones are reduced.
  bool awaits_reductions = false;
  // The members of cold stripes that have three copies again, and now need a standard stripe.
  absl::btree_set<ChunkId> restored_chunk_ids;
  // The copies that compaction has made of cold data. They need a cold stripe before files use
  // them.
  absl::btree_set<ChunkId> compacted_chunk_ids;
  // False if parity.enable or the number of servers rules out standard stripes.
  bool has_standard_parity = true;
  // The cold stripes that are to be replaced together with others.
  absl::btree_set<StripeId> regrouped_stripe_ids;
  // Those of them whose members are to have three copies, so that they can join other stripes.
  absl::btree_set<StripeId> dissolved_stripe_ids;

 private:
  UseMap uses_;
  absl::btree_set<ChunkId> endangered_chunk_ids_;
};

}  // namespace rackfs
