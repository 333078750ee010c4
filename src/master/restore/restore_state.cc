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

absl::Status CheckAdmitsQueries(RestoreState state, bool needs_migration) {
  if (state != RestoreState::kReported) return CheckAdmitsCommands(state);
  return needs_migration ? CheckAdmitsCommands(RestoreState::kMigrating) : absl::OkStatus();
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
          "the cluster has not reached feature level 4 yet; upgrade or stop the masters and "
          "chunkservers of releases before 0.4.0, which the log of the leader names");
    case RestoreState::kFrozen:
    case RestoreState::kRestored:
    case RestoreState::kServing:
      break;
  }
  return absl::OkStatus();
}

}  // namespace rackfs
