#include "master/encoding/copy_reducer.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "common/metrics.h"
#include "master/control/placement/cold_layout.h"
#include "master/encoding/cold_stripe_scan.h"
#include "metadata/cluster/reduction_checks.h"

namespace rackfs {
namespace {

// A job reads one replica on each of about twenty disks.
constexpr size_t kDisksPerJob = 16;
constexpr size_t kMinJobCount = 2;
constexpr size_t kMaxJobCount = 256;

// True if a member that keeps three copies lacks one, and so counts on the copies of the others.
bool HasDependentMember(const LeaderContext& context, const Stripe& stripe,
                        const proto::ReduceCopies& reduction) {
  return std::ranges::any_of(stripe.GetDataChunkIds(), [&](ChunkId chunk_id) {
    const ChunkRecord& record = *context.GetChunks().FindChunk(chunk_id);
    return !record.is_single_copy && record.referenced_bytes > 0 &&
           std::ranges::count(reduction.chunk_ids(), chunk_id) == 0 &&
           ListGoodDisks(context, chunk_id).size() < kReplicaCount;
  });
}

}  // namespace

Task<> CopyReducer::ReduceContinuously() {
  std::optional<TimePoint> survey_time;
  while (co_await WaitForSurvey(term_, survey_time)) {
    wait_reason_.clear();
    if (term_.GetChunkClasses().status.bytes_to_reduce() > 0) {
      co_await ScanColdStripes(context_, std::bind_front(&CopyReducer::ExamineStripe, this));
    }
    co_await jobs_.Join();
    term_.GetChunkClasses().status.set_reduction_wait_reason(wait_reason_);
  }
}

Task<> CopyReducer::ExamineStripe(StripeId stripe_id) {
  absl::StatusOr<proto::ReduceCopies> reduction = PlanReduction(stripe_id);
  if (!reduction.ok()) {
    if (!absl::IsNotFound(reduction.status())) RecordWait(reduction.status().message());
    co_return;
  }
  term_.GetChunkClasses().status.set_reduction_wait_reason(wait_reason_);
  jobs_.Spawn(ReduceStripe(*std::move(reduction)));
  co_await jobs_.WaitForCapacity(
      std::clamp(context_.GetCatalog().GetDiskCount() / kDisksPerJob, kMinJobCount, kMaxJobCount));
}

bool CopyReducer::NeedsReduction(StripeId stripe_id, ChunkId chunk_id) const {
  const ChunkRecord* record = context_.GetChunks().FindChunk(chunk_id);
  return record != nullptr && !record->is_single_copy && record->referenced_bytes > 0 &&
         term_.GetChunkClasses().GetTargetClass(chunk_id) == TargetClass::kCold &&
         !term_.GetChunkClasses().dissolved_stripe_ids.contains(stripe_id);
}

absl::StatusOr<proto::ReduceCopies> CopyReducer::PlanReduction(StripeId stripe_id) const {
  const ClusterState& state = context_.GetState();
  const Stripe& stripe = *state.GetStripes().FindStripe(stripe_id);
  proto::ReduceCopies reduction;
  for (const ChunkId chunk_id : stripe.GetDataChunkIds()) {
    if (!NeedsReduction(stripe_id, chunk_id)) continue;
    // A reduction of the others would read the whole stripe once more.
    if (state.GetStripes().ListStripesOfChunk(chunk_id).size() > 1) {
      return absl::UnavailableError("their other stripes are being replaced");
    }
    reduction.add_chunk_ids(chunk_id);
  }
  if (reduction.chunk_ids().empty()) return absl::NotFoundError("");
  if (context_.GetRestoreState() != RestoreState::kServing) {
    return absl::UnavailableError("the first `rackfs master-state backup` after the restore");
  }
  const ReplicatedLog& log = context_.master.GetLog();
  reduction.set_stripe_id(stripe_id);
  reduction.set_verification_log_index(log.GetAppliedIndex());
  reduction.set_backup_lifetime_ms(ToMilliseconds(settings_.trash_lifetime));
  reduction.set_replicated_log_index(log.GetAppliedIndex());
  for (const MemberStatus& member : log.GetMemberStatuses()) {
    reduction.set_replicated_log_index(
        std::min(reduction.replicated_log_index(), member.stored_commit_index));
  }
  const int64_t time_unix_ms = context_.liveness.GetClusterTimeMs();
  if (const auto obstacle =
          FindRecoveryObstacle(state, stripe, time_unix_ms, reduction.replicated_log_index(),
                               reduction.backup_lifetime_ms())) {
    return absl::UnavailableError(*obstacle);
  }
  if (GetVerificationFraction() == 0) {
    return absl::UnavailableError("repair is running, or rebalancing is paused");
  }
  for (const DiskIndex disk : ChooseKeptDisks(stripe)) {
    reduction.add_verified_disk_ids(context_.GetDiskId(disk));
  }
  if (HasDependentMember(context_, stripe, reduction) ||
      !ValidateReduction(state, reduction, time_unix_ms).ok()) {
    return absl::UnavailableError("members of their stripes must be repaired or moved");
  }
  return reduction;
}

std::vector<DiskIndex> CopyReducer::ChooseKeptDisks(const Stripe& stripe) const {
  const DiskCatalog& catalog = context_.GetCatalog();
  // The used space of a disk includes the replicas that wait for their deletion.
  const auto get_cost = [&](DiskIndex disk) {
    const DiskView& view = catalog.GetDisk(disk);
    return std::tuple(view.is_slow || view.is_flapping,
                      static_cast<double>(context_.GetChunks().GetInventory(disk).sealed_bytes) /
                          static_cast<double>(view.capacity_bytes + 1),
                      disk);
  };
  ColdLayout layout(catalog, stripe);
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    DiskList disks;
    for (const DiskIndex disk : ListGoodDisks(context_, chunk_id)) {
      if (catalog.GetDisk(disk).IsInService()) disks.push_back(disk);
    }
    std::ranges::sort(disks, {}, get_cost);
    if (term_.GetTracker().GetMoves().contains(chunk_id) || !layout.AddMember(disks)) return {};
  }
  std::vector<DiskIndex> kept_disks(layout.GetMemberCount());
  for (size_t index = 0; index < kept_disks.size(); ++index)
    kept_disks[index] = layout.GetDisk(index);
  return kept_disks;
}

