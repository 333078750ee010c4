#include "master/control/liveness/history_confirmer.h"

#include <algorithm>

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "master/control/leader_term.h"
#include "master/control/liveness/backup_order.h"
#include "master/restore/server_quorum.h"
#include "metadata/cluster/redundancy_policy.h"
#include "paxos/protocol.h"

namespace rackfs {
namespace {

constexpr Duration kPollInterval = 50ms;

// Shorter than the timeout of a client's first attempt.
constexpr Duration kAcceptanceTimeout = 1s;

// Covers the reply to a heartbeat in the largest cluster, the sync and the next heartbeat.
constexpr Duration kStampTimeout = 5s;

uint64_t GetStampRestoreEpoch(const proto::Heartbeat& heartbeat) {
  return paxos::GetRestoreEpoch({.round = heartbeat.highest_stamp().ballot_round()});
}

// A server before release 0.4.0 reports only the stamp that it has accepted, which it stores at
// once. It must count, so that the masters reach the migration, which names it.
bool HasStoredEpoch(const proto::Heartbeat& heartbeat, const ClusterState& state) {
  return state.GetEpoch() == (heartbeat.has_stored_stamp() ? heartbeat.stored_stamp().epoch()
                                                           : heartbeat.highest_stamp().epoch());
}

// Repeats `check` while it returns Unavailable, for at most `timeout`.
Task<absl::Status> WaitUntilAvailable(LeaderContext& context, Duration timeout,
                                      std::function<absl::Status()> check) {
  const TimePoint deadline = context.GetTime() + timeout;
  do {
    const absl::Status status = check();
    if (!absl::IsUnavailable(status) || context.GetTime() >= deadline) co_return status;
  } while (co_await context.Sleep(kPollInterval));
  co_return context.CheckActive();
}

absl::Status MakeQuorumError(const std::string& message) {
  return WithReason(absl::UnavailableError(message), ErrorReason::kTooFewRacks);
}

}  // namespace

void HistoryConfirmer::UpdateEvidence(LeaderTerm* term) {
  // A confirmed leader that hears a conflicting stamp freezes the cluster.
  if (!AllowsChanges(master_.GetRestoreState())) UpdateConfirmation(term);
  UpdateAcceptedEpoch();
  if (term == nullptr) return;
  const RestoreState state = master_.GetRestoreState();
  // An earlier stamp would make a formatted server a witness of a state that may be rolled back.
  const bool sends_stamp =
      term->CheckReady().ok() && (AllowsChanges(state) || state == RestoreState::kReported);
  liveness_.GetReceiver().SetStamp(sends_stamp ? std::optional(term->GetContext().CreateStamp())
                                               : std::nullopt);
  if (sends_stamp && !is_leader_recorded_) is_leader_recorded_ = IsLeaderRecorded(*term);
}

bool HistoryConfirmer::IsLeaderRecorded(LeaderTerm& term) const {
  const Leadership& leadership = term.GetContext().GetLeadership();
  const auto has_first_entry = [&](const MemberStatus& member) {
    return member.durable_log_index >= leadership.first_log_index;
  };
  const auto has_stored_ballot = [&](const proto::Heartbeat& heartbeat) {
    // Release 0.4.0 reports only the ballot that it has accepted, which it stores within a second.
    const uint64_t round = heartbeat.stored_stamp().ballot_round();
    return (round != 0 ? round : heartbeat.highest_stamp().ballot_round()) >=
           leadership.ballot.round;
  };
  return std::ranges::all_of(master_.GetLog().GetMemberStatuses(), has_first_entry) ||
         IsQuorum(ListReports(), has_stored_ballot);
}

void HistoryConfirmer::EndTerm() {
  is_leader_recorded_ = false;
  master_.GetRestoreEvidence().is_rollback_suspected = false;
  liveness_.GetReceiver().SetStamp(std::nullopt);
  liveness_.GetReceiver().ClearStampRecipients();
}

void HistoryConfirmer::UpdateConfirmation(LeaderTerm* term) {
  RestoreEvidence& evidence = master_.GetRestoreEvidence();
  const Reports reports = ListReports();
  const proto::Heartbeat* newer_server = FindServerOfNewerGroup(reports);
  if (newer_server != nullptr && !evidence.is_superseded) {
    spdlog::error("these masters were superseded by a restore: chunkserver={}",
                  newer_server->name());
  }
  evidence.is_superseded = newer_server != nullptr;
  evidence.superseding_epoch = 0;
  if (newer_server != nullptr) {
    const uint64_t epoch = GetStampRestoreEpoch(*newer_server);
    if (HasQuorumOfRestore(reports, epoch)) evidence.superseding_epoch = epoch;
  }

  // A confirmed peer has neither restarted nor been isolated since its quorum, which keeps the
  // restart of one master from stopping a cluster that has lost many chunkservers. The live ones
  // still report first.
  const bool has_confirmed_peer = liveness_.HasConfirmedPeer();
  evidence.has_quorum_reported =
      evidence.confirmed_history_version == master_.GetHistoryVersion() ||
      HasQuorumReported(reports) || (has_confirmed_peer && liveness_.HasHeardLiveServers());
  evidence.has_witness =
      accepted_history_version_ == master_.GetHistoryVersion() || HasWitness(reports);

  if (term != nullptr) {
    if (!term->CheckReady().ok()) return;
    // ServerMonitor checks only the servers that are still heard, and only at its next refresh.
    for (const Report& report : reports) term->GetRollbackDetector().CheckStamp(*report.heartbeat);
  }
  if (master_.GetRestoreState() != RestoreState::kReported) return;
  const auto has_stored_epoch = [&](const proto::Heartbeat& heartbeat) {
    return HasStoredEpoch(heartbeat, master_.GetClusterState());
  };
  if (has_confirmed_peer || (term != nullptr && IsQuorum(reports, has_stored_epoch))) {
    evidence.confirmed_history_version = master_.GetHistoryVersion();
  }
}

void HistoryConfirmer::UpdateAcceptedEpoch() {
  RestoreEvidence& evidence = master_.GetRestoreEvidence();
  const uint64_t epoch = master_.GetLog().GetRestoreEpoch();
  // Another restore, which chunkservers obey, can have the epoch of a pending one.
  if (evidence.is_superseded || master_.GetClusterState().GetRestoreEpoch() != epoch) {
    evidence.accepted_epoch = 0;
  } else if (evidence.accepted_epoch != epoch && IsRestoreAccepted(epoch)) {
    evidence.accepted_epoch = epoch;
  }
}

bool HistoryConfirmer::IsRestoreAccepted(uint64_t restore_epoch) const {
  const Reports reports = ListReports();
  if (HasQuorumOfRestore(reports, restore_epoch)) return true;
  // Beside a lost rack, one old or empty disk can leave too few stamps. A new epoch makes all disks
  // unreconciled, and only a leader whose acceptance has succeeded reconciles one.
  const auto has_epoch = [&](const Report& report) {
    return GetStampRestoreEpoch(*report.heartbeat) == restore_epoch;
  };
  return std::ranges::any_of(reports, has_epoch) &&
         HasReconciledDisk(master_.GetClusterState().GetServers());
}

bool HistoryConfirmer::HasQuorumOfRestore(Reports reports, uint64_t restore_epoch) const {
  for (Report& report : reports) report.is_current = true;
  return IsQuorum(reports, [&](const proto::Heartbeat& heartbeat) {
    return GetStampRestoreEpoch(heartbeat) == restore_epoch;
  });
}

HistoryConfirmer::Reports HistoryConfirmer::ListReports() const {
  const ClusterState& state = master_.GetClusterState();
  Reports reports;
  const auto add_report = [&](ServerIndex index, std::shared_ptr<const proto::Heartbeat> heartbeat,
                              bool is_current) {
    const uint64_t history_id = heartbeat->highest_stamp().history_id();
    if (history_id != 0 && history_id != state.GetHistoryId()) return;
    reports.push_back({index, std::move(heartbeat), is_current});
  };
  for (const auto& heartbeat : liveness_.GetUnregisteredHeartbeats()) {
    if (const auto index = FindKnownServer(state.GetServers(), *heartbeat)) {
      add_report(*index, heartbeat, /*is_current=*/true);
    }
  }
  for (ServerIndex index = 0; index < state.GetServers().GetServerCount(); ++index) {
    if (auto heartbeat = liveness_.GetHeartbeat(index)) {
      add_report(index, std::move(heartbeat), liveness_.IsHeardSinceIsolation(index));
    }
  }
  return reports;
}

bool HistoryConfirmer::IsQuorum(const Reports& reports,
                                absl::FunctionRef<bool(const proto::Heartbeat&)> is_member) const {
  const ClusterState& state = master_.GetClusterState();
  std::vector<bool> members(state.GetServers().GetServerCount());
  for (const Report& report : reports) {
    if (report.is_current && is_member(*report.heartbeat)) members[report.server_index] = true;
  }
  return IsServerQuorum(state.GetServers(), state.GetChunks(),
                        [&](ServerIndex index) -> bool { return members[index]; });
}

bool HistoryConfirmer::HasQuorumReported(const Reports& reports) const {
  const ClusterState& state = master_.GetClusterState();
  // A server that has lost its stamp counts, because waiting cannot recover the stamp.
  return kStandardRedundancy.HasEnoughRacks(state.GetServers().GetRackCount()) &&
         IsQuorum(reports, [](const proto::Heartbeat& /*heartbeat*/) { return true; });
}

bool HistoryConfirmer::HasWitness(const Reports& reports) const {
  return std::ranges::any_of(reports, [&](const Report& report) {
    return CanConfirmHistory(*report.heartbeat, master_.GetClusterState());
  });
}

const proto::Heartbeat* HistoryConfirmer::FindServerOfNewerGroup(const Reports& reports) const {
  const ClusterState& state = master_.GetClusterState();
  const uint64_t restore_epoch = master_.GetLog().GetRestoreEpoch();
  uint64_t min_restore_epoch = restore_epoch + (state.GetRestoreEpoch() == restore_epoch ? 1 : 0);
  const proto::Heartbeat* result = nullptr;
  for (const auto& [server_index, heartbeat, is_current] : reports) {
    if (heartbeat->highest_stamp().epoch() > state.GetEpoch() &&
        GetStampRestoreEpoch(*heartbeat) >= min_restore_epoch) {
      min_restore_epoch = GetStampRestoreEpoch(*heartbeat) + 1;
      result = heartbeat.get();
    }
  }
  return result;
}

absl::Status HistoryConfirmer::CheckNotSuperseded(const Reports& reports) const {
  const proto::Heartbeat* heartbeat = FindServerOfNewerGroup(reports);
  if (heartbeat == nullptr) return absl::OkStatus();
  if (master_.GetClusterState().GetRestoreEpoch() == master_.GetLog().GetRestoreEpoch()) {
    return absl::FailedPreconditionError(
        "these masters were superseded by a restore; stop them, or, if the newer group is lost, "
        "run `master-state recover` on one of them: chunkserver=" +
        heartbeat->name());
  }
  // Masters and clients take the greater restore epoch for the newer group, so an acceptance must
  // not give up a group with a greater or equal one.
  return absl::FailedPreconditionError(absl::StrFormat(
      "a restore with the same or a later time has been accepted; stop these masters, or, if the "
      "masters of that restore are given up, repeat this one with --min-restore-epoch %d: "
      "chunkserver=%s",
      GetStampRestoreEpoch(*heartbeat) + 1, heartbeat->name()));
}

absl::Status HistoryConfirmer::CheckNoLaterBackup(const Reports& reports) const {
  const ClusterState& state = master_.GetClusterState();
  const bool is_restore_pending = state.GetRestoreEpoch() != master_.GetLog().GetRestoreEpoch();
  for (const auto& [server_index, heartbeat, is_current] : reports) {
    const proto::LeaderStamp& stamp = heartbeat->highest_stamp();
    if (!NamesLaterBackup(stamp, state, is_restore_pending)) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "the state of the masters is older than their last backup; restore that backup, or give it "
        "up with --discard-later-backup: backup_time=%s chunkserver=%s",
        absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(stamp.backup_unix_ms()),
                         absl::UTCTimeZone()),
        heartbeat->name()));
  }
  return absl::OkStatus();
}

