#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <random>
#include <span>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "master/control/placement/disk_catalog.h"

namespace rackfs {

// Chooses the disks of new chunks and of replacement replicas. Performs no I/O.
//
// Each disk anchors GetScatterWidth() / 6 copysets, whose two other members follow from a
// consistent hash. The copysets are therefore the same under every leader without being stored, and
// adding or losing a disk changes only those that contain it.
//
// Lifetime: `catalog` must outlive the policy.
class PlacementPolicy {
 public:
  using Placement = std::array<DiskIndex, kReplicaCount>;
  using CopysetPredicate = absl::FunctionRef<bool(const DiskList&)>;

  // journal/placement.md and journal/durability.md measure these defaults.
  struct Options {
    // Zero derives it from the number of disks.
    uint64_t scatter_width = 0;
    // The copysets that are compared for each chunk.
    size_t choice_count = 2;
    // While the chosen copyset has a disk with an open chunk or a mean wait above
    // `acceptable_wait`, the choice is repeated, up to this many times in all, and the least load
    // wins. See journal/load-aware-choice.md and journal/write-credits.md.
    size_t max_round_count = 32;
    // Bounds the rounds of all new chunks together to about a tenth of the leader's event loop.
    // Writers answer a delay with more open chunks, so a longer search would prolong the delay.
    double max_rounds_per_second = 32'000;
    Duration acceptable_wait = 10ms;
    // A wait for the transfer of this many bytes doubles the load of a disk.
    double base_queue_bytes = 15e6;
    // A new chunk is about to be written, whereas an older open one may be idle.
    double recent_chunk_weight = 3;
    // A disk in the writer's rack is preferred until its used fraction exceeds those of the rest
    // of its copyset by this much.
    double max_local_excess = 0.01;
    // The destinations among which the replacements of one copyset's replica are spread.
    size_t substitute_count = 3;
    // The disks from which a repair chooses those destinations when the first ones are busy.
    size_t substitute_candidate_count = 32;
  };

  PlacementPolicy(const DiskCatalog& catalog, Options options, uint64_t seed)
      : catalog_(catalog), options_(options), random_(seed) {}

  uint64_t GetScatterWidth() const;

  // The default scatter width is wide, which speeds up repair, while fewer chunks wait for parity
  // than the narrow width has copysets. `chunk_count` is as for ActiveCopysets.
  void SetUnprotectedChunkCount(std::optional<uint64_t> chunk_count);

  // Returns three writable disks in three racks, and in as many zones as it can. It uses
  // `avoided_disks` only if it must. Returns Unavailable with kTooFewRacks or ResourceExhausted
  // with kNoSpace. It prefers a copyset with a disk in `writer_rack`, which then comes first. The
  // order is otherwise random. It compares fewer copysets if `chunks_per_second`, the recent rate
  // of placements, is high.
  absl::StatusOr<Placement> ChoosePlacement(std::span<const DiskIndex> avoided_disks,
                                            std::optional<RackIndex> writer_rack = {},
                                            double chunks_per_second = 0) {
    return ChooseAcceptedPlacement(
        avoided_disks, writer_rack, [](const DiskList&) { return true; }, chunks_per_second);
  }

  // The same, but it prefers a copyset for which `is_accepted` holds to every other.
  absl::StatusOr<Placement> ChooseAcceptedPlacement(std::span<const DiskIndex> avoided_disks,
                                                    std::optional<RackIndex> writer_rack,
                                                    CopysetPredicate is_accepted,
                                                    double chunks_per_second = 0);

  // The rounds of all placements so far.
  uint64_t GetRoundCount() const { return round_count_; }

  // Shuffles `placement`, except that a disk in `writer_rack` comes first.
  void OrderChain(Placement& placement, std::optional<RackIndex> writer_rack);

  // Grows with the used space and the open chunks of `disks`.
  double GetCost(const DiskList& disks) const;

  // Returns the writable disks, outside the racks of `kept_disks`, that may receive another replica
  // of a chunk. The result is empty only if no such disk exists. They are outside the zones of
  // `kept_disks` if another zone is writable.
  DiskList FindSubstitutes(const DiskList& kept_disks) const {
    return FindSubstitutes(kept_disks, options_.substitute_count, /*ignores_zones=*/false);
  }

  // The same, followed by further disks.
  DiskList FindSubstituteCandidates(const DiskList& kept_disks, bool ignores_zones = false) const {
    return FindSubstitutes(kept_disks, options_.substitute_candidate_count, ignores_zones);
  }

  // Returns how many of the substitutes may share `byte_count` bytes of one copyset of `source`.
  // Each one used is a new copyset, so the parts of a divided copyset are not divided again.
  size_t GetSubstituteLimit(DiskIndex source, uint64_t byte_count) const;

 private:
  uint64_t GetNarrowScatterWidth() const;
  DiskList FindSubstitutes(const DiskList& kept_disks, size_t max_count, bool ignores_zones) const;
  // Returns the best of `choice_count` usable copysets, or no disks if it finds none.
  DiskList ChooseCopyset(std::span<const DiskIndex> anchors,
                         std::span<const DiskIndex> avoided_disks, CopysetPredicate is_accepted);
  // Returns the least loaded of several sets of writable disks that ignore the copysets, and
  // prefers one for which `is_accepted` holds. Returns no disks if it needs `avoided_disks`.
  DiskList ChooseArbitraryDisks(std::span<const DiskIndex> avoided_disks,
                                CopysetPredicate is_accepted);
  std::optional<DiskList> SampleCopyset(std::span<const DiskIndex> anchors);

  // Returns the member that `key` selects as a further copy beside `spread`, with a probability
  // proportional to its capacity.
  std::optional<DiskIndex> FindPeer(uint64_t key, const CopySpread& spread,
                                    bool requires_new_zone) const;

  // Appends writable disks from further racks, ignoring copysets, until there are `count`.
  void AddDisksFromOtherRacks(uint64_t key, std::span<const DiskIndex> avoided_disks, size_t count,
                              absl::FunctionRef<bool(FailureDomain)> is_allowed,
                              DiskList& disks) const;
  // Appends such disks to an incomplete placement, from further zones first.
  void CompletePlacement(std::span<const DiskIndex> avoided_disks, DiskList& disks);

  bool PassesCapacityFilter(DiskIndex disk, uint64_t random_bits) const;
  // Returns true if one of `disks` is in `rack` and within `max_local_excess`.
  bool HasLocalSpace(const DiskList& disks, RackIndex rack) const;
  double GetLoad(const DiskList& disks) const;
  absl::Status CheckWritableRacks() const;
  absl::Status MakeZoneError() const;

  const DiskCatalog& catalog_;
  const Options options_;
  std::mt19937_64 random_;
  bool is_wide_ = false;
  uint64_t round_count_ = 0;
};

}  // namespace rackfs
