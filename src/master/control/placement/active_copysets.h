#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>

#include "common/decaying_sum.h"
#include "master/control/placement/growth_detector.h"
#include "master/control/placement/placement_policy.h"
#include "master/control/placement/rack_shares.h"

namespace rackfs {

// Confines new chunks to a few sets of three servers at a time. Once sealed chunks have parity, a
// simultaneous failure loses data only if it destroys a set that holds a chunk without parity, so
// the risk follows the number of sets that were written recently. Performs no I/O.
//
// The base sets are used in turn, which gives the stripe planner members on distinct servers.
// Further sets are used only while every earlier one is at its write rate. The sets are spread
// evenly over the racks, and all are replaced when clearly more disks have become writable.
//
// Lifetime: the arguments of the constructor must outlive it.
class ActiveCopysets {
 public:
  using Placement = PlacementPolicy::Placement;

  ActiveCopysets(const DiskCatalog& catalog, PlacementPolicy& policy)
      : catalog_(catalog), policy_(policy) {}

  // Adapts this and the scatter width of the policy to the number of chunks that wait for parity.
  // It is nullopt if that is unknown or no chunk is being encoded, as it is initially.
  void SetUnprotectedChunkCount(std::optional<uint64_t> chunk_count);

  // Shortens the use of each set while the disks hold little data, so that no set holds a large
  // part of a disk's replicas. Until the first call, the disks are presumed to hold much.
  void AdaptToStoredBytes();

  // The bytes that a new set puts on each of its disks. Zero while the policy alone places chunks.
  uint64_t GetBytesPerDisk() const { return base_count_ == 0 ? 0 : bytes_per_disk_; }

  // The largest part of the new replicas that the base sets give to one of `disk_count` disks.
  static double GetMaxDiskShare(size_t disk_count);

  // Like PlacementPolicy::ChoosePlacement(), for a chunk of up to `chunk_bytes`.
  absl::StatusOr<Placement> ChoosePlacement(TimePoint now, uint64_t chunk_bytes,
                                            std::span<const DiskIndex> avoided_disks,
                                            std::optional<RackIndex> writer_rack = {});

 private:
  // More bytes lower the risk, but leave the repair of a disk with fewer sources.
  static constexpr uint64_t kMaxBytesPerDisk = 16 * kGiB;

  struct Entry {
    // One disk of each server.
    std::optional<Placement> disks;
    // Not positive if the entry is to be replaced.
    int64_t remaining_bytes = 0;
    TimePoint next_use_time;
  };

  // Returns the index of the first entry from `first_index` on that is below its write rate, or the
  // number of entries if there is none.
  size_t FindAvailableEntry(size_t first_index, TimePoint now);
  void AppendEntry();
  // Returns nullopt if the entry is at its write rate, or cannot serve this writer.
  std::optional<Placement> TryEntry(size_t index, TimePoint now, uint64_t chunk_bytes,
                                    std::span<const DiskIndex> avoided_disks);
  absl::StatusOr<Placement> ChooseNewSet(size_t index, TimePoint now,
                                         std::span<const DiskIndex> avoided_disks);
  // Returns the least loaded disk of each server, or nullopt if the servers are no longer suitable.
  std::optional<Placement> ChooseDisks(const Placement& set_disks) const;
  DiskList ListWritableDisksOfServer(DiskIndex disk) const;

  const DiskCatalog& catalog_;
  PlacementPolicy& policy_;
  // Zero while the policy alone places chunks.
  size_t base_count_ = 0;
  size_t next_base_index_ = 0;
  std::vector<Entry> entries_;
  // Each index of `entries_` is in one of these two. An entry of the first may have become busy,
  // and one of the second is busy at least until its time.
  absl::btree_set<size_t> candidate_indexes_;
  absl::btree_set<std::pair<TimePoint, size_t>> busy_indexes_;
  DecayingSum chunk_rate_;
  uint64_t bytes_per_disk_ = kMaxBytesPerDisk;
  GrowthDetector growth_detector_;
  RackShares rack_shares_;
};

}  // namespace rackfs
