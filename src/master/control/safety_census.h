#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "master/control/leader_context.h"
#include "metadata/cluster/failure_tolerance.h"

namespace rackfs {

// Knows how many failures the weakest data of any file survives. It rates each page of the chunk
// table and each committed stripe, and again when one of their chunks or disks has changed. Only a
// good replica on a healthy disk is present.
//
// Thread ownership: belongs to the runtime of `context`, which must outlive it.
class SafetyCensus {
 public:
  struct Result {
    // At most what a new chunk survives. The parity of the standard class does not count.
    FailureTolerance all_data;
    // Of the data in stripes of either class.
    uint8_t encoded_server_count = UINT8_MAX;
    // The cold stripes with single copies whose members exceed a limit of their code.
    uint64_t crowded_stripe_count = 0;
    bool has_cold_stripe_without_zone_limit = false;
  };

  explicit SafetyCensus(LeaderContext& context) : context_(context) {}

  // Requires that ExamineDisk() has been called for every disk. Returns after the end of the term.
  Task<> CountContinuously();

  void ExamineChunk(ChunkId chunk_id) { ScheduleChunk(chunk_id, changed_units_); }
  // Requires that the disk catalog covers `disk`.
  void ExamineDisk(DiskIndex disk);

  // Performs about a millisecond of the pending work, so that a report includes recent changes.
  void CatchUp();

  // Returns nullopt until all data has been examined in this term, and after the fault or move of a
  // disk until its data has been examined again.
  std::optional<Result> GetResult() const;

 private:
  // A page by its index, or a stripe, with `first` set, by the slot of its last member.
  using Unit = std::pair<bool, uint32_t>;
  using UnitSet = absl::btree_set<Unit>;

  struct Rating {
    auto operator<=>(const Rating&) const = default;

    FailureTolerance tolerance;
    uint8_t encoded_server_count = UINT8_MAX;
    bool is_crowded = false;
    bool lacks_zone_limit = false;
  };

  struct DiskState {
    bool operator==(const DiskState&) const = default;

    // The server, the rack and the zone key.
    std::array<uint64_t, 3> domains = {};
    bool is_healthy = false;
    bool is_dead = true;
  };

  // Visits the replicas of one disk, or else the whole chunk table.
  struct Walk {
    std::optional<DiskIndex> disk;
    ChunkSlot next_slot = 0;
  };

  bool HasDiskWork() const { return walk_ || !changed_disks_.empty() || !walked_units_.empty(); }
  bool HasWork() const { return !changed_units_.empty() || HasDiskWork(); }
  // Each operation rates one unit, or continues the walk for about as long.
  void RunOperations(size_t max_count);
  void ContinueWalk();
  void ScheduleChunk(ChunkId chunk_id, UnitSet& units) const;
  // Visits them in a cycle, because no change reports the first commit to a chunk.
  void ScheduleOpenChunks();
  void UpdateRating(Unit unit);
  Rating RatePage(uint32_t page_index) const;
  Rating RateStripe(const Stripe& stripe) const;
  bool IsCrowded(const Stripe& stripe) const;
  // `level` is an index of DiskState::domains.
  DomainSet ListDomains(const ReplicaList& replicas, size_t level) const;

  LeaderContext& context_;
  // Indexed by DiskIndex.
  std::vector<DiskState> disks_;
  // Both omit the units with the default rating.
  absl::btree_map<Unit, Rating> ratings_;
  absl::btree_map<Rating, uint64_t> unit_counts_;

  UnitSet changed_units_;
  // When a round of work first left some of `changed_units_`.
  std::optional<TimePoint> backlog_start_time_;
  ChunkId next_open_chunk_id_ = 0;
  absl::btree_set<DiskIndex> changed_disks_;
  std::optional<Walk> walk_ = Walk();
  // They are rated after all walks, because many disks of a rack or zone share a stripe.
  UnitSet walked_units_;
  bool may_overrate_ = true;
};

}  // namespace rackfs
