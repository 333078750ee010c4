#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/clock.h"
#include "master/control/placement/placement_policy.h"
#include "master/control/repair/bandwidth_budget.h"
#include "master/control/repair/destination_advisor.h"
#include "master/control/repair/repair_queue.h"
#include "proto/parity.pb.h"

namespace rackfs {

struct RepairTask {
  RepairRequest request;
  // The subset of `request.sources` that the task reads.
  DiskList sources;
  // If set, the task decodes its chunk. Its bytes and its rate are those of all members together.
  std::shared_ptr<const proto::StripeLayout> stripe;
  // Absent for RepairPriority::kTrim.
  std::optional<DiskIndex> destination;
  std::vector<ChunkId> chunk_ids;
  uint64_t byte_count = 0;
  // Reserved as a planned rate on each of `resources`. The caller releases it.
  uint64_t bytes_per_second = 0;
  ResourceList resources;
  // The fraction of each capacity that the priority of the task may use.
  double rate_fraction = 1;
  // Part of a plan of concurrent copies. Its rate may be raised while it runs.
  bool is_concurrent = false;
  // Started by an earlier leader, possibly as part of such a plan, which the log does not record.
  bool may_be_concurrent = false;
  // Set when the task has run until its timeout, or until its destination stalled.
  bool has_expired = false;

  Duration GetNominalDuration() const {
    return FromSeconds(static_cast<double>(byte_count) / static_cast<double>(bytes_per_second));
  }
};

// Turns waiting chunks into tasks that fit the bandwidth budget. It serves the most urgent priority
// of each source and, within that, the sources with the longest backlog, so that all bottlenecks
// finish together. Performs no I/O. journal/repair-scheduling.md has the measurements.
//
// A scheduling pass calls StartPass(), and then CreateTask() for each returned rack until it
// returns nullopt. The queue, budget and catalog may change between any two calls.
//
// Lifetime: the arguments of the constructor must outlive the scheduler.
class RepairScheduler {
 public:
  // For each priority, the fraction of the budget that it may use.
  using RateFractions = std::array<double, kRepairPriorityCount>;

  RepairScheduler(const DiskCatalog& catalog, const PlacementPolicy& placement, RepairQueue& queue,
                  BandwidthBudget& budget, DestinationAdvisor* advisor = nullptr)
      : catalog_(catalog),
        placement_(placement),
        queue_(queue),
        budget_(budget),
        advisor_(advisor) {}

  // A copy occupies two disks, so this many tasks can keep every disk busy. The minimum serves a
  // smaller cluster, whose disks each take part in several tasks.
  size_t GetMaxTaskCount() const { return std::max<size_t>(8192, catalog_.GetDiskCount() / 2); }

  // The least time between two passes, whose cost grows with the number of racks that have work.
  static Duration GetPassInterval(size_t rack_count) {
    return static_cast<int64_t>(rack_count) * 100us;
  }

  // Estimates RepairTask::rate_fraction, which is not logged, for the task of an earlier leader.
  static double EstimateRateFraction(const RepairTask& task, const RateFractions& rate_fractions);

  // Returns the racks that have waiting sources, the most urgent first.
  std::vector<RackIndex> StartPass(TimePoint now, const RateFractions& rate_fractions);

  // True if the waiting chunks may be a short repair, for which CreateConcurrentTasks() has a plan.
  bool MayPlanCopies() const;

  bool HasLastReplica() const { return queue_.GetByteCount(RepairPriority::kLastReplica) > 0; }

  // Call at the start of a pass, unless a repair is running. Like CreateTask(), but for the copies
  // of PlanConcurrentCopies().
  std::vector<RepairTask> CreateConcurrentTasks();

  // Removes the chunks of one task with a source in `rack` from the queue and reserves its rate.
  std::optional<RepairTask> CreateTask(RackIndex rack);

  // The time that the waiting chunks needed at the start of the latest pass.
  Duration GetRemainingTime() const { return FromSeconds(remaining_seconds_); }

 private:
  struct Candidate {
    RepairGroup* group = nullptr;
    DiskIndex source = 0;
    std::optional<DiskIndex> destination;
    uint64_t bytes_per_second = 0;
    double score = 0;
    // The rate of the group's fastest pair of a source and a destination if both were idle.
    double max_capacity = 0;
  };

  // Returns the sources of `rack`. Many are ordered by urgency, with the most urgent last.
  std::vector<DiskIndex> ListSources(RackIndex rack) const;
  std::optional<RepairTask> CreateTaskFromSources(std::span<const DiskIndex> sources);

  // These replace `best` if they find a better task.
  void ConsiderSource(DiskIndex source, std::vector<RepairGroup*>& blocked_groups, Candidate& best);
  void ConsiderCopies(RepairGroup& group, DiskIndex source, Candidate& best) const;
  // Returns false if too little bandwidth is free for `candidate`.
  bool ConsiderTask(Candidate candidate, Candidate& best) const;

  // Returns false if `group` lacks a reachable source or a destination.
  bool RefreshDestinations(RepairGroup& group) const;
  // Returns the candidate destinations of `group` that one of its chunks avoids.
  DiskList FindConflicts(const RepairGroup& group, ChunkId chunk_id) const;
  // Returns false if the chunk avoids `destination`, and otherwise reports the copy to the advisor.
  bool TryRecordCopy(const RepairGroup& group, ChunkId chunk_id,
                     std::optional<DiskIndex> destination);
  // Requires `request.avoided_destination`.
  void AvoidFailedDestination(const RepairRequest& request, DiskList& candidates) const;

  // Returns the disks whose reserve `group` may use: for a repair in place, which frees as much
  // space as it takes, and for a last replica.
  DiskList FindFullDestinations(const RepairGroup& group) const;

  // Returns how many destinations `group` may use besides those that it has used.
  size_t CountUnusedDestinations(const RepairGroup& group, DiskIndex source) const;
  double FindMaxCapacity(const RepairGroup& group) const;

  // Returns zero if too little bandwidth is free.
  uint64_t ChooseRate(const Candidate& candidate, const ResourceList& resources) const;
  // Returns the free rate of those `resources` that are in the tier of the busiest outgoing
  // resource of `source`, or zero if there are none.
  double GetBottleneckRate(DiskIndex source, const ResourceList& resources, double fraction) const;
  // RepairQueue::GetBacklogSeconds(), plus the disk's share of the writes of all waiting copies.
  std::array<double, 3> EstimateBusySeconds(DiskIndex source) const;
  double GetMinRateFraction() const;
  double GetBacklogScore(DiskIndex source) const;
  double GetRateFraction(RepairPriority priority) const;
  // Returns a task without chunks.
  RepairTask ReserveTask(const Candidate& candidate);
  // The task has the first chunk of the group, for which TryRecordCopy() must have succeeded.
  RepairTask BuildTask(const Candidate& candidate);

  const DiskCatalog& catalog_;
  const PlacementPolicy& placement_;
  RepairQueue& queue_;
  BandwidthBudget& budget_;
  // May be null.
  DestinationAdvisor* const advisor_;

  // For each source, the id of the group at which its next search starts.
  std::vector<uint64_t> group_cursors_;

  // The nominal end of the latest concurrent tasks.
  TimePoint plan_end_time_;

  // Valid during one pass.
  TimePoint now_;
  RateFractions rate_fractions_ = {};
  double remaining_seconds_ = 0;
  // The sources of `searched_rack_` that may still yield a task, as from ListSources().
  RackIndex searched_rack_ = 0;
  std::vector<DiskIndex> remaining_sources_;
};

}  // namespace rackfs