absl::Status HistoryConfirmer::CheckAcceptable(
    LeaderTerm& term, const proto::AdministrationRequest::AcceptRestore& request) const {
  const Reports reports = ListReports();
  RETURN_IF_ERROR(CheckNotSuperseded(reports));
  RETURN_IF_ERROR(term.GetRollbackDetector().CheckNoOtherHistory());
  for (const Report& report : reports) term.GetRollbackDetector().CheckStamp(*report.heartbeat);
  const RestoreState state = master_.GetRestoreState();
  if (state == RestoreState::kFreezing || state == RestoreState::kSuperseded) {
    return CheckAdmitsCommands(state);
  }
  if (AllowsChanges(state)) return absl::OkStatus();
  if (!master_.GetClusterState().GetFreezeReason().empty()) {
    if (!request.discards_later_backup()) RETURN_IF_ERROR(CheckNoLaterBackup(reports));
    RETURN_IF_ERROR(term.GetRollbackDetector().CheckKeysRevoked());
    // ExpiryManager ends the sessions of a frozen cluster. The lost history may have published
    // their staging files, so these must be released before StartEpoch, which cancels pending
    // deletions.
    if (master_.HasClientState()) {
      return MakeOverloadedError("the restored sessions have not ended yet", kPollInterval);
    }
  }
  if (request.skips_quorum() || HasQuorumReported(reports)) return absl::OkStatus();
  return MakeQuorumError(
      "too few chunkservers have reported their epoch; start the chunkservers, or, if they are "
      "lost, pass --without-quorum");
}

