#include "master/restore/restore_state.h"

#include "common/clock.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr Duration kRetryDelay = 100ms;

// The reason makes a client try the other masters.
absl::Status MakeRefusal(std::string_view message) {
  return WithReason(absl::UnavailableError(std::string(message)), ErrorReason::kNotLeader);
}

}  // namespace

RestoreState ComputeRestoreState(const LoggedRestoreStatus& logged,
                                 const RestoreEvidence& evidence) {
  if (evidence.is_superseded) return RestoreState::kSuperseded;
  if (logged.is_frozen) {
    // A superseded group freezes itself, and must not serve queries after a restart.
    return logged.is_restore_pending || evidence.has_witness ? RestoreState::kFrozen
                                                             : RestoreState::kUnconfirmed;
  }
  if (logged.is_restore_pending || evidence.is_rollback_suspected) return RestoreState::kFreezing;
  if (evidence.confirmed_history_version != logged.history_version) {
    return evidence.has_quorum_reported && evidence.has_witness ? RestoreState::kReported
                                                                : RestoreState::kUnconfirmed;
  }
  if (logged.needs_migration) return RestoreState::kMigrating;
  return logged.is_restore_recent ? RestoreState::kRestored : RestoreState::kServing;
}

absl::Status CheckAdmitsQueries(RestoreState state) {
  return state == RestoreState::kReported ? absl::OkStatus() : CheckAdmitsCommands(state);
}

absl::Status CheckAdmitsCommands(RestoreState state) {
  switch (state) {
    case RestoreState::kUnconfirmed:
    case RestoreState::kReported:
      return MakeRefusal(
          "too few chunkservers have confirmed the state of this master; start the chunkservers, "
          "or, if they or their disks are lost, run `accept-restore --without-quorum`");
    case RestoreState::kFreezing:
      return MakeOverloadedError("the masters are examining a possible rollback", kRetryDelay);
    case RestoreState::kSuperseded:
      return MakeRefusal("these masters were superseded by a restore");
    case RestoreState::kMigrating:
      return MakeRefusal(
          "the cluster has not reached feature level 3 yet; upgrade and start all masters, and "
          "upgrade or stop all chunkservers. Without one of the masters, run `rackfs "
          "raise-feature-level 3`");
    case RestoreState::kFrozen:
    case RestoreState::kRestored:
    case RestoreState::kServing:
      break;
  }
  return absl::OkStatus();
}

}  // namespace rackfs
