#include "master/control/inventory/deletion_checker.h"

#include <algorithm>

#include "common/chunk_generation.h"
#include "master/control/placement/cold_layout.h"
#include "master/control/repair/chunk_assessment.h"
#include "metadata/cluster/cold_spread.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

using enum DeletionBlocker;

constexpr uint32_t kPageSize = 1024;
constexpr double kNearlyFullFraction = 0.9;

// Returns null unless the chunk exists, has the copy count one and is in a committed stripe.
const Stripe* FindStripeOfSingleCopy(const ClusterState& state, ChunkId chunk_id) {
  const ChunkRecord* record = state.GetChunks().FindChunk(chunk_id);
  if (record == nullptr || !record->is_single_copy) return nullptr;
  return state.GetStripes().FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD);
}

}  // namespace

std::optional<DeletionBlocker> DeletionChecker::FindBlocker(DiskIndex disk, ChunkId chunk_id,
                                                            RemovalKind kind) const {
  const ClusterState& state = context_.GetState();
  const PendingDeletions& deletions = state.GetPendingDeletions(disk);
  const auto entry = deletions.find(chunk_id);
  if (entry == deletions.end()) return ExplainUnscheduledReplica(chunk_id);
  const PendingDeletion& deletion = entry->second;

  if (kind == RemovalKind::kFile) {
    if (const auto blocker = FindDiskBlocker(disk)) return blocker;
    // Only a trim records a length. The chunk then keeps its verified replicas.
    const DeletionDelayTracker& delays = context_.deletion_delay_tracker;
    // After a rollback of the masters, a single copy has parity only if they know its stripe.
    const Stripe* stripe = FindStripeOfSingleCopy(state, chunk_id);
    const bool is_urgent = deletion.length != 0 &&
                           state.GetChunks().FindChunk(chunk_id) != nullptr && IsNearlyFull(disk) &&
                           (stripe == nullptr || stripe->commit_log_index <= delays.GetDueIndex());
    if (deletion.log_index > (is_urgent ? delays.GetShortDueIndex() : delays.GetDueIndex()))
      return kDelay;
  }
  if (state.GetChunks().FindChunk(chunk_id) == nullptr) {
    if (MayMasterLackCompaction(chunk_id, deletion)) return kLaggingMaster;
    // Another backup may reference any chunk of an earlier epoch from a file that this state lacks.
    if (context_.GetRestoreState() != RestoreState::kServing &&
        !state.GetChunks().WasIssued(chunk_id, state.GetEpoch())) {
      return kOtherBackup;
    }
    return std::nullopt;
  }
  if (IsChunkAtRisk(chunk_id)) return kMissingRedundancy;
  if (IsColdStripeAtRisk(disk, chunk_id)) return kMissingRedundancy;
  if (!IsChunkVerified(disk, chunk_id, deletion)) return kVerification;
  return std::nullopt;
}

std::optional<DeletionBlocker> DeletionChecker::FindDiskBlocker(DiskIndex disk) const {
  if (!context_.AllowsChanges()) return kRestoreState;
  const proto::BackgroundPolicy& policy = context_.GetState().GetBackgroundPolicy();
  if (GetRateFraction(policy.has_deletion_rate(), policy.deletion_rate()) == 0) return kPolicy;
  if (!context_.CheckCallable(disk).ok()) return kUnreachableDisk;
  return std::nullopt;
}

bool DeletionChecker::IsNearlyFull(DiskIndex disk) const {
  if (disk >= context_.GetCatalog().GetDiskCount()) return false;
  const DiskView& view = context_.GetCatalog().GetDisk(disk);
  return view.is_full || (view.capacity_bytes > 0 && view.GetUsedFraction() >= kNearlyFullFraction);
}