Task<absl::Status> HistoryConfirmer::AcceptRestore(
    LeaderTerm& term, proto::AdministrationRequest::AcceptRestore request) {
  LeaderContext& context = term.GetContext();
  const auto check_acceptable = [&] { return CheckAcceptable(term, request); };
  CO_RETURN_IF_ERROR(co_await WaitUntilAvailable(context, kAcceptanceTimeout, check_acceptable));
  if (!master_.GetClusterState().GetFreezeReason().empty()) {
    CO_RETURN_IF_ERROR(co_await term.GetRollbackDetector().StartEpoch());
  }
  if (IsAwaitingServerQuorum(master_.GetRestoreState())) {
    accepted_history_version_ = master_.GetHistoryVersion();
    if (request.skips_quorum()) {
      master_.GetRestoreEvidence().has_quorum_reported = true;
      master_.GetRestoreEvidence().confirmed_history_version = accepted_history_version_;
    }
  }
  const auto check_confirmed = [&] {
    const RestoreState state = context.GetRestoreState();
    if (AllowsChanges(state) || state == RestoreState::kMigrating)
      return CheckAdmitsCommands(state);
    return MakeQuorumError(
        "too few chunkservers have stored the new epoch; start the chunkservers, or, if they are "
        "lost, pass --without-quorum");
  };
  co_return co_await WaitUntilAvailable(context, kAcceptanceTimeout, check_confirmed);
}

