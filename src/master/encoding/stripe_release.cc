#include "master/encoding/stripe_release.h"

#include <algorithm>

#include "master/control/placement/cold_layout.h"
#include "master/encoding/encoding_throttle.h"
#include "master/encoding/stripe_reclaimer.h"
#include "metadata/cluster/release_checks.h"

namespace rackfs {
namespace {

constexpr Duration kRetryInterval = 1s;
// A hold lasts until the next backup, or for trash.lifetime. A longer lifetime must not take the
// parity of the latest backup, so it can keep a vacant member beyond kMaxVacancyAge.
constexpr Duration kExpectedHoldDuration = 3 * 24h;

// True if every member is on a healthy disk, and the stripe has the spread that its class promises.
bool IsIntact(const LeaderContext& context, const Stripe& stripe) {
  ColdLayout layout(context.GetCatalog(), stripe);
  std::vector<ServerSet> server_sets;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    const DiskList disks = ListGoodDisks(context, chunk_id);
    if (disks.empty() || (stripe.IsCold() && !layout.AddMember(disks))) return false;
    server_sets.push_back(GetServerSet(context.GetCatalog(), disks));
  }
  return stripe.IsCold() || MeasureStripeSpread(server_sets) != StripeSpread::kNone;
}

// True if a data member has a surplus replica, which may be the one that the spread counts on.
bool AwaitsTrim(LeaderTerm& term, const Stripe& stripe) {
  const LeaderContext& context = term.GetContext();
  return std::ranges::any_of(stripe.GetDataChunkIds(), [&](ChunkId chunk_id) {
    const RedundancyPolicy policy(
        context.GetChunks().FindChunk(chunk_id)->is_single_copy ? 1 : kReplicaCount);
    return policy.HasSurplus(ListGoodDisks(context, chunk_id).size());
  });
}

// True if the members of the standard `stripes` are to be held for a backup. The members in
// `kept_chunk_ids` stay together in one stripe.
bool ShouldHoldMembers(LeaderTerm& term, const MasterSettings& settings,
                       std::span<const Stripe* const> stripes,
                       std::span<const ChunkId> kept_chunk_ids) {
  const ClusterState& state = term.GetContext().GetState();
  const proto::BackupProgress& backup = state.GetBackupHolds().GetProgress();
  bool may_be_in_backup = false;
  uint64_t held_bytes = term.GetParityCensus().GetTotals().held_bytes;
  for (const Stripe* stripe : stripes) {
    if (GetVacancyAge(term.GetContext(), *stripe) >=
        kMaxVacancyAge - 24h - std::min(settings.trash_lifetime, kExpectedHoldDuration)) {
      return false;
    }
    // A member that leaves a later stripe may be from one that the backup contains. After a
    // restore, absent ones are gone for good.
    const bool loses_member = std::ranges::any_of(stripe->GetDataChunkIds(), [&](ChunkId id) {
      return std::ranges::count(kept_chunk_ids, id) == 0;
    });
    may_be_in_backup |=
        state.GetBackupHolds().MayContainCommand(stripe->commit_log_index) ||
        (loses_member && backup.start_log_index() != 0 &&
         term.GetTracker().GetStripeOutages().CountAbsentMembers(stripe->stripe_id) == 0);
    for (const ChunkId chunk_id : stripe->chunk_ids) {
      if (state.GetChunks().GetOwner(chunk_id) == kStripeOwner)
        held_bytes += state.GetChunks().FindChunk(chunk_id)->length;
    }
  }
  const WritableSpace space = term.GetWritableSpace();
  return may_be_in_backup && term.GetParityCensus().HasScannedTable() && !space.is_nearly_full &&
         held_bytes <= space.byte_count / kWritableSpaceDivisor;
}

// True if one of the standard `stripes` is about to rebuild a member. Nothing could afterwards.
bool AwaitsRebuild(LeaderTerm& term, std::span<const Stripe* const> stripes) {
  return std::ranges::any_of(stripes, [&](const Stripe* stripe) {
    const size_t absent_count =
        term.GetTracker().GetStripeOutages().CountAbsentMembers(stripe->stripe_id);
    return !stripe->IsCold() && absent_count > 0 && absent_count <= stripe->parity_count;
  });
}

// True if a member has lost a healthy copy since its stripe was planned. The spread counts on it.
bool LacksCopy(const LeaderContext& context, const Stripe& stripe) {
  return std::ranges::any_of(stripe.chunk_ids, [&](ChunkId chunk_id) {
    return ListGoodDisks(context, chunk_id).size() < kReplicaCount;
  });
}

// Returns one command, or one for each stripe below feature level 5.
absl::StatusOr<std::vector<proto::ClusterCommand>> BuildCommitCommands(
    LeaderTerm& term, const MasterSettings& settings,
    const std::vector<proto::CommitStripe>& commits) {
  RETURN_IF_ERROR(term.GetContext().CheckActive());
  const ClusterState& state = term.GetContext().GetState();
  absl::btree_set<ChunkId> chunk_ids;
  proto::StorageClass storage_class = proto::STORAGE_CLASS_STANDARD;
  for (const proto::CommitStripe& commit : commits) {
    const Stripe* stripe = state.GetStripes().FindStripe(commit.stripe_id());
    if (stripe == nullptr) {
      return absl::AbortedError(
          absl::StrFormat("stripe was aborted: stripe_id=%d", commit.stripe_id()));
    }
    // Repair and moves ignore pending stripes.
    if (stripe->IsCold() && (!IsIntact(term.GetContext(), *stripe) || AwaitsTrim(term, *stripe))) {
      return absl::AbortedError(absl::StrFormat(
          "a cold stripe lacks a member or its spread, or awaits a trim: stripe_id=%d",
          commit.stripe_id()));
    }
    chunk_ids.insert(stripe->GetDataChunkIds().begin(), stripe->GetDataChunkIds().end());
    storage_class = stripe->storage_class;
  }
  const auto replaced_stripes = ListReplacedStripes(state, storage_class, chunk_ids);
  const auto lacks_copy = [&](const proto::CommitStripe& commit) {
    return LacksCopy(term.GetContext(), *state.GetStripes().FindStripe(commit.stripe_id()));
  };
  if (storage_class == proto::STORAGE_CLASS_STANDARD && !replaced_stripes.empty() &&
      std::ranges::any_of(commits, lacks_copy)) {
    return absl::AbortedError("a member of a replacement lacks three healthy copies");
  }
  ASSIGN_OR_RETURN(const proto::MemberRelease release,
                   PrepareRelease(term, replaced_stripes, chunk_ids));
  const bool holds_members = ShouldHoldMembers(
      term, settings, replaced_stripes,
      state.GetStripes().FindStripe(commits.front().stripe_id())->GetDataChunkIds());
  if (holds_members && AwaitsRebuild(term, replaced_stripes)) {
    return absl::AbortedError("a replaced stripe lacks a member that the latest backup may need");
  }
  const bool has_level_5 = state.HasFeatureLevel(kFeatureLevel5);
  std::vector<proto::ClusterCommand> commands;
  for (const proto::CommitStripe& commit : commits) {
    if (has_level_5 && !commands.empty()) {
      auto& further_stripe = *commands.front().mutable_commit_stripe()->add_further_stripes();
      further_stripe.set_stripe_id(commit.stripe_id());
      *further_stripe.mutable_parities() = commit.parities();
      continue;
    }
    proto::CommitStripe& command = *commands.emplace_back().mutable_commit_stripe();
    command = commit;
    command.set_holds_replaced_members(holds_members);
    if (has_level_5) *command.mutable_release() = release;
  }
  return commands;
}

// Returns once the earlier proposals of this term have been applied, or the term has ended.
Task<> WaitForEarlierProposals(LeaderContext& context) {
  proto::ClusterCommand no_operation;
  no_operation.mutable_seal_chunks();
  while (context.IsActive() && !(co_await context.Propose(no_operation)).ok()) {
    co_await context.Sleep(kRetryInterval);
  }
}

}  // namespace

