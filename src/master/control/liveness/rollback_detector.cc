#include "master/control/liveness/rollback_detector.h"

#include <algorithm>
#include <vector>

#include <spdlog/spdlog.h>

#include "common/status.h"
#include "master/control/liveness/master_announcer.h"
#include "paxos/protocol.h"

namespace rackfs {
namespace {

// A foreign chunkserver that has been silent for this long counts as stopped.
constexpr Duration kForeignServerTimeout = 2s;

constexpr Duration kRetryInterval = 100ms;

}  // namespace

std::string FindStampConflict(const proto::LeaderStamp& stamp, const ClusterState& state,
                              const Leadership& leadership, LogIndex applied_log_index,
                              std::optional<uint64_t> entry_boot_id) {
  if (stamp.history_id() == 0) return "";
  if (stamp.history_id() != state.GetHistoryId()) {
    return absl::StrFormat("server_history_id=%016x master_history_id=%016x", stamp.history_id(),
                           state.GetHistoryId());
  }
  if (stamp.epoch() < state.GetEpoch()) return "";
  if (stamp.epoch() > state.GetEpoch()) {
    return absl::StrFormat("server_epoch=%d master_epoch=%d", stamp.epoch(), state.GetEpoch());
  }
  const Ballot ballot = {stamp.ballot_round(), stamp.ballot_boot_id()};
  // No leader of this epoch precedes the restore that started it, so another restore used it too.
  if (paxos::GetRestoreEpoch(ballot) < state.GetRestoreEpoch()) {
    return absl::StrFormat("server_restore_epoch=%d master_restore_epoch=%d",
                           paxos::GetRestoreEpoch(ballot), state.GetRestoreEpoch());
  }
  if (ballot > leadership.ballot) {
    return absl::StrFormat("server_ballot_round=%d master_ballot_round=%d", ballot.round,
                           leadership.ballot.round);
  }
  // Everything that an earlier leader applied precedes the first entry of this one.
  const LogIndex known_log_index =
      ballot == leadership.ballot ? applied_log_index : leadership.first_log_index - 1;
  if (stamp.applied_log_index() > known_log_index) {
    return absl::StrFormat("server_log_index=%d master_log_index=%d", stamp.applied_log_index(),
                           known_log_index);
  }
  // The sender appended that entry itself, but may have raised its round since its first entry.
  if (!entry_boot_id || *entry_boot_id == ballot.boot_id) return "";
  return absl::StrFormat("log_index=%d server_ballot_boot_id=%016x master_ballot_boot_id=%016x",
                         stamp.applied_log_index(), ballot.boot_id, *entry_boot_id);
}

bool HasReconciledDisk(const ServerTable& servers) {
  for (DiskIndex disk = 0; disk < servers.GetDiskCount(); ++disk) {
    if (servers.GetDisk(disk).is_reconciled) return true;
  }
  return false;
}

bool HasUsedServer(const ClusterState& state) {
  return state.GetChunks().GetChunkCount() > 0 || HasReconciledDisk(state.GetServers());
}

RollbackDetector::RollbackDetector(LeaderContext& context) : context_(context) {
  const ClusterState& state = context_.GetState();
  // The stamps need not reveal a restore: the lost history may have sent none.
  if (state.GetHistoryId() != 0 && CanStartFreeze() &&
      state.GetRestoreEpoch() != context_.GetLeadership().restore_epoch) {
    SetRollbackSuspected(true);
    context_.Spawn(FreezeRestoredCluster());
  }
  context_.Spawn(MonitorMembers());
  context_.Spawn(AnnounceMasters(context_));
}

bool RollbackDetector::CheckStamp(const std::string& server_name, const proto::LeaderStamp& stamp) {
  if (FindConflict(stamp).empty()) return true;
  if (stamp.history_id() == context_.GetState().GetHistoryId()) {
    highest_epoch_ = std::max(highest_epoch_, stamp.epoch());
  } else {
    foreign_server_name_ = server_name;
    foreign_server_time_ = context_.GetTime();
  }
  if (CanStartFreeze()) {
    SetRollbackSuspected(true);
    context_.Spawn(ConfirmRollback(server_name, stamp));
  }
  return false;
}

bool RollbackDetector::CheckHeartbeat(const proto::Heartbeat& heartbeat) {
  const ClusterState& state = context_.GetState();
  const bool is_trusted =
      CheckStamp(heartbeat) || (!state.GetFreezeReason().empty() &&
                                heartbeat.highest_stamp().history_id() == state.GetHistoryId());
  // A stamp would let a new server register during a later freeze, and vote for its acceptance.
  const bool may_be_stamped =
      context_.AllowsChanges() || context_.GetRestoreState() == RestoreState::kMigrating ||
      FindKnownServer(state.GetServers(), heartbeat) || !HasUsedServer(state);
  if (is_trusted && may_be_stamped && context_.IsActive()) {
    context_.liveness.GetReceiver().AddStampRecipient(heartbeat);
  }
  return is_trusted;
}

absl::Status RollbackDetector::CheckNoOtherHistory() const {
  if (!foreign_server_name_.empty() &&
      context_.GetTime() < foreign_server_time_ + kForeignServerTimeout) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "a chunkserver holds the data of another master group; restore that group's state, or stop "
        "the chunkserver: server=%s",
        foreign_server_name_));
  }
  if (const std::string name = FindMemberWithLostCommits(); !name.empty()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "a master holds acknowledged changes that the others have lost; run `master-state recover` "
        "on it to keep them, or stop it and empty its data directory: master=%s",
        name));
  }
  return absl::OkStatus();
}

