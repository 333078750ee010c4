#pragma once

#include <cstdint>
#include <optional>

#include <absl/status/status.h>

#include "common/feature_level.h"

namespace rackfs {

// The rules of lower levels are used only to replay the logs of earlier releases.
inline constexpr FeatureLevel kMinServedFeatureLevel = kFeatureLevel4;

// What one master knows about whether its state is the latest one of the cluster.
//
//   start:     kUnconfirmed -> kReported -> kServing
//   rollback:  any state -> kFreezing -> kFrozen
//   accepted:  kFrozen -> kReported -> kRestored -> kServing
enum class RestoreState : uint8_t {
  // No server quorum or no witness has reported since the start of this master. It serves no
  // client.
  kUnconfirmed,
  // A server quorum has reported, but the leader has not checked its stamps or it has not stored
  // the current epoch. Queries are served, unless the state needs a migration.
  kReported,
  // A restore or a conflicting stamp is known, but FreezeCluster has not been applied.
  kFreezing,
  // Queries are served, and the state machine refuses changes until `accept-restore`.
  kFrozen,
  // A chunkserver obeys the masters of a later restore. This master serves no client.
  kSuperseded,
  // Confirmed, but below kMinServedFeatureLevel, to which the leader raises the cluster.
  kMigrating,
  // Like kServing, but another backup may still be restored and need replicas that this state does
  // not. Lasts until a new backup has finished, for at most `trash.lifetime`.
  kRestored,
  kServing,
};

// The inputs of ComputeRestoreState() that follow from the replicated log.
struct LoggedRestoreStatus {
  // See BatchResponse.history_version.
  uint64_t history_version = 0;
  // An operator has restored the group, and has not accepted the result.
  bool is_restore_pending = false;
  bool is_frozen = false;
  // See RestoreState::kRestored.
  bool is_restore_recent = false;
  bool needs_migration = false;
};

// The inputs of ComputeRestoreState() that a master observes. They are never stored, because any
// restart may be a rollback.
struct RestoreEvidence {
  bool has_quorum_reported = false;
  // A server has reported a stamp that could reveal a rollback, or the operator has waived that.
  bool has_witness = false;
  std::optional<uint64_t> confirmed_history_version;
  // Set only by a leader, until it has logged or refuted the rollback.
  bool is_rollback_suspected = false;
  bool is_superseded = false;
  // The restore epoch of a newer group whose stamps a server quorum has reported, or zero.
  uint64_t superseding_epoch = 0;
  // The restore epoch of this group once its acceptance is proved to have succeeded, or zero.
  uint64_t accepted_epoch = 0;
};

RestoreState ComputeRestoreState(const LoggedRestoreStatus& logged,
                                 const RestoreEvidence& evidence);

// True if the leader may change the namespace and send commands to chunkservers.
inline bool AllowsChanges(RestoreState state) {
  return state == RestoreState::kRestored || state == RestoreState::kServing;
}

// True if only chunkservers, or `accept-restore`, can end the refusal of changes.
inline bool IsAwaitingServerQuorum(RestoreState state) {
  return state == RestoreState::kUnconfirmed || state == RestoreState::kReported;
}

// Both return a retryable Unavailable that names the cause. A frozen cluster passes both, because
// its state machine decides which commands take effect.
absl::Status CheckAdmitsQueries(RestoreState state, bool needs_migration = false);
absl::Status CheckAdmitsCommands(RestoreState state);

}  // namespace rackfs
