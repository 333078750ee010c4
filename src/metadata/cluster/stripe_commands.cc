// The commands of ClusterState that create and remove stripes.
#include <algorithm>

#include "common/status.h"
#include "metadata/cluster/cluster_state.h"
#include "metadata/cluster/cold_spread.h"
#include "metadata/cluster/redundancy_policy.h"
#include "metadata/cluster/release_checks.h"

namespace rackfs {
namespace {

// True if a replacement of the chunk's stripe of `storage_class` must contain the chunk.
bool NeedsStripe(const ClusterState& state, ChunkId chunk_id, proto::StorageClass storage_class) {
  if (storage_class == proto::STORAGE_CLASS_COLD) return state.DependsOnColdStripe(chunk_id);
  return state.GetChunks().FindChunk(chunk_id)->referenced_bytes != 0 &&
         !state.GetStripes().IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD);
}

// Below feature level 5, checks that every chunk that needs its stripe of `storage_class` still has
// one after a stripe of `data_chunk_ids` has been committed.
absl::Status ValidateReplacement(const ClusterState& state, proto::StorageClass storage_class,
                                 const absl::btree_set<ChunkId>& data_chunk_ids) {
  if (state.HasFeatureLevel(kFeatureLevel5)) return absl::OkStatus();
  absl::btree_set<StripeId> checked_stripe_ids;
  for (const ChunkId chunk_id : data_chunk_ids) {
    const Stripe* stripe = state.GetStripes().FindCommittedStripe(chunk_id, storage_class);
    if (stripe == nullptr || !checked_stripe_ids.insert(stripe->stripe_id).second) continue;
    for (const ChunkId member_id : stripe->GetDataChunkIds()) {
      if (NeedsStripe(state, member_id, storage_class) && !data_chunk_ids.contains(member_id)) {
        return absl::FailedPreconditionError(absl::StrFormat(
            "new stripe omits a referenced member of one that it replaces: replaced_stripe_id=%d "
            "chunk_id=%016x",
            stripe->stripe_id, member_id));
      }
    }
  }
  return absl::OkStatus();
}

// Checks the data members of the committed `stripe` that are not in `kept_chunk_ids`.
absl::Status ValidateReleases(const ClusterState& state, const Stripe& stripe,
                              const absl::btree_set<ChunkId>& kept_chunk_ids,
                              const proto::MemberRelease& release) {
  const auto is_disk_healthy = [&](DiskIndex disk) {
    return std::ranges::count(release.healthy_disk_ids(),
                              state.GetServers().GetDisk(disk).disk_id) != 0;
  };
  for (const ChunkId chunk_id : stripe.GetDataChunkIds()) {
    if (kept_chunk_ids.contains(chunk_id)) continue;
    RETURN_IF_ERROR(
        ValidateRelease(state, stripe, chunk_id, is_disk_healthy, release.allows_no_parity()));
  }
  return absl::OkStatus();
}

absl::Status ValidateDataMembers(const ClusterState& state, const proto::StartStripe& command) {
  absl::btree_set<ChunkId> data_chunk_ids;
  for (const ChunkId chunk_id : command.data_chunk_ids()) {
    if (!state.IsEncodable(chunk_id) || !data_chunk_ids.insert(chunk_id).second ||
        (command.code().storage_class() == proto::STORAGE_CLASS_STANDARD &&
         state.GetChunks().FindChunk(chunk_id)->is_single_copy)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "data member is repeated or cannot be encoded: chunk_id=%016x", chunk_id));
    }
  }
  return ValidateReplacement(state, command.code().storage_class(), data_chunk_ids);
}

