#include "metadata/cluster/reduction_checks.h"

#include <algorithm>

#include "common/status.h"
#include "metadata/cluster/cold_spread.h"

namespace rackfs {
namespace {

absl::StatusOr<std::vector<DiskIndex>> ResolveVerifiedDisks(const ClusterState& state,
                                                            const Stripe& stripe,
                                                            const proto::ReduceCopies& command) {
  if (command.verified_disk_ids_size() != std::ssize(stripe.chunk_ids)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "each member needs one verified disk: stripe_id=%d member_count=%d disk_count=%d",
        stripe.stripe_id, stripe.chunk_ids.size(), command.verified_disk_ids_size()));
  }
  const ServerTable& servers = state.GetServers();
  std::vector<DiskIndex> disks;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    const DiskId disk_id = command.verified_disk_ids(static_cast<int>(disks.size()));
    const std::optional<DiskIndex> disk = servers.FindDisk(disk_id);
    const char* problem = nullptr;
    if (!disk || state.GetChunks().FindReplica(chunk_id, *disk) != ReplicaState::kGood) {
      problem = "has no good replica of its member";
    } else if (servers.GetDisk(*disk).is_draining) {
      problem = "is draining";
    } else if (servers.GetServerOfDisk(*disk).registration_log_index >
               command.verification_log_index()) {
      problem = "has restarted since";
    }
    if (problem != nullptr) {
      return absl::FailedPreconditionError(
          absl::StrFormat("a verified disk %s: stripe_id=%d chunk_id=%016x disk_id=%016x", problem,
                          stripe.stripe_id, chunk_id, disk_id));
    }
    disks.push_back(*disk);
  }
  RETURN_IF_ERROR(ValidateColdSpread(servers, stripe, disks));
  return disks;
}

absl::Status ValidateReducedChunk(const ClusterState& state, const Stripe& stripe,
                                  ChunkId chunk_id) {
  const char* problem = nullptr;
  if (std::ranges::count(stripe.GetDataChunkIds(), chunk_id) == 0) {
    problem = "is no data member";
  } else if (state.GetStripes().ListStripesOfChunk(chunk_id).size() > 1) {
    problem = "is in another stripe";
  } else if (std::ranges::any_of(state.GetChunks().GetReplicas(chunk_id), [&](Replica replica) {
               return state.IsRepairRunning(chunk_id, replica.disk_index);
             })) {
    problem = "has a replica under repair";
  }
  if (problem == nullptr) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "a chunk to reduce %s: stripe_id=%d chunk_id=%016x", problem, stripe.stripe_id, chunk_id));
}

}  // namespace

std::optional<const char*> FindRecoveryObstacle(const ClusterState& state, const Stripe& stripe,
                                                int64_t time_unix_ms, LogIndex replicated_log_index,
                                                uint64_t backup_lifetime_ms) {
  if (replicated_log_index < stripe.commit_log_index) return "a master is behind";
  const proto::BackupProgress& backups = state.GetBackupHolds().GetProgress();
  // An unfinished backup counts as recent, because its file may exist. So does a rollback, because
  // the lost history may have taken a backup.
  const int64_t latest_unix_ms = std::max(backups.start_unix_ms(), state.GetEpochStartUnixMs());
  const bool has_recent_backup =
      (backups.start_log_index() != 0 || state.GetEpochStartUnixMs() != 0) &&
      (time_unix_ms < latest_unix_ms ||
       static_cast<uint64_t>(time_unix_ms) - static_cast<uint64_t>(latest_unix_ms) <
           backup_lifetime_ms);
  if (has_recent_backup && backups.stored_log_index() < stripe.commit_log_index) {
    return "the next `rackfs master-state backup`";
  }
  return std::nullopt;
}

absl::StatusOr<std::vector<DiskIndex>> ValidateReduction(const ClusterState& state,
                                                         const proto::ReduceCopies& command,
                                                         int64_t time_unix_ms) {
  RETURN_IF_ERROR(state.CheckNotFrozen());
  const Stripe* stripe = state.GetStripes().FindStripe(command.stripe_id());
  if (stripe == nullptr || !stripe->IsCold() || stripe->IsPending()) {
    return absl::NotFoundError(
        absl::StrFormat("no committed cold stripe has this id: stripe_id=%d", command.stripe_id()));
  }
  if (const auto obstacle =
          FindRecoveryObstacle(state, *stripe, time_unix_ms, command.replicated_log_index(),
                               command.backup_lifetime_ms())) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "a recovery of the masters could lack the stripe: stripe_id=%d commit_log_index=%d "
        "obstacle=%s",
        stripe->stripe_id, stripe->commit_log_index, *obstacle));
  }
  for (const ChunkId chunk_id : command.chunk_ids()) {
    RETURN_IF_ERROR(ValidateReducedChunk(state, *stripe, chunk_id));
  }
  return ResolveVerifiedDisks(state, *stripe, command);
}

}  // namespace rackfs
