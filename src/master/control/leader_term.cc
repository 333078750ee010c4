#include "master/control/leader_term.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>

#include "master/control/liveness/unreachable_disks.h"
#include "master/control/placement/open_chunk_spreader.h"
#include "master/control/status_report.h"

namespace rackfs {
namespace {

constexpr Duration kMetricsInterval = 1s;
// A scan of 12,000 servers takes up to 3 ms. This pause keeps a request from waiting for several.
constexpr Duration kStatusScanPause = 10ms;
constexpr size_t kMaxAvoidedDiskCount = 64;
constexpr Duration kLateDisksLifetime = 100ms;

// Without pacing, the budgets only bound the number of tasks.
constexpr uint64_t kUnpacedBandwidthFactor = 16;

uint64_t RoundUpToSeconds(Duration duration) {
  return std::chrono::ceil<std::chrono::seconds>(duration).count();
}

}  // namespace

LeaderTerm::LeaderTerm(const ControlEnvironment& environment, const Leadership& leadership)
    : context_(environment, leadership),
      rollback_detector_(context_),
      monitor_(context_, rollback_detector_,
               {.on_disk_refreshed = std::bind_front(&LeaderTerm::ExamineDisk, this),
                .on_findings =
                    std::bind_front(&FindingCollector::RequestCollection, &finding_collector_),
                .is_reconciliation_waiting =
                    std::bind_front(&InventoryReconciler::IsWaiting, &reconciler_)}),
      checker_(context_, std::bind_front(&Scrubber::RecordBadReplica, &scrubber_)),
      seal_confirmer_(context_, checker_),
      reconciler_(context_, rollback_detector_, checker_),
      finding_collector_(context_, checker_),
      deletion_checker_(context_,
                        std::bind_front(&RedundancyTracker::RequestVerification, &tracker_)),
      deleter_(context_, deletion_checker_),
      placement_(context_.GetCatalog(), {.scatter_width = environment.settings.scatter_width},
                 environment.runtime.GetRandom()),
      budget_(context_.GetCatalog(),
              environment.settings.enable_pacing ? 1 : kUnpacedBandwidthFactor),
      scrubber_(context_, checker_, budget_, repair_queue_),
      repair_queue_(context_.GetCatalog(), budget_),
      scheduler_(context_.GetCatalog(), placement_, repair_queue_, budget_, &stripe_spreads_),
      tracker_(context_, repair_queue_, stripe_spreads_,
               {.on_chunk_changed = std::bind_front(&LeaderTerm::ExamineChunk, this),
                .on_chunk_queued = std::bind_front(&RepairDispatcher::RequestPass, &dispatcher_),
                .on_chunk_verified =
                    std::bind_front(&DeletionChecker::RecordVerification, &deletion_checker_)}),
      dispatcher_(context_, {monitor_, tracker_, checker_, scheduler_, budget_}),
      rebalancer_(context_, placement_, active_copysets_, repair_queue_, stripe_spreads_,
                  tracker_) {
  context_.Spawn(Run());
}

absl::Status LeaderTerm::CheckReady() const {
  if (is_ready_) return absl::OkStatus();
  return WithRetryDelay(
      absl::UnavailableError("the new leader does not know the state of the chunkservers yet"),
      10ms);
}

absl::StatusOr<std::array<DiskId, kReplicaCount>> LeaderTerm::ChoosePlacement(
    std::span<const DiskId> avoided_disk_ids, const std::string& writer_rack) {
  RETURN_IF_ERROR(CheckAdmitsCommands(context_.GetRestoreState()));
  RETURN_IF_ERROR(context_.GetState().CheckNotFrozen());
  RETURN_IF_ERROR(allocation_gate_.AdmitPlacement(context_.GetTime()));
  DiskList avoided_disks;
  for (const DiskId id :
       avoided_disk_ids.first(std::min(avoided_disk_ids.size(), kMaxAvoidedDiskCount))) {
    if (const auto disk = context_.GetServers().FindDisk(id)) avoided_disks.push_back(*disk);
  }
  const size_t requested_count = avoided_disks.size();
  AppendUnreachableDisks(avoided_disks);
  const std::optional<RackIndex> rack = context_.GetServers().FindRack(writer_rack);
  ASSIGN_OR_RETURN(PlacementPolicy::Placement disks,
                   active_copysets_.ChoosePlacement(context_.GetTime(), encoding_state_.chunk_bytes,
                                                    avoided_disks, rack));
  // A client also avoids the healthy disks of a failed chain. If too few racks remain, they are
  // better than unreachable ones.
  const auto unreachable_disks = std::span(avoided_disks).subspan(requested_count);
  if (std::ranges::find_first_of(disks, unreachable_disks) != disks.end()) {
    ASSIGN_OR_RETURN(disks, placement_.ChoosePlacement(unreachable_disks, rack));
  }
  std::array<DiskId, kReplicaCount> disk_ids = {};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    context_.GetCatalog().AddLoad(disks[index]);
    disk_ids[index] = context_.GetDiskId(disks[index]);
  }
  return disk_ids;
}

