#include "master/control/liveness/rollback_detector.h"

#include <algorithm>
#include <vector>

#include <spdlog/spdlog.h>

#include "common/status.h"
#include "paxos/protocol.h"

namespace rackfs {
namespace {

// A foreign chunkserver that has been silent for this long counts as stopped.
constexpr Duration kForeignServerTimeout = 2s;

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kStampInterval = 1s;

// Shorter than the timeout of a client's first attempt.
constexpr Duration kAcceptanceTimeout = 1s;

bool IsServerRemoved(const ServerTable& servers, const std::string& name) {
  if (servers.FindServer(name)) return false;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    if (servers.GetServer(index).name == name) return true;
  }
  return false;
}

}  // namespace

std::string FindStampConflict(const proto::LeaderStamp& stamp, const ClusterState& state,
                              const Leadership& leadership, LogIndex applied_log_index,
                              std::optional<Ballot> entry_ballot) {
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
  if (!entry_ballot || entry_ballot->boot_id == ballot.boot_id) return "";
  return absl::StrFormat("log_index=%d server_ballot_boot_id=%016x master_ballot_boot_id=%016x",
                         stamp.applied_log_index(), ballot.boot_id, entry_ballot->boot_id);
}

bool HasStampedServer(const ClusterState& state) {
  // Leaders of earlier releases can have used every disk without sending a stamp.
  if (state.GetFeatureLevel() < kFeatureLevel3) return false;
  const ServerTable& servers = state.GetServers();
  // A disk stores a stamp before it is reconciled, and receives chunks only afterwards.
  for (DiskIndex disk = 0; disk < servers.GetDiskCount(); ++disk) {
    if (servers.GetDisk(disk).is_reconciled) return true;
  }
  return state.GetChunks().GetChunkCount() > 0;
}

RollbackDetector::RollbackDetector(LeaderContext& context) : context_(context) {
  const ClusterState& state = context_.GetState();
  // The stamps need not reveal a restore: the lost history may have sent none.
  if (state.GetHistoryId() != 0 && !context_.IsFrozen() &&
      state.GetRestoreEpoch() != context_.GetLeadership().restore_epoch) {
    context_.SetFreezing(true);
    context_.Spawn(FreezeRestoredCluster());
  }
  context_.Spawn(MonitorMembers());
  context_.Spawn(SendStampsPeriodically());
}

bool RollbackDetector::CheckStamp(const std::string& server_name, const proto::LeaderStamp& stamp) {
  // A removed server takes no part in changes, so its stamp can reveal a rollback but exclude none.
  has_checked_stamp_ = has_checked_stamp_ || !IsServerRemoved(context_.GetServers(), server_name);
  if (FindConflict(stamp).empty()) return true;
  if (stamp.history_id() == context_.GetState().GetHistoryId()) {
    highest_epoch_ = std::max(highest_epoch_, stamp.epoch());
  } else {
    foreign_server_name_ = server_name;
    foreign_server_time_ = context_.GetTime();
  }
  if (!context_.IsFrozen()) {
    context_.SetFreezing(true);
    context_.Spawn(ConfirmRollback(server_name, stamp));
  }
  return false;
}