// Returns the disk of each parity member of the cold `stripe`.
absl::StatusOr<DiskList> ResolveColdParityDisks(const ServerTable& servers, const Stripe& stripe,
                                                const proto::StartStripe& command) {
  if (stripe.max_members_per_rack == 0 ||
      std::max(stripe.max_members_per_rack, stripe.max_members_per_zone) + kColdSpareCount >
          stripe.parity_count) {
    return absl::InvalidArgumentError(
        absl::StrFormat("cold code cannot lose a rack or zone and %d more members: code={%s} "
                        "parity_count=%d",
                        kColdSpareCount, command.code().ShortDebugString(), stripe.parity_count));
  }
  DiskList disks;
  for (const proto::StartStripe::ParityPlacement& placement : command.parity_placements()) {
    const std::optional<DiskIndex> disk =
        placement.disk_ids_size() == 1 ? servers.FindDisk(placement.disk_ids(0)) : std::nullopt;
    if (!disk || servers.GetDisk(*disk).is_draining) {
      return absl::UnavailableError("each cold parity member needs one writable disk");
    }
    disks.push_back(*disk);
  }
  RETURN_IF_ERROR(ValidateColdSpread(servers, stripe, disks));
  return disks;
}

// The commit of a cold stripe removes the parity on which its members with one copy have depended.
absl::Status ValidateColdCommit(const ClusterState& state, const Stripe& stripe) {
  const std::span<const ChunkId> data_ids = stripe.GetDataChunkIds();
  RETURN_IF_ERROR(
      ValidateReplacement(state, stripe.storage_class, {data_ids.begin(), data_ids.end()}));
  DiskList disks;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    const ReplicaList replicas = state.GetChunks().GetReplicas(chunk_id);
    const auto replica = std::ranges::find_if(replicas, [&](const Replica& candidate) {
      return candidate.state == ReplicaState::kGood &&
             state.GetServers().IsDiskAvailable(candidate.disk_index);
    });
    if (replica == replicas.end()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "a member of a cold stripe has no good replica: chunk_id=%016x", chunk_id));
    }
    if (state.GetChunks().FindChunk(chunk_id)->is_single_copy || replicas.size() == 1) {
      disks.push_back(DiskIndex{replica->disk_index});
    }
  }
  return ValidateColdSpread(state.GetServers(), stripe, disks);
}

// Returns the replicas that the parity member `chunk_id` has after the commit.
absl::StatusOr<ReplicaList> ResolveParityReplicas(const ClusterState& state, ChunkId chunk_id,
                                                  const proto::CommitStripe::Parity& parity) {
  ReplicaList replicas = state.GetChunks().GetReplicas(chunk_id);
  int stored_count = 0;
  for (Replica& replica : replicas) {
    const DiskId disk_id = state.GetServers().GetDisk(replica.disk_index).disk_id;
    if (std::ranges::count(parity.stored_disk_ids(), disk_id) == 0) {
      replica.state = ReplicaState::kMissing;
    } else {
      ++stored_count;
    }
  }
  if (stored_count > 0 && stored_count == parity.stored_disk_ids_size()) return replicas;
  return absl::InvalidArgumentError(absl::StrFormat(
      "stored_disk_ids must be a non-empty subset of the placement: chunk_id=%016x", chunk_id));
}

// A pending stripe that is ready for its commit.
struct VerifiedStripe {
  StripeId stripe_id = 0;
  // These two have one element for each parity member.
  std::vector<uint32_t> parity_crc32cs;
  std::vector<ReplicaList> parity_replicas;
};

// `commit` is a proto::CommitStripe or one of its further stripes.
absl::StatusOr<VerifiedStripe> ResolveCommit(const ClusterState& state, const auto& commit) {
  const Stripe* stripe = state.GetStripes().FindStripe(commit.stripe_id());
  if (stripe == nullptr || !stripe->IsPending()) {
    return absl::NotFoundError(
        absl::StrFormat("stripe is unknown or was aborted: stripe_id=%d", commit.stripe_id()));
  }
  if (commit.parities_size() != stripe->parity_count) {
    return absl::InvalidArgumentError(
        absl::StrFormat("parity count mismatch: stripe_id=%d expected_count=%d actual_count=%d",
                        commit.stripe_id(), stripe->parity_count, commit.parities_size()));
  }
  VerifiedStripe result = {.stripe_id = commit.stripe_id()};
  for (int index = 0; index < commit.parities_size(); ++index) {
    result.parity_crc32cs.push_back(commit.parities(index).crc32c());
    ASSIGN_OR_RETURN(
        result.parity_replicas.emplace_back(),
        ResolveParityReplicas(state, stripe->GetParityChunkIds()[index], commit.parities(index)));
  }
  if (stripe->IsCold()) RETURN_IF_ERROR(ValidateColdCommit(state, *stripe));
  return result;
}