std::optional<DeletionBlocker> DeletionChecker::PrepareRemoval(DiskIndex disk, ChunkId chunk_id,
                                                               RemovalKind kind) {
  const std::optional<DeletionBlocker> blocker = FindBlocker(disk, chunk_id, kind);
  if (blocker == kVerification) request_verification_(chunk_id);
  return blocker;
}

Task<absl::Status> DeletionChecker::DropAbsentReplicas(DiskIndex disk,
                                                       std::vector<ChunkId> chunk_ids) {
  if (chunk_ids.empty() || !context_.CheckCallable(disk).ok()) co_return absl::OkStatus();
  proto::ClusterCommand command;
  proto::CompleteDeletions& completion = *command.mutable_complete_deletions();
  completion.set_disk_id(context_.GetDiskId(disk));
  completion.set_through_log_index(context_.master.GetLog().GetAppliedIndex());
  for (auto chunk_id = chunk_ids.begin(); chunk_id != chunk_ids.end();) {
    proto::ListReplicasRequest request;
    request.set_disk_id(completion.disk_id());
    request.set_start_after_chunk_id(*chunk_id - 1);
    request.set_limit(kPageSize);
    CO_ASSIGN_OR_RETURN(const proto::ListReplicasResponse page,
                        co_await context_.CallServerOfDisk(kListReplicasMethod, disk, request));
    if (page.has_more() && (page.chunk_ids().empty() || *page.chunk_ids().rbegin() < *chunk_id)) {
      co_return absl::AbortedError("the listing is malformed");
    }
    const ChunkId last_chunk_id = page.has_more() ? *page.chunk_ids().rbegin() : UINT64_MAX;
    for (; chunk_id != chunk_ids.end() && *chunk_id <= last_chunk_id; ++chunk_id) {
      if (!std::ranges::binary_search(page.chunk_ids(), *chunk_id) &&
          std::ranges::count(page.interrupted_chunk_ids(), *chunk_id) == 0) {
        completion.add_chunk_ids(*chunk_id);
      }
    }
  }
  if (completion.chunk_ids().empty()) co_return absl::OkStatus();
  for (const ChunkId chunk_id : completion.chunk_ids()) ForgetReplica(disk, chunk_id);
  co_return (co_await context_.Propose(std::move(command))).status();
}

Task<absl::StatusOr<std::optional<ChunkId>>> DeletionChecker::FindReplicaOfOtherBackup(
    DiskIndex disk) {
  if (context_.GetRestoreState() == RestoreState::kServing) co_return std::nullopt;
  proto::ListReplicasRequest request;
  request.set_disk_id(context_.GetDiskId(disk));
  request.set_limit(kPageSize);
  while (true) {
    CO_ASSIGN_OR_RETURN(const proto::ListReplicasResponse page,
                        co_await context_.CallServerOfDisk(kListReplicasMethod, disk, request));
    if (page.chunk_ids_size() != page.lengths_size() ||
        (page.has_more() && page.chunk_ids().empty())) {
      co_return absl::AbortedError("the listing is malformed");
    }
    for (int index = 0; index < page.chunk_ids_size(); ++index) {
      const ChunkId chunk_id = page.chunk_ids(index);
      if (context_.GetChunks().WasIssued(chunk_id, context_.GetState().GetEpoch())) continue;
      const ChunkRecord* record = context_.GetChunks().FindChunk(chunk_id);
      // An open replica is listed with length zero, whatever it holds.
      const uint32_t length = page.lengths(index);
      if (record == nullptr || length == 0 || length > record->length) co_return chunk_id;
    }
    if (!page.has_more()) co_return std::nullopt;
    request.set_start_after_chunk_id(*page.chunk_ids().rbegin());
  }
}

void DeletionChecker::RecordVerification(ChunkId chunk_id) {
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr) return;
  for (const DiskIndex disk : context_.GetState().FindUnlistedReplicas(chunk_id)) {
    verification_indexes_[{disk, chunk_id}] = context_.master.GetLog().GetAppliedIndex();
  }
}

