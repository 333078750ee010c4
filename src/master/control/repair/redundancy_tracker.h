#pragma once

#include <deque>
#include <functional>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "master/control/leader_context.h"
#include "master/control/repair/destination_advisor.h"
#include "master/control/repair/disk_scanner.h"
#include "master/control/repair/redundancy_counters.h"
#include "master/control/repair/repair_backoffs.h"
#include "master/control/repair/repair_queue.h"
#include "master/control/repair/repair_scheduler.h"
#include "master/control/repair/stripe_outages.h"
#include "proto/administration.pb.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// Keeps the redundancy counts and the repair queue up to date. It assesses a chunk when the chunk
// changes, when its backoff ends, and when the state of one of its disks changes.
class RedundancyTracker {
 public:
  struct Callbacks {
    // Called for each chunk of RecordChunkChange(), outside the application of a command.
    std::function<void(ChunkId)> on_chunk_changed;
    std::function<void()> on_chunk_queued;
    // The required replicas of the chunk have been read, and are intact.
    std::function<void(ChunkId)> on_chunk_verified;
  };

  RedundancyTracker(LeaderContext& context, RepairQueue& queue, SingleCopyAdvisor& advisor,
                    Callbacks callbacks);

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

  // Call before the proposal of a trim. Returns false if the chunk's stripes have changed since it
  // was planned, and other replicas than `kept_disks` should stay.
  bool ReserveTrim(ChunkId chunk_id, const DiskList& kept_disks);

  // The bytes that a copy of the chunk is expected to read: its length, unless an attempt has found
  // a replica file of `file_bytes`, most of which is the padding of tiny appends.
  uint32_t GetCopyBytes(ChunkId chunk_id) const;
  void RecordFileBytes(ChunkId chunk_id, uint64_t file_bytes);

  // The move is forgotten when it is complete, has failed or no longer applies.
  void RequestMove(ChunkId chunk_id, ReplicaMove move);
  const absl::btree_map<ChunkId, ReplicaMove>& GetMoves() const { return moves_; }

  // Verifies the required replicas, at the priority of a trim, once the chunk needs nothing else.
  // The request is forgotten if there are no such replicas.
  void RequestVerification(ChunkId chunk_id);

  // Returns the priority that the chunk would have in the queue, or nullopt if it needs no task.
  std::optional<RepairPriority> FindPriority(ChunkId chunk_id) const;

  // True if `chunk_id` has the required good replicas in service and no others.
  bool IsChunkOrdinary(ChunkId chunk_id) const;
  // The same, but ignores the replicas on dead disks.
  bool IsChunkMovable(ChunkId chunk_id) const;

  // The chunks whose latest assessment is kLost, including those that no file uses.
  const absl::btree_set<ChunkId>& GetLostChunkIds() const { return lost_chunk_ids_; }

  // True if repair neither expects a good replica of the chunk to return nor can copy one: it is
  // lost, or its good replicas are on draining or evacuated disks that do not work. If `is_urgent`,
  // it does not wait for overdue disks either. The chunk must exist.
  bool IsChunkAbandoned(ChunkId chunk_id, bool is_urgent = false) const;

  const StripeOutages& GetStripeOutages() const { return stripe_outages_; }
  StripeOutages& GetStripeOutages() { return stripe_outages_; }

  // The absent members of retired stripes that are in no committed one.
  const absl::btree_set<ChunkId>& GetAbsentRetiredMembers() const {
    return absent_retired_members_;
  }
  // Returns the highest margin of the chunk's retired stripes, or -1 if none can decode it.
  int ComputeRetiredMargin(ChunkId chunk_id) const;

  // The members of committed or retired stripes whose copy has failed from their slow disks.
  const absl::btree_set<ChunkId>& GetBlockedMembers() const { return blocked_members_; }
  // True if the chunk is one of them, and still has no good replica on another healthy disk.
  bool IsMemberBlocked(ChunkId chunk_id) const;

  // True while changes that may queue chunks are not assessed yet.
  bool HasUrgentWork() const;

  // Sets the redundancy counts. `under_replicated` and `max_missing_racks` include upper bounds for
  // the chunks that are still to be assessed, so they are never zero by ignorance.
  void FillCounts(proto::ClusterStatus::Chunks& counts) const;

 private:
  Task<> AssessContinuously();
  // Schedules the chunks whose replica count differs from their copy count.
  Task<> LoadIrregularChunks();
  void AssessChunks();
  void RefreshChunk(ChunkId chunk_id);
  // Updates the lost chunks and stripe outages, and returns the value under which the chunk counts.
  Redundancy RecordRedundancy(ChunkId chunk_id, const ChunkRecord& record, Redundancy redundancy);
  // Returns a lower bound of the lost chunks that no file uses and a retired stripe can rebuild.
  uint64_t CountPendingRetiredRebuilds() const;
  bool HasOnlySlowSources(ChunkId chunk_id) const;
  bool HasPendingWork(ChunkId chunk_id) const;
  // Requires that the chunk exists.
  ChunkAssessment ComputeAssessment(ChunkId chunk_id) const;
  // Returns zero without a cold stripe. As for three copies, a suspect disk makes nothing urgent.
  int ComputeColdMargin(ChunkId chunk_id) const;
  // Chooses the destination of a copy of a chunk with the copy count one. Clears a request that is
  // no repair and has none that keeps the spread.
  void PlaceSingleCopy(ChunkId chunk_id, std::optional<RepairRequest>& request);
  // True if the rebuilder can decode the chunk, and a copy would have to read a failing disk.
  bool IsRebuildPreferred(ChunkId chunk_id) const;
  bool IsSlowInPlace(const RepairRequest& request) const;
  void UpdateQueue(ChunkId chunk_id, uint32_t length, const std::optional<RepairRequest>& request);

  LeaderContext& context_;
  RepairQueue& queue_;
  SingleCopyAdvisor& advisor_;
  const Callbacks callbacks_;
  ConditionVariable change_;

  DiskScanner scanner_;
  RepairBackoffs backoffs_;
  RedundancyCounters counters_;
  StripeOutages stripe_outages_;

  // Disks whose chunks did not fit into the queue.
  absl::btree_set<DiskIndex> overflowed_disks_;
  // Disks with single copies that are to move, whose destinations are chosen again at this time.
  absl::btree_set<DiskIndex> vacated_disks_;
  TimePoint placement_time_ = TimePoint::min();
  std::deque<ChunkId> changed_chunk_ids_;

  absl::btree_set<ChunkId> lost_chunk_ids_;
  // The lost chunks that no file uses, which count as kFull.
  absl::btree_set<ChunkId> unreferenced_lost_chunk_ids_;
  absl::btree_set<ChunkId> absent_retired_members_;
  absl::btree_set<ChunkId> blocked_members_;
  // The absent members of which a rebuild has found a block that their stripe cannot supply.
  absl::btree_set<ChunkId> undecodable_chunk_ids_;
  // As of the latest ExamineDisk().
  absl::btree_set<DiskIndex> failed_disks_;

  absl::btree_multiset<ChunkId> busy_chunk_ids_;
  absl::btree_map<ChunkId, ReplicaMove> moves_;
  absl::btree_set<ChunkId> verification_requests_;
};

}  // namespace rackfs