// Returns the stripes of `command`, or the error that refuses it.
absl::StatusOr<std::vector<VerifiedStripe>> ValidateCommits(const ClusterState& state,
                                                            const proto::CommitStripe& command) {
  std::vector<VerifiedStripe> stripes;
  ASSIGN_OR_RETURN(stripes.emplace_back(), ResolveCommit(state, command));
  if (!state.HasFeatureLevel(kFeatureLevel5)) return stripes;
  for (const proto::CommitStripe::FurtherStripe& commit : command.further_stripes()) {
    ASSIGN_OR_RETURN(stripes.emplace_back(), ResolveCommit(state, commit));
  }
  const proto::StorageClass storage_class =
      state.GetStripes().FindStripe(command.stripe_id())->storage_class;
  absl::btree_set<ChunkId> chunk_ids;
  for (const VerifiedStripe& verified_stripe : stripes) {
    const Stripe& stripe = *state.GetStripes().FindStripe(verified_stripe.stripe_id);
    if (stripe.storage_class != storage_class || chunk_ids.contains(stripe.chunk_ids.front())) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "a further stripe is repeated or has another class: stripe_id=%d", stripe.stripe_id));
    }
    chunk_ids.insert(stripe.GetDataChunkIds().begin(), stripe.GetDataChunkIds().end());
  }
  for (const Stripe* stripe : ListReplacedStripes(state, storage_class, chunk_ids)) {
    RETURN_IF_ERROR(ValidateReleases(state, *stripe, chunk_ids, command.release()));
  }
  return stripes;
}

}  // namespace

bool ClusterState::IsEncodable(ChunkId chunk_id) const {
  const ChunkRecord* record = chunks_.FindChunk(chunk_id);
  return record != nullptr && record->is_sealed && record->length > 0 &&
         chunks_.GetOwner(chunk_id) != kStripeOwner && !unconfirmed_chunks_.contains(chunk_id) &&
         stripes_.FindPendingStripe(chunk_id) == nullptr;
}

bool ClusterState::DependsOnColdStripe(ChunkId chunk_id) const {
  const ChunkRecord& record = *chunks_.FindChunk(chunk_id);
  if (record.referenced_bytes == 0) return false;
  CopySpread spread;
  for (const Replica& replica : chunks_.GetReplicas(chunk_id)) {
    if (replica.state == ReplicaState::kGood && servers_.IsDiskAvailable(replica.disk_index)) {
      spread.AddCopy({servers_.GetServerOfDisk(replica.disk_index).rack_index});
    }
  }
  return record.is_single_copy || !kStandardRedundancy.IsSatisfied(spread);
}

size_t ClusterState::CountCollectedChunks(ChunkId chunk_id) const {
  size_t chunk_count = 1;
  for (const StripeId stripe_id : stripes_.ListStripesOfChunk(chunk_id)) {
    const Stripe& stripe = *stripes_.FindStripe(stripe_id);
    const bool is_referenced = std::ranges::any_of(stripe.GetDataChunkIds(), [&](ChunkId id) {
      return chunks_.FindChunk(id)->referenced_bytes != 0;
    });
    if (!is_referenced) chunk_count += stripe.chunk_ids.size() - 1;
  }
  return chunk_count;
}

