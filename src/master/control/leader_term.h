#pragma once

#include <array>
#include <span>
#include <string>

#include "master/control/chunk_classes.h"
#include "master/control/inventory/blocked_deletion_counter.h"
#include "master/control/inventory/finding_collector.h"
#include "master/control/inventory/inventory_reconciler.h"
#include "master/control/inventory/replica_deleter.h"
#include "master/control/inventory/scrubber.h"
#include "master/control/inventory/seal_confirmer.h"
#include "master/control/parity_census.h"
#include "master/control/placement/active_copysets.h"
#include "master/control/placement/allocation_gate.h"
#include "master/control/placement/rebalancer.h"
#include "master/control/placement/writable_space.h"
#include "master/control/repair/rate_queue.h"
#include "master/control/repair/repair_dispatcher.h"
#include "master/control/safety_census.h"

namespace rackfs {

// What the stripe encoder and the other components of one term tell each other.
struct EncodingState {
  // As in proto::ClusterStatus::Parity.
  std::string inactive_reason = "the leader has just been elected";
  // See GetClusterStatusRequest.starts_encoding.
  bool is_pass_requested = false;
  // The capacity of new chunks, by which the active copysets limit their write rates.
  uint64_t chunk_bytes = 0;
};

// All state that exists only while this master leads, and the connections between its components.
// Its tasks start on construction and end soon after the leadership.
//
// Lifetime: destroy it only if LeaderContext::HasRunningTasks() is false, or after
// Runtime::Shutdown().
class LeaderTerm final : public ClusterObserver {
 public:
  LeaderTerm(const ControlEnvironment& environment, const Leadership& leadership);

  LeaderContext& GetContext() { return context_; }
  const ServerMonitor& GetMonitor() const { return monitor_; }
  LinkChecker& GetLinkChecker() { return monitor_.GetLinkChecker(); }
  DeletionChecker& GetDeletionChecker() { return deletion_checker_; }
  ReplicaChecker& GetReplicaChecker() { return checker_; }
  RedundancyTracker& GetTracker() { return tracker_; }
  BandwidthBudget& GetBudget() { return budget_; }
  bool HasWaitingRepairs() const { return repair_queue_.GetOfferedByteCount() > 0; }
  // Like HasWaitingRepairs(), but false if only trims, drains and moves are queued.
  bool HasWaitingUrgentRepairs() const {
    return HasWaitingRepairs() && (repair_queue_.GetByteCount(RepairPriority::kLastReplica) > 0 ||
                                   repair_queue_.GetByteCount(RepairPriority::kRepair) > 0);
  }
  WritableSpace GetWritableSpace() { return writable_space_.GetSpace(); }
  RateQueue& GetRateQueue() { return rate_queue_; }
  const ParityCensus& GetParityCensus() const { return parity_census_; }
  SafetyCensus& GetSafetyCensus() { return safety_census_; }
  StripeSpreadTracker& GetStripeSpreads() { return stripe_spreads_; }
  EncodingState& GetEncodingState() { return encoding_state_; }
  ChunkClasses& GetChunkClasses() { return chunk_classes_; }
  RepairDispatcher& GetDispatcher() { return dispatcher_; }
  RollbackDetector& GetRollbackDetector() { return rollback_detector_; }

  // Returns Unavailable with a retry delay until the state of every chunkserver has been derived.
  absl::Status CheckReady() const;

  // See ClusterController. Both require CheckReady().
  absl::StatusOr<std::array<DiskId, kReplicaCount>> ChoosePlacement(
      std::span<const DiskId> avoided_disk_ids, const std::string& writer_rack = "");
  void FillStatus(const proto::GetClusterStatusRequest& request,
                  proto::ClusterStatus& status) const;

  // Returns the disks of a parity member; see PlaceParityMember().
  absl::StatusOr<DiskList> PlaceParity(const StripeOccupancy& occupancy, StripeSpread spread);

  void OnChunkChanged(ChunkId chunk_id) override {
    tracker_.RecordChunkChange(chunk_id);
    parity_census_.RecordChunkChange(chunk_id);
  }
  void OnServerChanged(ServerIndex server_index) override {
    monitor_.RecordServerChange(server_index);
  }
  void OnDeletionScheduled(DiskIndex disk_index) override { deleter_.RecordDeletion(disk_index); }

 private:
  void FillRedundancyStatus(proto::ClusterStatus& status) const;
  void FillSafetyStatus(proto::ClusterStatus& status) const;
  void FillActivityStatus(proto::ClusterStatus& status) const;
  Task<> Run();
  Task<> PublishMetrics();
  void ExamineDisk(DiskIndex disk);
  void ExamineChunk(ChunkId chunk_id);
  // Appends the disks that peers cannot reach, that are slow, or whose heartbeats are late.
  void AppendUnreachableDisks(DiskList& disks);

  LeaderContext context_;
  RollbackDetector rollback_detector_;
  ServerMonitor monitor_;
  ReplicaChecker checker_;
  SealConfirmer seal_confirmer_;
  InventoryReconciler reconciler_;
  FindingCollector finding_collector_;
  DeletionChecker deletion_checker_;
  ReplicaDeleter deleter_;
  BlockedDeletionCounter blocked_deletions_{context_, deletion_checker_};
  PlacementPolicy placement_;
  ActiveCopysets active_copysets_{context_.GetCatalog(), placement_};
  AllocationGate allocation_gate_{context_.GetCatalog()};
  StripeSpreadTracker stripe_spreads_{context_};
  BandwidthBudget budget_;
  Scrubber scrubber_;
  RepairQueue repair_queue_;
  RepairScheduler scheduler_;
  RedundancyTracker tracker_;
  RepairDispatcher dispatcher_;
  Rebalancer rebalancer_;
  RateQueue rate_queue_{context_, budget_};
  WritableSpaceCache writable_space_{context_};
  ParityCensus parity_census_{context_, tracker_.GetStripeOutages()};
  SafetyCensus safety_census_{context_};
  EncodingState encoding_state_;
  ChunkClasses chunk_classes_;
  // Disks that other chunkservers cannot reach get chunks only if there is no alternative.
  DiskList unreachable_disks_;
  DiskList late_disks_;
  DiskList slow_disks_;
  uint64_t slow_disks_version_ = 0;
  TimePoint late_disks_expiry_ = TimePoint::min();
  bool is_ready_ = false;
};

}  // namespace rackfs