Task<absl::Status> RollbackDetector::AcceptRestore(
    std::function<absl::Status()> check_precondition) {
  CO_RETURN_IF_ERROR(check_precondition());
  if (!foreign_server_name_.empty() &&
      context_.GetTime() < foreign_server_time_ + kForeignServerTimeout) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "a chunkserver holds the data of another master group; restore that group's state, or stop "
        "the chunkserver: server=%s",
        foreign_server_name_));
  }
  if (const std::string name = FindMemberWithLostCommits(); !name.empty()) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "a master holds acknowledged changes that the others have lost; run `master-state recover` "
        "on it to keep them, or stop it and empty its data directory: master=%s",
        name));
  }
  if (!context_.IsFrozen()) {
    co_return context_.is_history_confirmed ? absl::OkStatus() : CheckServerHasReported();
  }
  if (context_.GetState().GetFreezeReason().empty()) {
    co_return absl::UnavailableError("the leader is still examining a possible rollback");
  }
  // ExpiryManager ends the sessions of a frozen cluster. The lost history may have published their
  // staging files, so these must be released before StartEpoch, which cancels pending deletions.
  const auto is_ready = [this] {
    return !context_.master.HasClientState() && CheckServerHasReported().ok();
  };
  const TimePoint deadline = context_.GetTime() + kAcceptanceTimeout;
  while (!is_ready() && context_.GetTime() < deadline) {
    if (!co_await context_.Sleep(kRetryInterval)) co_return context_.CheckActive();
  }
  if (!context_.IsFrozen()) co_return absl::OkStatus();
  if (context_.master.HasClientState()) {
    co_return MakeOverloadedError("the restored sessions have not ended yet", kRetryInterval);
  }
  CO_RETURN_IF_ERROR(CheckServerHasReported());
  CO_RETURN_IF_ERROR(check_precondition());
  proto::ClusterCommand command;
  command.mutable_start_epoch()->set_epoch(
      std::max(highest_epoch_, context_.GetState().GetEpoch()) + 1);
  command.mutable_start_epoch()->set_restore_epoch(context_.GetLeadership().restore_epoch);
  spdlog::warn("accepting the restored master state: epoch={}", command.start_epoch().epoch());
  co_return (co_await context_.Propose(std::move(command))).status();
}

absl::Status RollbackDetector::CheckServerHasReported() const {
  if (has_checked_stamp_ || context_.GetServers().GetServerCount() == 0) return absl::OkStatus();
  return WithReason(
      absl::UnavailableError("no chunkserver has reported its epoch; start the chunkservers"),
      ErrorReason::kTooFewRacks);
}

std::string RollbackDetector::FindConflict(const proto::LeaderStamp& stamp) const {
  const ReplicatedLog& log = context_.master.GetLog();
  return FindStampConflict(stamp, context_.GetState(), context_.GetLeadership(),
                           log.GetAppliedIndex(), log.FindAppliedBallot(stamp.applied_log_index()));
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
  context_.SetFreezing(false);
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
    if (reason.empty() || context_.IsFrozen()) continue;
    context_.SetFreezing(true);
    // A failed proposal is repeated in the next iteration.
    (co_await Freeze(std::move(reason))).IgnoreError();
    context_.SetFreezing(false);
  }
}

Task<> RollbackDetector::SendStampsPeriodically() {
  const DiskCatalog& catalog = context_.GetCatalog();
  const auto is_healthy = [&](DiskIndex disk) {
    return disk < catalog.GetDiskCount() &&
           catalog.GetDisk(disk).condition == DiskCondition::kHealthy;
  };
  ServerIndex server = 0;
  while (co_await context_.Sleep(kStampInterval)) {
    if (context_.master.GetLog().GetAppliedIndex() == stamped_log_index_) continue;
    const ServerTable& servers = context_.GetServers();
    for (size_t count = 0; count < servers.GetServerCount(); ++count) {
      server = (server + 1) % servers.GetServerCount();
      const std::vector<DiskIndex>& disks = servers.GetServer(server).disks;
      const auto disk = std::ranges::find_if(disks, is_healthy);
      if (disk == disks.end()) continue;
      // A server that does not answer must not delay the next one.
      context_.Spawn(SendStamp(*disk));
      break;
    }
  }
}

Task<> RollbackDetector::SendStamp(DiskIndex disk) {
  const LogIndex log_index = context_.master.GetLog().GetAppliedIndex();
  if (!(co_await context_.SendStamp(disk)).ok()) co_return;
  stamped_log_index_ = std::max(stamped_log_index_, log_index);
}

Task<> RollbackDetector::FreezeRestoredCluster() {
  while (!(co_await Freeze("the masters were restored and may have lost recent changes")).ok()) {
    if (!co_await context_.Sleep(kRetryInterval)) co_return;
  }
  context_.SetFreezing(false);
}

Task<absl::Status> RollbackDetector::Freeze(std::string reason) {
  proto::ClusterCommand command;
  command.mutable_freeze_cluster()->set_reason(reason);
  CO_RETURN_IF_ERROR((co_await context_.Propose(std::move(command))).status());
  spdlog::error("the cluster is frozen: {}", reason);
  co_return absl::OkStatus();
}

}  // namespace rackfs