absl::Status ClusterState::StartStripe(const proto::StartStripe& command) {
  RETURN_IF_ERROR(CheckNotFrozen());
  ASSIGN_OR_RETURN(Stripe stripe,
                   MakeStripe(log_index_, command.code(), command.data_chunk_ids_size(),
                              command.parity_placements_size()));
  RETURN_IF_ERROR(ValidateDataMembers(*this, command));
  std::vector<DiskList> parity_disks;
  if (stripe.IsCold()) {
    ASSIGN_OR_RETURN(const DiskList disks, ResolveColdParityDisks(servers_, stripe, command));
    for (const DiskIndex disk : disks) parity_disks.push_back({disk});
  }
  for (const proto::StartStripe::ParityPlacement& placement : command.parity_placements()) {
    if (!stripe.IsCold()) {
      const auto disks = ResolveSafeDisks(placement.disk_ids());
      if (!disks)
        return absl::UnavailableError("the disks chosen for parity are no longer writable");
      parity_disks.emplace_back(disks->begin(), disks->end());
    }
    const DiskId staging_disk_id = placement.staging_disk_id();
    if (staging_disk_id != 0) RETURN_IF_ERROR(ResolveDisk(staging_disk_id).status());
    stripe.staging_disk_ids.push_back(staging_disk_id);
  }

  stripe.chunk_ids.assign(command.data_chunk_ids().begin(), command.data_chunk_ids().end());
  for (const auto& disks : parity_disks)
    stripe.chunk_ids.push_back(CreateChunk(disks, kStripeOwner));
  AddStripe(std::move(stripe));
  return absl::OkStatus();
}

absl::Status ClusterState::CommitStripe(const proto::CommitStripe& command) {
  RETURN_IF_ERROR(CheckNotFrozen());
  if (const Stripe* stripe = stripes_.FindStripe(command.stripe_id());
      stripe != nullptr && !stripe->IsPending()) {
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const std::vector<VerifiedStripe> verified_stripes,
                   ValidateCommits(*this, command));
  for (const auto& [stripe_id, parity_crc32cs, parity_replicas] : verified_stripes) {
    Stripe stripe = ExtractStripe(stripe_id);
    uint32_t parity_length = 0;
    for (const ChunkId chunk_id : stripe.GetDataChunkIds()) {
      parity_length = std::max<uint32_t>(parity_length, chunks_.FindChunk(chunk_id)->length);
      const Stripe* replaced_stripe = stripes_.FindCommittedStripe(chunk_id, stripe.storage_class);
      if (replaced_stripe == nullptr) continue;
      const auto is_omitted = [&](ChunkId id) {
        return std::ranges::count(stripe.chunk_ids, id) == 0;
      };
      if (command.holds_replaced_members() || stripe.IsCold()) {
        HoldStripeForBackup(*replaced_stripe);
        // Once the members are in several stripes, a purge can drop one of those without a hold.
        const bool is_divided =
            HasFeatureLevel(kFeatureLevel5) &&
            std::ranges::any_of(replaced_stripe->GetDataChunkIds(), [&](ChunkId id) {
              return chunks_.GetOwner(id) != kStripeOwner && is_omitted(id);
            });
        // In a backup, the single copies that stay also depend on the members that leave.
        for (const ChunkId member_id : replaced_stripe->GetDataChunkIds()) {
          if (is_divided || (stripe.IsCold() && is_omitted(member_id)))
            HoldChunkForBackup(member_id);
        }
      }
      DropStripe(replaced_stripe->stripe_id);
    }
    for (size_t index = 0; index < stripe.parity_count; ++index) {
      const ChunkId chunk_id = stripe.GetParityChunkIds()[index];
      chunks_.SetCommittedPrefix(chunk_id, parity_length, parity_crc32cs[index]);
      chunks_.SetReplicas(chunk_id, parity_replicas[index]);
      chunks_.SealChunk(chunk_id);
    }
    for (const ChunkId chunk_id : stripe.chunk_ids) NotifyChunkChanged(chunk_id);
    stripe.commit_log_index = log_index_;
    AddStripe(std::move(stripe));
  }
  return absl::OkStatus();
}