void DeletionChecker::ForgetReplica(DiskIndex disk, ChunkId chunk_id) {
  verification_indexes_.erase({disk, chunk_id});
}

// The state machine applies the holds, because a held chunk must stay listed to be repaired.
DeletionBlocker DeletionChecker::ExplainUnscheduledReplica(ChunkId chunk_id) const {
  const ClusterState& state = context_.GetState();
  const ChunkRecord* record = state.GetChunks().FindChunk(chunk_id);
  if (record == nullptr || record->referenced_bytes != 0) return kInUse;
  if (state.GetBackupHolds().IsHeld(chunk_id)) return kBackup;
  return state.GetMemberHolds().IsHeld(chunk_id) ? kLaggingMaster : kInUse;
}

// Levels 1 and 2 free the source of a compaction at once and record nothing about it, so any of
// their chunks may be one. A recovery from a master that has missed the compaction needs its
// replicas.
bool DeletionChecker::MayMasterLackCompaction(ChunkId chunk_id,
                                              const PendingDeletion& deletion) const {
  if (context_.GetState().HasFeatureLevel(kFeatureLevel5) || IsClusterSpecific(chunk_id)) {
    return false;
  }
  return std::ranges::any_of(
      context_.master.GetLog().GetMemberStatuses(),
      [&](const MemberStatus& member) { return member.stored_commit_index < deletion.log_index; });
}

bool DeletionChecker::IsChunkVerified(DiskIndex disk, ChunkId chunk_id,
                                      const PendingDeletion& deletion) const {
  // Only a trim, which has verified the other replicas, records a length. That verification can be
  // arbitrarily old if the server has been absent since.
  const LogIndex registration_index =
      context_.GetServers().GetServerOfDisk(disk).registration_log_index;
  if (deletion.length != 0 && deletion.log_index > registration_index) return true;
  const auto verification = verification_indexes_.find({disk, chunk_id});
  return verification != verification_indexes_.end() &&
         verification->second >= std::max(deletion.log_index, registration_index);
}

bool DeletionChecker::IsChunkAtRisk(ChunkId chunk_id) const {
  // The catalog can lack a disk until the monitor has refreshed its server.
  if (context_.GetCatalog().GetDiskCount() < context_.GetServers().GetDiskCount()) return true;
  return AssessChunk(GetChunkCopies(context_.GetChunks(), chunk_id),
                     context_.GetCatalog().GetDisks())
             .redundancy > Redundancy::kSurplus;
}

bool DeletionChecker::IsColdStripeAtRisk(DiskIndex disk, ChunkId chunk_id) const {
  const Stripe* stripe = FindStripeOfSingleCopy(context_.GetState(), chunk_id);
  if (stripe == nullptr) return false;
  ColdLayout layout(context_.GetCatalog(), *stripe);
  bool is_spread = true;
  DiskList first_disks;
  for (const ChunkId member_id : stripe->chunk_ids) {
    const DiskList disks = ListGoodDisks(context_, member_id);
    if (disks.empty()) return true;
    first_disks.push_back(disks.front());
    if (member_id != chunk_id) is_spread &= layout.AddMember(disks);
  }
  const bool has_position = ColdLayout(layout).AddMember(ListGoodDisks(context_, chunk_id));
  // A dead disk adds nothing to the spread.
  const ServerTable& servers = context_.GetServers();
  if ((is_spread && has_position) || !servers.IsDiskAvailable(disk)) return false;
  if (!has_position && !servers.GetDisk(disk).is_draining && layout.AddMember({&disk, 1}))
    return true;
  // A replica that does not improve the spread may have to make room on a full disk. Nor does it
  // wait for members that only share hosts, of which the cluster may have too few.
  return (servers.GetDisk(disk).is_draining || !IsNearlyFull(disk)) &&
         !ValidateColdSpread(servers, *stripe, first_disks).ok();
}

}  // namespace rackfs
