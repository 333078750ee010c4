#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>

#include "common/constants.h"
#include "common/copy_on_write.h"
#include "common/identifiers.h"
#include "proto/stripe.pb.h"

namespace rackfs {

// The log index of the StartStripe command.
using StripeId = LogIndex;

// A cold stripe has this many parity members more than it has members in one rack or zone.
inline constexpr size_t kColdSpareCount = 2;

// Parity across sealed chunks. A data member is vacant once it has no reference and no hold. It
// stays stored, because decoding another member needs its bytes.
struct Stripe {
  bool IsPending() const { return commit_log_index == 0; }
  bool IsCold() const { return storage_class == proto::STORAGE_CLASS_COLD; }
  size_t GetParityCopyCount() const { return IsCold() ? 1 : kReplicaCount; }
  std::span<const ChunkId> GetDataChunkIds() const {
    return std::span(chunk_ids).first(chunk_ids.size() - parity_count);
  }
  std::span<const ChunkId> GetParityChunkIds() const {
    return std::span(chunk_ids).last(parity_count);
  }

  StripeId stripe_id = 0;
  // These five are the fields of proto::StripeCode.
  proto::StorageClass storage_class = proto::STORAGE_CLASS_STANDARD;
  proto::StripeCode::Matrix matrix = proto::StripeCode::MATRIX_CAUCHY;
  uint16_t data_position_count = 0;
  uint16_t max_members_per_rack = 0;
  uint16_t max_members_per_zone = 0;
  uint16_t parity_count = 0;
  // The data members in the order of their positions, and then the parity members.
  std::vector<ChunkId> chunk_ids;
  // These three are as in proto::StripeRecord.
  LogIndex commit_log_index = 0;
  std::optional<int64_t> vacancy_unix_ms;
  std::vector<DiskId> staging_disk_ids;
};

// Returns a stripe to which the caller adds the members, or InvalidArgument if `code` is unknown or
// does not allow these numbers of members.
absl::StatusOr<Stripe> MakeStripe(StripeId stripe_id, const proto::StripeCode& code,
                                  size_t data_count, size_t parity_count);

// The pending and committed stripes, with an index by chunk. A chunk is in at most one pending
// stripe, and in one committed stripe of each class. It enforces no policy; ClusterState does.
//
// Any change of the table invalidates the pointers that it has returned.
class StripeTable {
 public:
  using Shards = CopyOnWritePages<absl::btree_map<StripeId, Stripe>>;
  using StripeIdList = absl::InlinedVector<StripeId, proto::StorageClass_ARRAYSIZE + 1>;

  uint64_t GetStripeCount() const { return stripe_count_; }
  uint64_t GetCommittedColdCount() const { return committed_cold_count_; }
  // Each stripe is in one shard.
  const Shards& GetShards() const { return shards_; }

  // These return null if there is no such stripe. `chunk_id` is a data or parity member.
  const Stripe* FindStripe(StripeId stripe_id) const;
  const Stripe* FindPendingStripe(ChunkId chunk_id) const;
  const Stripe* FindCommittedStripe(
      ChunkId chunk_id, proto::StorageClass storage_class = proto::STORAGE_CLASS_STANDARD) const;

  // Like FindCommittedStripe(), but much faster. The chunk must exist.
  bool IsCommittedMember(ChunkId chunk_id,
                         proto::StorageClass storage_class = proto::STORAGE_CLASS_STANDARD) const {
    return committed_members_[storage_class].GetStripeId(chunk_id) != 0;
  }

  // Returns all stripes that pin `chunk_id`.
  StripeIdList ListStripesOfChunk(ChunkId chunk_id) const;

  const absl::btree_set<StripeId>& GetPendingStripeIds() const { return pending_stripe_ids_; }
  // The stripes with a vacant member, ordered by `vacancy_unix_ms`.
  const absl::btree_set<std::pair<int64_t, StripeId>>& GetVacancies() const { return vacancies_; }

  // Requires a new id, and members that are in no other stripe of the same kind.
  void AddStripe(Stripe stripe);
  // These two require that the stripe exists. RecordVacancy() keeps an earlier time.
  Stripe ExtractStripe(StripeId stripe_id);
  void RecordVacancy(StripeId stripe_id, int64_t time_unix_ms);

  Shards::Capture CaptureShards() { return shards_.CapturePages(); }

 private:
  static constexpr size_t kShardCount = 4096;

  // Maps the slot of a chunk to a stripe id, which is zero by default.
  class MemberIndex {
   public:
    StripeId GetStripeId(ChunkId chunk_id) const;
    void SetStripeId(ChunkId chunk_id, StripeId stripe_id);

   private:
    static constexpr size_t kSlotsPerPage = 4096;

    std::vector<std::unique_ptr<std::array<StripeId, kSlotsPerPage>>> pages_;
  };

  Shards shards_{kShardCount};

  // Derived from shards_.
  uint64_t stripe_count_ = 0;
  uint64_t committed_cold_count_ = 0;
  std::array<MemberIndex, proto::StorageClass_ARRAYSIZE> committed_members_;
  absl::btree_map<ChunkId, StripeId> pending_members_;
  absl::btree_set<StripeId> pending_stripe_ids_;
  absl::btree_set<std::pair<int64_t, StripeId>> vacancies_;
};

}  // namespace rackfs