absl::Status ClusterState::RemoveStripe(const proto::RemoveStripe& command) {
  RETURN_IF_ERROR(CheckNotFrozen());
  const Stripe* stripe = stripes_.FindStripe(command.stripe_id());
  if (stripe == nullptr) return absl::OkStatus();
  if (!stripe->IsPending() && HasFeatureLevel(kFeatureLevel5)) {
    RETURN_IF_ERROR(ValidateReleases(*this, *stripe, {}, command.release()));
    if (stripe->IsCold() || command.holds_members()) {
      for (const ChunkId chunk_id : stripe->chunk_ids) HoldChunkForBackup(chunk_id);
    }
  } else if (!stripe->IsPending() && stripe->IsCold()) {
    for (const ChunkId chunk_id : stripe->GetDataChunkIds()) {
      if (!DependsOnColdStripe(chunk_id)) continue;
      return absl::FailedPreconditionError(absl::StrFormat(
          "a chunk without three copies depends on the stripe: stripe_id=%d chunk_id=%016x",
          command.stripe_id(), chunk_id));
    }
    HoldStripeForBackup(*stripe);
  }
  DropStripe(command.stripe_id());
  return absl::OkStatus();
}

void ClusterState::AddStripe(Stripe stripe) {
  for (const auto& replica : ListStagingReplicas(stripe)) repair_targets_.insert(replica);
  stripes_.AddStripe(std::move(stripe));
}

Stripe ClusterState::ExtractStripe(StripeId stripe_id) {
  Stripe stripe = stripes_.ExtractStripe(stripe_id);
  for (const auto& [chunk_id, disk_index] : ListStagingReplicas(stripe)) {
    repair_targets_.erase({chunk_id, disk_index});
    if (!servers_.GetServerOfDisk(disk_index).is_removed) ScheduleDeletion(chunk_id, disk_index, 0);
  }
  stripe.staging_disk_ids = std::vector<DiskId>();
  return stripe;
}

std::vector<std::pair<ChunkId, DiskIndex>> ClusterState::ListStagingReplicas(
    const Stripe& stripe) const {
  std::vector<std::pair<ChunkId, DiskIndex>> replicas;
  for (size_t index = 0; index < stripe.staging_disk_ids.size(); ++index) {
    if (stripe.staging_disk_ids[index] == 0) continue;
    const ChunkId chunk_id = stripe.GetParityChunkIds()[index];
    const std::optional<DiskIndex> disk_index = servers_.FindDisk(stripe.staging_disk_ids[index]);
    if (disk_index && !chunks_.FindReplica(chunk_id, *disk_index)) {
      replicas.emplace_back(chunk_id, *disk_index);
    }
  }
  return replicas;
}

void ClusterState::HoldStripeForBackup(const Stripe& stripe) {
  // A later purge of the referenced members would leave the single copies of a backup undecodable.
  const bool holds_all_members = stripe.IsCold() && HasFeatureLevel(kFeatureLevel5);
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    if (holds_all_members || chunks_.GetOwner(chunk_id) == kStripeOwner)
      HoldChunkForBackup(chunk_id);
  }
}

void ClusterState::DropStripe(StripeId stripe_id) {
  const Stripe stripe = ExtractStripe(stripe_id);
  if (stripe.IsPending()) {
    for (const ChunkId chunk_id : stripe.GetParityChunkIds()) chunks_.SealChunk(chunk_id);
  }
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    collection_candidates_.push_back(chunk_id);
    NotifyChunkChanged(chunk_id);
  }
  const ChunkId parity_id = stripe.chunk_ids.back();
  if (backup_holds_.IsHeld(parity_id) || member_holds_.IsHeld(parity_id))
    retired_stripes_.AddStripe(stripe, /*is_persistent=*/HasFeatureLevel(kFeatureLevel5));
}

bool ClusterState::VacateStripeMember(ChunkId chunk_id) {
  const StripeTable::StripeIdList stripe_ids = stripes_.ListStripesOfChunk(chunk_id);
  if (stripe_ids.empty()) return false;
  if (chunks_.GetOwner(chunk_id) == kStripeOwner) return true;
  chunks_.SetOwner(chunk_id, kStripeOwner);
  const auto is_vacant = [&](ChunkId id) { return chunks_.GetOwner(id) == kStripeOwner; };
  for (const StripeId stripe_id : stripe_ids) {
    if (std::ranges::all_of(stripes_.FindStripe(stripe_id)->GetDataChunkIds(), is_vacant)) {
      DropStripe(stripe_id);
    } else {
      stripes_.RecordVacancy(stripe_id, time_unix_ms_);
    }
  }
  return true;
}

}  // namespace rackfs