absl::StatusOr<proto::MemberRelease> PrepareRelease(LeaderTerm& term,
                                                    std::span<const Stripe* const> stripes,
                                                    const absl::btree_set<ChunkId>& kept_chunk_ids,
                                                    bool allows_no_parity) {
  const LeaderContext& context = term.GetContext();
  const ClusterState& state = context.GetState();
  absl::btree_set<DiskId> healthy_disk_ids;
  const auto record_if_healthy = [&](DiskIndex disk) {
    if (context.GetCatalog().GetDisk(disk).condition != DiskCondition::kHealthy) return false;
    healthy_disk_ids.insert(context.GetDiskId(disk));
    return true;
  };
  absl::btree_set<StripeId> checked_stripe_ids;
  for (const Stripe* stripe : stripes) {
    allows_no_parity |= stripe->IsCold() && !term.GetChunkClasses().has_standard_parity;
    for (const ChunkId chunk_id : stripe->GetDataChunkIds()) {
      if (kept_chunk_ids.contains(chunk_id)) continue;
      RETURN_IF_ERROR(
          ValidateRelease(state, *stripe, chunk_id, record_if_healthy, allows_no_parity));
      if (allows_no_parity || state.GetChunks().FindChunk(chunk_id)->referenced_bytes == 0)
        continue;
      const Stripe& other_stripe = *FindStripeOfOtherClass(state, *stripe, chunk_id);
      if (checked_stripe_ids.insert(other_stripe.stripe_id).second &&
          !IsIntact(context, other_stripe)) {
        return absl::FailedPreconditionError(absl::StrFormat(
            "the other stripe of a chunk lacks a member or its spread: stripe_id=%d chunk_id=%016x",
            other_stripe.stripe_id, chunk_id));
      }
    }
  }
  proto::MemberRelease release;
  release.mutable_healthy_disk_ids()->Add(healthy_disk_ids.begin(), healthy_disk_ids.end());
  release.set_allows_no_parity(allows_no_parity);
  return release;
}

