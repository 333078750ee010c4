#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "master/control/placement/disk_catalog.h"
#include "metadata/cluster/chunk_table.h"

// Decides, from the replicas of one chunk, how safe it is and what to do next. Performs no I/O.

namespace rackfs {

// Ordered from most to least urgent. kLostChunk repeats an attempt for which all sources together
// did not suffice, or reads a failing disk although the chunk can be decoded.
enum class RepairPriority : uint8_t {
  kLastReplica,
  kRepair,
  kTrim,
  kDrain,
  kRebalance,
  kLostChunk
};
inline constexpr size_t kRepairPriorityCount = 6;

// The next step for a chunk: a copy or, for kTrim, the verification of the sources followed by the
// removal of `trimmed_disks`. Chunks with equal requests can share a task.
struct RepairRequest {
  RepairPriority priority = RepairPriority::kRepair;
  // Sorted and not empty. Any one suffices, unless `needs_all_sources` is set.
  DiskList sources;
  bool needs_all_sources = false;
  // Some block was intact nowhere, so the destination is to store all others.
  bool allows_partial_copy = false;
  // The same, but only for a destination that has a damaged replica, which may lack more blocks.
  bool allows_partial_update = false;
  // This disk is read only if no other can be. If all are read, the one after it is tried first.
  std::optional<DiskIndex> failed_source;
  // As in RepairReplicasRequest.
  bool expects_slow_sources = false;
  // The timeout of the task is doubled this many times. A trim quarters its rate instead.
  uint32_t expiry_count = 0;
  // Sorted. The destination must be outside their racks.
  DiskList kept_disks;
  // Used if it is writable.
  std::optional<DiskIndex> preferred_destination;
  // The copy waits if it is not, because another disk could weaken the chunk's cold stripe.
  bool requires_preferred_destination = false;
  // Used only if there is no other, and its rack only if there is no other rack.
  std::optional<DiskIndex> avoided_destination;
  // With `avoided_destination`, it selects the order of the other destinations.
  uint32_t failure_count = 0;
  // A disk with a bad replica. If no destination is writable, this one is used although it is full.
  std::optional<DiskIndex> in_place_destination;
  // That replica is damaged, not missing.
  bool has_in_place_file = false;
  DiskList trimmed_disks;
  // The sources read several times the bytes that the destination writes.
  bool is_mostly_padding = false;
  // The rate counts the padding, which crosses no link. This percentage of it does.
  uint32_t link_percent = 100;

  bool ReplacesFile(std::optional<DiskIndex> destination) const {
    return has_in_place_file && destination == in_place_destination;
  }

  std::strong_ordering operator<=>(const RepairRequest&) const = default;
  bool operator==(const RepairRequest&) const = default;
};

// The failed attempts since the chunk last made progress.
struct RepairHistory {
  // Returns the part that outlasts a change of the chunk's disks, because the attempts themselves
  // make a slow disk suspect for a while.
  RepairHistory GetPersistentFields() const {
    return {.expiry_count = expiry_count,
            .expects_slow_sources = expects_slow_sources,
            .file_bytes = file_bytes};
  }

  uint32_t failure_count = 0;
  std::optional<DiskIndex> failed_destination;
  // The sources of the latest attempt could not supply some block.
  bool has_unreadable_block = false;
  // In addition, the feature level can record a replica with gaps.
  bool allows_partial_copy = false;
  // The source that the latest attempt tried first, if that attempt failed for a transient cause.
  std::optional<DiskIndex> failed_source;
  // The attempts that have reached their timeout.
  uint32_t expiry_count = 0;
  // An attempt other than the first has failed for a transient cause.
  bool expects_slow_sources = false;
  // An attempt that read all sources has found an unreadable block.
  bool has_failed_merge = false;
  // The latest partial copy has found no block to store.
  bool has_failed_partial_copy = false;
  // The full disks with a damaged replica, if another rack has space. Such a replica is not
  // updated, so it may lack any blocks, and does not count as a partial copy.
  DiskList full_holders;
  // The largest replica file that an attempt has refused to read.
  uint32_t file_bytes = 0;
};

// A replica that the rebalancer wants on another disk.
struct ReplicaMove {
  DiskIndex source = 0;
  DiskIndex destination = 0;
};

enum class Redundancy : uint8_t {
  kFull,
  kSurplus,
  kTwoRacks,
  kOneRack,
  kNoLiveRack,
  kReconciling,
  kLost
};
inline constexpr size_t kRedundancyCount = 7;

// The replicas that a chunk has, and the policy that says how many it needs.
struct ChunkCopies {
  ReplicaList replicas;
  RedundancyPolicy policy = kStandardRedundancy;
  // If set, returns the one of several `choices` that a trim keeps. Each is in as many racks and
  // zones, and the first is the default.
  std::function<DiskList(std::span<const DiskList> choices)> choose_kept_disks;
};

// The chunk must exist. A trim prefers to keep the replicas that are listed first.
ChunkCopies GetChunkCopies(const ChunkTable& chunks, ChunkId chunk_id, int cold_margin = 0);

struct ChunkAssessment {
  // Counts the racks with a good replica on a healthy disk. kLost also requires that no replica on
  // a suspect disk and no merge of damaged replicas can restore the chunk. kReconciling is like
  // kNoLiveRack, but a reconciling disk lists a good replica. With a safe margin, a chunk with one
  // rack is kTwoRacks, or kFull if it only waits for the copies of RestoreCopies.
  Redundancy redundancy = Redundancy::kFull;
  std::optional<RepairRequest> request;
};

// `disks` is indexed by DiskIndex. Returns true for exactly the required copies, all good and on
// disks in service in distinct racks.
bool IsFullyReplicated(const ChunkCopies& copies, std::span<const DiskView> disks);

// `unlisted_disks` may hold further replicas, which are sources and never count.
ChunkAssessment AssessChunk(const ChunkCopies& copies, std::span<const DiskView> disks,
                            const RepairHistory& history = {},
                            std::optional<ReplicaMove> move = std::nullopt,
                            const DiskList& unlisted_disks = {});

// Returns a trim that removes nothing, and so only verifies the required replicas, or nullopt if
// the chunk lacks some.
std::optional<RepairRequest> PlanVerification(const ChunkCopies& copies,
                                              std::span<const DiskView> disks,
                                              const RepairHistory& history = {});

}  // namespace rackfs
