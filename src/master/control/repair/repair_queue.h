#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/clock.h"
#include "master/control/repair/bandwidth_budget.h"
#include "master/control/repair/chunk_assessment.h"

namespace rackfs {

// The waiting chunks that have one request.
struct RepairGroup {
  const RepairRequest* request = nullptr;
  uint64_t id = 0;
  // The bytes with which each chunk is charged.
  absl::btree_map<ChunkId, uint32_t> chunks;
  uint64_t byte_count = 0;
  // Also counts the chunks that have left the group.
  uint64_t total_byte_count = 0;
  // While set, the group is not offered to its sources.
  std::optional<TimePoint> postponed_until;

  // The destinations of its tasks so far. Each is a new copyset, so their number is limited.
  DiskList used_destinations;

  // In order of preference. Cached by the scheduler for one version of the disk catalog.
  DiskList candidate_destinations;
  uint64_t catalog_version = 0;

  // The candidates that the first chunk avoids. Cached by the scheduler while it is that chunk.
  DiskList conflicting_destinations;
  std::optional<ChunkId> conflict_chunk_id;
};

// The chunks that wait for a task, grouped by request and indexed by source. It also maintains the
// backlog of each outgoing resource. Performs no I/O.
//
// Lifetime: `catalog` and `budget` must outlive the queue.
class RepairQueue {
 public:
  using GroupKey = std::pair<RepairPriority, uint64_t>;

  struct Source {
    absl::btree_map<GroupKey, RepairGroup*> groups;
    // Fixed while `groups` is not empty.
    ResourceList resources;
    RackIndex rack = 0;
  };

  RepairQueue(const DiskCatalog& catalog, const BandwidthBudget& budget)
      : catalog_(catalog), budget_(budget) {}

  // Replaces an earlier request of the chunk.
  void PutChunk(ChunkId chunk_id, uint32_t length, const RepairRequest& request);

  // Ignores a chunk that is not queued. Destroys its group if that becomes empty.
  void RemoveChunk(ChunkId chunk_id);

  void PostponeGroup(RepairGroup& group, TimePoint time);

  // Resumes a bounded number of the groups that were postponed until `now` or earlier.
  void ResumeGroups(TimePoint now);

  const absl::btree_map<RackIndex, absl::btree_set<DiskIndex>>& GetSourcesByRack() const {
    return sources_by_rack_;
  }
  const Source& GetSource(DiskIndex disk) const { return sources_[disk]; }

  // True if `disk` is a source of an offered chunk that lacks a rack.
  bool IsRepairSource(DiskIndex disk) const {
    return disk < sources_.size() && !sources_[disk].groups.empty() &&
           sources_[disk].groups.begin()->first.first <= RepairPriority::kRepair;
  }

  // The time that each outgoing resource of a source needs for its share of the waiting chunks.
  std::array<double, 3> GetBacklogSeconds(DiskIndex disk) const;

  // The first of those, for a disk that need not be a source.
  double GetDiskBacklogSeconds(DiskIndex disk) const {
    return disk < sources_.size() && !sources_[disk].groups.empty() ? GetBacklogSeconds(disk)[0]
                                                                    : 0;
  }

  // These include postponed groups.
  size_t GetChunkCount() const { return groups_by_chunk_.size(); }
  uint64_t GetByteCount(RepairPriority priority) const {
    return byte_counts_[static_cast<size_t>(priority)];
  }

  // Excludes postponed groups.
  uint64_t GetOfferedByteCount() const { return offered_byte_count_; }

 private:
  void OfferGroup(RepairGroup& group);
  void WithdrawGroup(RepairGroup& group);
  void ChangeGroupBytes(RepairGroup& group, int64_t byte_delta);
  void ChangeBacklog(const RepairGroup& group, int64_t byte_delta);

  const DiskCatalog& catalog_;
  const BandwidthBudget& budget_;
  std::map<RepairRequest, RepairGroup> groups_;
  // Ordered containers grow without the pause of a rehash.
  absl::btree_map<ChunkId, RepairGroup*> groups_by_chunk_;
  absl::btree_map<std::pair<TimePoint, uint64_t>, RepairGroup*> postponed_groups_;
  std::vector<Source> sources_;
  absl::btree_map<RackIndex, absl::btree_set<DiskIndex>> sources_by_rack_;
  // Indexed by Resource::id, in units of 1 / kShareDenominator bytes.
  std::vector<int64_t> backlogs_;
  std::array<uint64_t, kRepairPriorityCount> byte_counts_ = {};
  uint64_t offered_byte_count_ = 0;
  uint64_t next_group_id_ = 0;
};

}  // namespace rackfs
