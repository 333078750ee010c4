#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/exponential_backoff.h"
#include "master/control/leader_context.h"
#include "master/control/repair/repair_queue.h"
#include "master/control/repair/repair_scheduler.h"
#include "proto/administration.pb.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// Keeps the redundancy counts and the repair queue up to date. It assesses a chunk when the chunk
// changes, and walks the inventory of a disk, in slices, when the state of that disk changes.
class RedundancyTracker {
 public:
  struct Callbacks {
    // Called for each chunk of RecordChunkChange(), outside the application of a command.
    std::function<void(ChunkId)> on_chunk_changed;
    std::function<void()> on_chunk_queued;
    // Three replicas of the chunk in three racks have been read, and are intact.
    std::function<void(ChunkId)> on_chunk_verified;
  };

  RedundancyTracker(LeaderContext& context, RepairQueue& queue, Callbacks callbacks);

  // Requires that the disk catalog covers every disk with replicas.
  void Start();

  // Does not access the cluster state.
  void RecordChunkChange(ChunkId chunk_id);

  // Schedules a walk of the disk if its state in the catalog has changed.
  void ExamineDisk(DiskIndex disk);

  // A chunk is not queued between these calls. EndTask() takes the outcome of the attempt, or
  // nullopt if the attempt says nothing about the chunk.
  void BeginTask(ChunkId chunk_id);
  void EndTask(ChunkId chunk_id, std::optional<proto::ReplicaOutcome> outcome,
               const RepairTask& task);

  // The bytes that a copy of the chunk is expected to read: its length, unless an attempt has found
  // a replica file of `file_bytes`, most of which is the padding of tiny appends.
  uint32_t GetCopyBytes(ChunkId chunk_id) const;
  void RecordFileBytes(ChunkId chunk_id, uint64_t file_bytes);

  // The move is forgotten when it is complete, has failed or no longer applies.
  void RequestMove(ChunkId chunk_id, ReplicaMove move);
  const absl::btree_map<ChunkId, ReplicaMove>& GetMoves() const { return moves_; }

  // Verifies three replicas, at the priority of a trim, once the chunk needs nothing else. The
  // request is forgotten if there are no such replicas.
  void RequestVerification(ChunkId chunk_id);

  // Returns the priority that the chunk would have in the queue, or nullopt if it needs no task.
  std::optional<RepairPriority> FindPriority(ChunkId chunk_id) const;

  // True if `chunk_id` has three good replicas in service and no others.
  bool IsChunkOrdinary(ChunkId chunk_id) const;

  // True while changes that may queue chunks are not assessed yet.
  bool HasUrgentWork() const;

  // Sets the redundancy counts. `under_replicated` and `max_missing_racks` include upper bounds for
  // the chunks that are still to be assessed, so they are never zero by ignorance.
  void FillCounts(proto::ClusterStatus::Chunks& counts) const;

 private:
  static constexpr size_t kSlotsPerPage = 1 << 16;

  // The disks of a chunk that determine whether another attempt can achieve more.
  struct ChunkDisks {
    void EraseDisk(DiskIndex disk);

    // With the log index of the server's registration, since a restart can bring new files.
    std::vector<std::pair<DiskIndex, LogIndex>> readable_disks;
    DiskList member_disks;

    bool operator==(const ChunkDisks&) const = default;
  };

  struct Backoff {
    ExponentialBackoff delays;
    RepairHistory history;
    TimePoint end_time;
    // As of the failure. A change ends the backoff.
    ChunkDisks disks;
  };

  // Visits the listed replicas of a disk, and then its pending deletions.
  struct Walk {
    DiskIndex disk = 0;
    ChunkSlot next_slot = 0;
    std::optional<ChunkId> next_deletion;
    bool is_deferred = false;
    // The value of MayLowerRedundancy() before the walk.
    bool may_lower_redundancy = false;
  };

  Task<> AssessContinuously();
  Task<> LoadSurplusChunks();
  void AssessChunks();
  void ScheduleWalk(DiskIndex disk);
  void StartNextWalk();
  size_t ContinueWalk(size_t max_count);
  size_t ContinueDeletionWalk(size_t max_count);
  void RefreshChunk(ChunkId chunk_id);
  // Requires that the chunk exists.
  ChunkAssessment ComputeAssessment(ChunkId chunk_id) const;
  bool IsSlowInPlace(const RepairRequest& request) const;
  void UpdateQueue(ChunkId chunk_id, uint32_t length, const std::optional<RepairRequest>& request);
  void SetRedundancy(ChunkSlot slot, Redundancy redundancy);
  // See RepairHistory::full_holders.
  DiskList FindFullHolders(ChunkId chunk_id) const;
  void RecordFailure(ChunkId chunk_id, proto::ReplicaOutcome outcome, const RepairTask& task);
  // Ends the backoff if the disks of the chunk, other than `ignored_disk`, have changed, and
  // forgets most of the history if they include a new source. Returns true in the second case.
  bool ReviseBackoff(ChunkId chunk_id, std::optional<DiskIndex> ignored_disk);
  void ForgetBackoff(ChunkId chunk_id);
  ChunkDisks ListChunkDisks(ChunkId chunk_id) const;
  uint64_t CountPossiblyDegradedChunks(DiskIndex disk) const;
  // True if the counts may still include replicas of `disk` that its next walk will discount.
  bool MayLowerRedundancy(DiskIndex disk) const;
  // `known_count` is the number of racks that the worst assessed chunk lacks.
  uint32_t ComputeMaxMissingRacks(size_t known_count) const;

  LeaderContext& context_;
  RepairQueue& queue_;
  const Callbacks callbacks_;
  ConditionVariable change_;

  // The view of each disk as of the start of its latest walk. A disk that returns to that state
  // before the next walk starts needs none, which saves most walks after a mass restart.
  std::vector<DiskView> assessed_disks_;
  // Of each disk's server, as of the latest ExamineDisk().
  std::vector<LogIndex> registration_indexes_;
  // Ordered by urgency (true sorts last) and index.
  absl::btree_set<std::pair<bool, DiskIndex>> waiting_walks_;
  // Disks that need a walk even though their state has not changed.
  absl::btree_set<DiskIndex> unassessed_disks_;
  // Disks whose chunks did not fit into the queue.
  absl::btree_set<DiskIndex> overflowed_disks_;
  std::optional<Walk> walk_;
  std::deque<ChunkId> changed_chunk_ids_;

  // One byte per slot, in pages that are allocated when they first hold a value other than kFull.
  std::vector<std::unique_ptr<std::array<Redundancy, kSlotsPerPage>>> redundancy_pages_;
  std::array<uint64_t, kRedundancyCount> redundancy_counts_ = {};
  // The lost chunks that no file uses, which count as kFull.
  absl::btree_set<ChunkId> unreferenced_lost_chunk_ids_;

  absl::btree_multiset<ChunkId> busy_chunk_ids_;
  absl::btree_map<ChunkId, Backoff> backoffs_;
  absl::btree_set<std::pair<TimePoint, ChunkId>> backoff_timers_;
  absl::btree_map<ChunkId, ReplicaMove> moves_;
  absl::btree_set<ChunkId> verification_requests_;
};

}  // namespace rackfs