Task<> CopyReducer::ReduceStripe(proto::ReduceCopies reduction) {
  const Stripe* stripe = context_.GetState().GetStripes().FindStripe(reduction.stripe_id());
  if (!context_.IsActive() || stripe == nullptr) co_return;
  std::vector<Task<bool>> verifications;
  verifications.reserve(stripe->chunk_ids.size());
  for (int index = 0; index < reduction.verified_disk_ids_size(); ++index) {
    verifications.push_back(
        VerifyReplica(stripe->chunk_ids[index],
                      context_.GetServers().FindDisk(reduction.verified_disk_ids(index)).value()));
  }
  const std::vector<bool> results = co_await WaitForAll(context_.runtime, std::move(verifications));
  if (!context_.IsActive() || context_.GetRestoreState() != RestoreState::kServing) co_return;
  if (std::ranges::count(results, false) > 0) {
    RecordWait("a replica could not be verified");
    co_return;
  }
  proto::ClusterCommand command;
  *command.mutable_reduce_copies() = reduction;
  command.mutable_reduce_copies()->clear_chunk_ids();
  for (const ChunkId chunk_id : reduction.chunk_ids()) {
    if (NeedsReduction(reduction.stripe_id(), chunk_id))
      command.mutable_reduce_copies()->add_chunk_ids(chunk_id);
  }
  stripe = context_.GetState().GetStripes().FindStripe(reduction.stripe_id());
  if (stripe == nullptr || HasDependentMember(context_, *stripe, command.reduce_copies()))
    co_return;
  const int chunk_count = command.reduce_copies().chunk_ids_size();
  static auto& reductions = GetCounter("rackfs_master_reduced_chunks_total",
                                       "Chunks of cold stripes that were reduced to one copy");
  if ((co_await context_.Propose(std::move(command))).ok()) reductions.Increment(chunk_count);
}

Task<bool> CopyReducer::VerifyReplica(ChunkId chunk_id, DiskIndex disk) {
  const ResourceList resources = term_.GetBudget().ListResources({disk}, std::nullopt);
  const absl::StatusOr<uint64_t> rate = co_await term_.GetRateQueue().ReserveRate(
      resources, std::bind_front(&CopyReducer::GetVerificationFraction, this));
  if (!rate.ok()) co_return false;
  std::vector<ChunkId> chunk_ids = {chunk_id};
  const absl::StatusOr<OutcomesByChunk> outcomes =
      co_await term_.GetReplicaChecker().VerifyReplicas(disk, std::move(chunk_ids), *rate);
  term_.GetRateQueue().ReleaseRate(resources, *rate);
  co_return outcomes.ok() && outcomes->contains(chunk_id) &&
      outcomes->at(chunk_id) == proto::REPLICA_OUTCOME_OK;
}

double CopyReducer::GetVerificationFraction() const {
  if (term_.GetMonitor().IsRepairHeld() || term_.HasWaitingUrgentRepairs()) return 0;
  const proto::BackgroundPolicy& policy = context_.GetState().GetBackgroundPolicy();
  return GetRateFraction(policy.has_rebalance_rate(), policy.rebalance_rate());
}

void CopyReducer::RecordWait(absl::string_view reason) {
  if (!wait_reason_.empty()) return;
  wait_reason_ = std::string(reason);
  term_.GetChunkClasses().status.set_reduction_wait_reason(wait_reason_);
}

}  // namespace rackfs
