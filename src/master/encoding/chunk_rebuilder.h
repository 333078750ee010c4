#pragma once

#include <optional>
#include <vector>

#include <absl/container/btree_map.h>

#include "common/exponential_backoff.h"
#include "master/control/leader_term.h"
#include "master/encoding/stripe_budget.h"

namespace rackfs {

// Gives each abandoned member of a committed stripe one good replica, through a repair task that
// decodes it; see RedundancyTracker::IsChunkAbandoned(). Ordinary repair then adds any other
// copies. The stripes with the lowest margin go first; see StripeOutages. A member that is only in
// retired stripes is rebuilt from those, and is never urgent. A member that cannot be copied from
// its slow disks is decoded too.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: `term` must outlive it, and it must
// outlive its call.
class ChunkRebuilder {
 public:
  explicit ChunkRebuilder(LeaderTerm& term);

  // Returns after the end of the term.
  Task<> RebuildContinuously();

 private:
  struct Attempts {
    uint32_t count = 0;
    ExponentialBackoff delays;
    // kNoDeadline while one is running.
    TimePoint next_time = TimePoint::min();
    // The absent members of the stripe at the start of the latest one.
    size_t absent_count = 0;
    // Of the latest ones, which have failed if the member is still absent.
    DiskList destinations;
  };

  struct Candidate {
    // That of the stripe after its running rebuilds and its earlier candidates.
    int margin = 0;
    ChunkId chunk_id = 0;
    // Has the priority of a last replica, and does not wait for the dead timeout.
    bool is_urgent = false;
    // A cold member may become one too many in its rack, until a move spreads the stripe.
    bool may_crowd_rack = false;
  };

  double GetRebuildFraction() const;
  Attempts GetAttempts(ChunkId chunk_id) const;
  size_t CountAbsentMembers(ChunkId chunk_id) const;
  // False during an attempt and its backoff. The return of another member ends a backoff.
  bool IsAttemptDue(ChunkId chunk_id) const;
  // True if no replica of the absent member can be expected soon.
  bool NeedsRebuild(const Candidate& candidate) const;
  // Returns a bounded number of the most urgent members, ordered by margin.
  Task<std::vector<Candidate>> ListCandidates();
  void AppendCandidates(const Stripe& stripe, int margin, std::vector<Candidate>& candidates) const;
  // For the retired or blocked members, which StripeOutages does not list. The references must
  // outlive the call.
  Task<> AppendOtherCandidates(const absl::btree_set<ChunkId>& chunk_ids,
                               std::vector<Candidate>& candidates);
  // These three return false if no task has started. `candidates` must outlive the call.
  Task<bool> StartTasks(std::vector<Candidate> candidates);
  // Starts those whose rates are free. If that is none, it keeps only the blocked `candidates`.
  Task<bool> StartUnblockedTasks(std::vector<Candidate>& candidates);
  Task<bool> WaitForRate(Candidate candidate);
  // The caller has reserved `bytes_per_second`.
  void StartTask(const Candidate& candidate, RepairTask task, uint64_t bytes_per_second);
  Task<> RunTask(Candidate candidate, RepairTask task);
  // Returns nullopt if too few members are readable, or no disk is writable.
  std::optional<RepairTask> PlanTask(const Candidate& candidate) const;
  // The first attempt reads one good replica of a member. Later ones may read all its replicas,
  // but those on disks that fail requests only with `includes_failing_disks`.
  DiskList SelectSources(ChunkId chunk_id, uint32_t attempt_count,
                         bool includes_failing_disks) const;
  // Keeps the sources of only as many members as decoding needs, by their free rates.
  void RemoveSpareSources(proto::StripeLayout& layout, ChunkId chunk_id) const;
  // Returns those of `holders` that have space, and a sample of the other possible destinations.
  DiskList ListDestinations(const Candidate& candidate, const DiskList& holders) const;
  std::optional<DiskIndex> ChooseDestination(const Candidate& candidate, const DiskList& holders,
                                             const Attempts& attempts, size_t input_count) const;
  // Returns those that are much slower than the fastest, and on which the rebuild would outlast the
  // waiting ones. `destinations` must not be empty.
  DiskList ListSlowDestinations(ChunkId chunk_id, const DiskList& destinations,
                                size_t input_count) const;
  uint64_t GetAvailableRate(const ResourceList& resources) const;

  LeaderTerm& term_;
  LeaderContext& context_;
  const StripeOutages& outages_;
  size_t running_count_ = 0;
  // The sums of the input bytes and of the rates of the running tasks.
  uint64_t running_bytes_ = 0;
  uint64_t running_rate_ = 0;
  ConditionVariable task_end_;
  TaskGroup tasks_;
  absl::btree_map<ChunkId, Attempts> attempts_;
};

}  // namespace rackfs