absl::StatusOr<DiskList> LeaderTerm::PlaceParity(const StripeOccupancy& occupancy,
                                                 StripeSpread spread) {
  DiskList avoided_disks;
  AppendUnreachableDisks(avoided_disks);
  ASSIGN_OR_RETURN(
      const PlacementPolicy::Placement disks,
      PlaceParityMember(context_.GetCatalog(), placement_, occupancy, spread, avoided_disks));
  for (const DiskIndex disk : disks) context_.GetCatalog().AddLoad(disk);
  return DiskList(disks.begin(), disks.end());
}

void LeaderTerm::AppendUnreachableDisks(DiskList& disks) {
  disks.insert(disks.end(), unreachable_disks_.begin(), unreachable_disks_.end());
  if (context_.GetTime() >= late_disks_expiry_) {
    late_disks_ = FindDisksWithLateHeartbeats(context_);
    late_disks_expiry_ = context_.GetTime() + kLateDisksLifetime;
  }
  disks.insert(disks.end(), late_disks_.begin(), late_disks_.end());
  const DiskCatalog& catalog = context_.GetCatalog();
  if (std::exchange(slow_disks_version_, catalog.GetVersion()) != catalog.GetVersion())
    slow_disks_ = FindSlowDisks(catalog);
  disks.insert(disks.end(), slow_disks_.begin(), slow_disks_.end());
}

void LeaderTerm::FillStatus(const proto::GetClusterStatusRequest& request,
                            proto::ClusterStatus& status) const {
  FillServerStatus(context_, monitor_, request, status);
  // A client takes only the servers from a later page.
  if (request.first_server_index() > 0) return;
  FillRedundancyStatus(status);
  FillActivityStatus(status);
  blocked_deletions_.FillStatus(status);
}

void LeaderTerm::FillRedundancyStatus(proto::ClusterStatus& status) const {
  tracker_.FillCounts(*status.mutable_chunks());
  status.mutable_chunks()->set_total(context_.GetChunks().GetChunkCount());
  status.mutable_chunks()->set_open(context_.GetState().GetOpenChunks().size());
  parity_census_.FillStatus(*status.mutable_parity());
  status.mutable_parity()->set_inactive_reason(encoding_state_.inactive_reason);
  status.mutable_parity()->set_is_spread_pending(
      stripe_spreads_.IsSpreadPending(rebalancer_.GetStripeSpreader().GetSettledCount()));
  if (context_.master.HasStorageRules()) {
    *status.mutable_cold() = chunk_classes_.status;
    // The promise of a report must not wait for a survey.
    status.mutable_cold()->set_stripes(context_.GetState().GetStripes().GetCommittedColdCount());
    if (const std::optional<int> margin = tracker_.GetStripeOutages().FindMinKnownMargin()) {
      status.mutable_cold()->set_min_margin(*margin);
    }
    if (const std::optional<TimePoint> survey_time = chunk_classes_.survey_time) {
      status.mutable_cold()->set_scan_age_ms(ToMilliseconds(context_.GetTime() - *survey_time) + 1);
    }
  }
  FillSafetyStatus(status);

  proto::ClusterStatus::Repair& repair = *status.mutable_repair();
  repair.set_remaining_bytes(repair_queue_.GetByteCount(RepairPriority::kLastReplica) +
                             repair_queue_.GetByteCount(RepairPriority::kRepair) +
                             repair_queue_.GetByteCount(RepairPriority::kDrain) +
                             dispatcher_.GetRunningByteCount() +
                             tracker_.GetStripeOutages().GetRebuildBytes().output_bytes);
  repair.set_running_tasks(dispatcher_.GetRunningTaskCount());
  repair.set_estimated_seconds(RoundUpToSeconds(dispatcher_.GetRemainingTime()));
  repair.set_is_held(monitor_.IsRepairHeld());
}