Task<bool> RemoveCommittedStripe(LeaderTerm& term, const MasterSettings& settings,
                                 StripeId stripe_id, bool allows_no_parity) {
  LeaderContext& context = term.GetContext();
  if (!context.IsActive()) co_return false;
  const Stripe* stripe = context.GetState().GetStripes().FindStripe(stripe_id);
  if (stripe == nullptr || stripe->IsPending()) co_return false;
  const auto release = PrepareRelease(term, {&stripe, 1}, {}, allows_no_parity);
  if (!release.ok()) co_return false;
  proto::ClusterCommand command;
  proto::RemoveStripe& removal = *command.mutable_remove_stripe();
  removal.set_stripe_id(stripe_id);
  if (context.GetState().HasFeatureLevel(kFeatureLevel5)) {
    *removal.mutable_release() = *release;
    removal.set_holds_members(ShouldHoldMembers(term, settings, {&stripe, 1}, {}));
    if (removal.holds_members() && AwaitsRebuild(term, {&stripe, 1})) co_return false;
  }
  co_return (co_await context.Propose(std::move(command))).ok();
}

Task<absl::Status> CommitStripes(LeaderTerm& term, const MasterSettings& settings,
                                 std::vector<proto::CommitStripe> commits) {
  LeaderContext& context = term.GetContext();
  CO_ASSIGN_OR_RETURN(std::vector<proto::ClusterCommand> commands,
                      BuildCommitCommands(term, settings, commits));
  std::vector<Task<absl::StatusOr<LogIndex>>> proposals;
  proposals.reserve(commands.size());
  for (proto::ClusterCommand& command : commands)
    proposals.push_back(context.Propose(std::move(command)));
  const auto results = co_await WaitForAll(context.runtime, std::move(proposals));
  absl::Status status;
  for (const absl::StatusOr<LogIndex>& result : results) status.Update(result.status());
  // The log can choose a commit after its timeout. An abort would then remove a committed stripe.
  if (!status.ok()) co_await WaitForEarlierProposals(context);
  co_return status;
}

}  // namespace rackfs