Task<absl::Status> RollbackDetector::StartEpoch() {
  proto::ClusterCommand command;
  command.mutable_start_epoch()->set_epoch(
      std::max(highest_epoch_, context_.GetState().GetEpoch()) + 1);
  command.mutable_start_epoch()->set_restore_epoch(context_.GetLeadership().restore_epoch);
  spdlog::warn("accepting the restored master state: epoch={}", command.start_epoch().epoch());
  const uint64_t epoch = command.start_epoch().epoch();
  const absl::Status status = (co_await context_.Propose(std::move(command))).status();
  // A client repeats a slow request, and the first one may have started the same epoch meanwhile.
  const ClusterState& state = context_.GetState();
  const bool is_started = state.GetEpoch() == epoch && state.GetFreezeReason().empty();
  co_return absl::IsFailedPrecondition(status) && is_started ? absl::OkStatus() : status;
}

bool RollbackDetector::CanStartFreeze() const {
  return context_.IsActive() && context_.GetState().GetFreezeReason().empty() &&
         !context_.master.GetRestoreEvidence().is_rollback_suspected;
}

void RollbackDetector::SetRollbackSuspected(bool is_suspected) {
  // The flag may already belong to the next term.
  if (context_.IsActive())
    context_.master.GetRestoreEvidence().is_rollback_suspected = is_suspected;
}

std::string RollbackDetector::FindConflict(const proto::LeaderStamp& stamp) const {
  const ReplicatedLog& log = context_.master.GetLog();
  const LogIndex log_index = stamp.applied_log_index();
  std::optional<uint64_t> boot_id = context_.GetState().GetProposers().FindBootId(log_index);
  // Below feature level 4, only the log has it.
  if (const std::optional<Ballot> ballot = log.FindAppliedBallot(log_index))
    boot_id = ballot->boot_id;
  return FindStampConflict(stamp, context_.GetState(), context_.GetLeadership(),
                           log.GetAppliedIndex(), boot_id);
}

Task<> RollbackDetector::ConfirmRollback(std::string server_name, proto::LeaderStamp stamp) {
  // A deposed leader also sees newer stamps; the quorum check ends its term.
  do {
    const absl::Status status = co_await context_.master.WaitForReadIndex(
        context_.GetTime() + LeaderContext::kDefaultTimeout);
    if (!status.ok() || !context_.IsActive()) continue;
    const std::string conflict = FindConflict(stamp);
    if (conflict.empty()) break;
    const std::string reason = absl::StrFormat(
        "a chunkserver has seen a master state that these masters do not have: server=%s %s",
        server_name, conflict);
    if ((co_await Freeze(reason)).ok()) break;
  } while (co_await context_.Sleep(kRetryInterval));
  SetRollbackSuspected(false);
}

std::string RollbackDetector::FindMemberWithLostCommits() const {
  for (const MemberStatus& status : context_.master.GetLog().GetMemberStatuses()) {
    if (status.has_lost_commits) return status.member.name;
  }
  return "";
}

Task<> RollbackDetector::MonitorMembers() {
  while (co_await context_.Sleep(kRetryInterval)) {
    std::string reason;
    if (const std::string name = FindMemberWithLostCommits(); !name.empty()) {
      reason = "a master holds acknowledged changes that the others have lost: master=" + name;
    }
    if (const std::string name = context_.master.GetLog().GetRestoredMemberName(); !name.empty()) {
      reason = "a master has been restored into a newer group: master=" + name;
    }
    if (reason.empty() || !CanStartFreeze()) continue;
    SetRollbackSuspected(true);
    // A failed proposal is repeated in the next iteration.
    (co_await Freeze(std::move(reason))).IgnoreError();
    SetRollbackSuspected(false);
  }
}

Task<> RollbackDetector::FreezeRestoredCluster() {
  while (!(co_await Freeze("the masters were restored and may have lost recent changes")).ok()) {
    if (!co_await context_.Sleep(kRetryInterval)) co_return;
  }
  SetRollbackSuspected(false);
}

Task<absl::Status> RollbackDetector::Freeze(std::string reason) {
  proto::ClusterCommand command;
  command.mutable_freeze_cluster()->set_reason(reason);
  CO_RETURN_IF_ERROR((co_await context_.Propose(std::move(command))).status());
  spdlog::error("the cluster is frozen: {}", reason);
  co_return absl::OkStatus();
}

}  // namespace rackfs