void LeaderTerm::FillSafetyStatus(proto::ClusterStatus& status) const {
  // The lost history of a frozen cluster may have deleted any replica.
  const bool is_confirmed = context_.GetState().GetFreezeReason().empty() &&
                            !IsAwaitingServerQuorum(context_.GetRestoreState());
  const std::optional<SafetyCensus::Result> result =
      is_confirmed ? safety_census_.GetResult() : std::nullopt;
  const size_t zone_count = context_.GetCatalog().GetZoneCount();
  proto::ClusterStatus::FailureTolerance& tolerance = *status.mutable_failure_tolerance();
  if (status.has_cold()) {
    status.mutable_cold()->set_crowded_stripes(result ? result->crowded_stripe_count
                                                      : status.cold().stripes());
  }
  if (zone_count > 0) {
    // The zone in which an absent member returns or is rebuilt is not known.
    const bool lacks_member =
        status.cold().stripes() > 0 && !tracker_.GetStripeOutages().GetMargins().empty();
    status.set_is_spread_over_zones(result && result->all_data.zone_count > 0 &&
                                    result->crowded_stripe_count == 0 &&
                                    !result->has_cold_stripe_without_zone_limit && !lacks_member &&
                                    rebalancer_.GetZoneSpreader().IsSpreadComplete());
  }
  if (!result) return;
  tolerance.set_is_checked(true);
  tolerance.set_servers(result->all_data.server_count);
  tolerance.set_racks(result->all_data.rack_count);
  if (zone_count > 0) tolerance.set_zones(result->all_data.zone_count);
  if (const std::optional<StripeSpread> spread = stripe_spreads_.GetWeakestSpread()) {
    status.mutable_parity()->set_tolerated_server_failures(
        std::min<uint32_t>(result->encoded_server_count, CountToleratedServerFailures(*spread)));
  }
}

void LeaderTerm::FillActivityStatus(proto::ClusterStatus& status) const {
  proto::ClusterStatus::Scrub& scrub = *status.mutable_scrub();
  scrub.set_oldest_unverified_age_seconds(RoundUpToSeconds(scrubber_.GetOldestUnverifiedAge()));
  scrub.set_period_seconds(RoundUpToSeconds(context_.settings.scrub_period));
  scrub.set_damaged_replicas_found(scrubber_.GetBadReplicaCount());

  *status.mutable_traffic() = monitor_.GetTraffic();
  status.set_freeze_reason(context_.GetState().GetFreezeReason());
  // Until a pending freeze is logged, there is no `freeze_reason`, and the state is not confirmed.
  const RestoreState restore_state = context_.GetRestoreState();
  status.set_is_awaiting_server_quorum(IsAwaitingServerQuorum(restore_state) ||
                                       restore_state == RestoreState::kFreezing);
  *status.mutable_background_policy() = context_.GetState().GetBackgroundPolicy();
}

Task<> LeaderTerm::Run() {
  while (!monitor_.IsReady()) {
    if (!co_await context_.Sleep(1ms)) co_return;
  }
  tracker_.Start();
  context_.Spawn(dispatcher_.Run());
  context_.Spawn(rebalancer_.Run());
  context_.Spawn(parity_census_.CountContinuously());
  context_.Spawn(safety_census_.CountContinuously());
  context_.Spawn(stripe_spreads_.Run());
  context_.Spawn(SpreadOpenChunks(context_));
  is_ready_ = true;
  while (context_.IsActive()) {
    const bool is_encoding =
        encoding_state_.inactive_reason.empty() && parity_census_.HasScannedTable();
    active_copysets_.SetUnprotectedChunkCount(
        is_encoding ? std::optional(parity_census_.GetTotals().unprotected_count) : std::nullopt);
    active_copysets_.AdaptToStoredBytes();
    unreachable_disks_ = FindDisksUnreachableByPeers(context_, kMaxAvoidedDiskCount);
    co_await PublishMetrics();
    co_await context_.Sleep(kMetricsInterval);
  }
  PublishStatusMetrics({});
}

Task<> LeaderTerm::PublishMetrics() {
  proto::ClusterStatus status;
  const std::array<std::function<void()>, 4> scans = {
      [&] { FillServerStatus(context_, monitor_, /*request=*/{}, status); },
      [&] { FillActivityStatus(status); }, [&] { FillRedundancyStatus(status); },
      [&] { PublishStatusMetrics(status); }};
  for (const auto& run_scan : scans) {
    if (!co_await context_.Sleep(kStatusScanPause)) co_return;
    run_scan();
  }
}

void LeaderTerm::ExamineChunk(ChunkId chunk_id) {
  seal_confirmer_.ExamineChunk(chunk_id);
  safety_census_.ExamineChunk(chunk_id);
  const ChunkRecord* record = context_.GetChunks().FindChunk(chunk_id);
  chunk_classes_.has_changed_single_copy |= record != nullptr && record->is_single_copy;
  stripe_spreads_.RecordChunkChange(
      chunk_id, /*has_running_task=*/record != nullptr && !tracker_.IsChunkOrdinary(chunk_id));
}

void LeaderTerm::ExamineDisk(DiskIndex disk) {
  // The catalog of a new term is incomplete, but a returning disk shows that a restart continues.
  const DiskCatalog& catalog = context_.GetCatalog();
  if (is_ready_ ? !catalog.AcceptsNewChunks() : catalog.GetDisk(disk).is_reconciling) {
    allocation_gate_.RecordOutage(context_.GetTime());
  }
  tracker_.ExamineDisk(disk);
  safety_census_.ExamineDisk(disk);
  reconciler_.ExamineDisk(disk);
  scrubber_.AddDisk(disk);
}

}  // namespace rackfs