Task<absl::Status> HistoryConfirmer::WaitForBackupStamp(LeaderTerm& term) {
  // The time only identifies the last backup, which may be a later one by now.
  const auto has_stored_backup = [&](const proto::Heartbeat& heartbeat) {
    const ClusterState& state = master_.GetClusterState();
    return heartbeat.stored_stamp().epoch() == state.GetEpoch() &&
           heartbeat.stored_stamp().backup_unix_ms() ==
               state.GetBackupHolds().GetLastBackupUnixMs();
  };
  const auto check_stored = [&] {
    if (master_.GetRestoreState() == RestoreState::kFrozen ||
        IsQuorum(ListReports(), has_stored_backup)) {
      return absl::OkStatus();
    }
    return MakeQuorumError("too few chunkservers have stored the time of the backup");
  };
  co_return co_await WaitUntilAvailable(term.GetContext(), kStampTimeout, check_stored);
}

Task<absl::Status> HistoryConfirmer::WaitForLeaderStamp(LeaderTerm& term) {
  const auto check_stored = [&] {
    if (!IsLeaderStampPending()) return absl::OkStatus();
    return MakeQuorumError(
        "a master is down, and too few chunkservers have recorded the new leader");
  };
  co_return co_await WaitUntilAvailable(term.GetContext(), kStampTimeout, check_stored);
}

Task<absl::Status> HistoryConfirmer::WaitForRevocationStamp(LeaderTerm& term) {
  const auto is_running = [&](const proto::Heartbeat& heartbeat) {
    return liveness_.FindRecentHeartbeat(heartbeat.name()) != nullptr;
  };
  const std::span<const uint64_t> initial_ids = master_.GetRevokedKeyIds();
  if (initial_ids.empty()) co_return absl::OkStatus();
  const uint64_t key_id = initial_ids.back();
  const auto has_stored_revocation = [&](const proto::Heartbeat& heartbeat) {
    const std::span<const uint64_t> ids = master_.GetRevokedKeyIds();
    const auto position = std::ranges::find(ids, key_id);
    return position == ids.end() ||
           std::count(position, ids.end(), heartbeat.stored_stamp().last_revoked_key_id()) > 0;
  };
  const auto check_stored = [&] {
    const Reports reports = ListReports();
    // An outage of the chunkservers must not make a revocation appear to have failed.
    if (IsQuorum(reports, has_stored_revocation) || !IsQuorum(reports, is_running)) {
      return absl::OkStatus();
    }
    return MakeQuorumError("too few chunkservers have stored the revocation");
  };
  co_return co_await WaitUntilAvailable(term.GetContext(), kStampTimeout, check_stored);
}

}  // namespace rackfs
