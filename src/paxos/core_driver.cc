#include "paxos/core_driver.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/status.h"

namespace rackfs::paxos {
namespace {

// The interval and the timeout of the disk probes of an idle master, in election timeouts.
constexpr int kProbeIntervalFactor = 5;

const char* DescribeRecovery(const Acceptor& acceptor) {
  if (acceptor.HasLostCommits()) return "holds-commits-that-the-leader-lacks";
  if (acceptor.IsRecovered()) return "recovered";
  if (acceptor.GetIntegrity() == wire::INTEGRITY_INTACT) return "unrecovered";
  return acceptor.GetIntegrity() == wire::INTEGRITY_EMPTY ? "empty" : "damaged";
}

}  // namespace

CoreDriver::CoreDriver(Runtime& runtime, RpcClient& rpc_client, LogStore& store,
                       const PaxosOptions& options, AcceptorState state)
    : runtime_(runtime),
      rpc_client_(rpc_client),
      store_(store),
      options_(options),
      core_(options.name, options.initial_members, std::move(state), runtime.GetRandom() | 1),
      change_(runtime) {
  if (options.may_lack_members) core_.WaitForExistingGroup();
  runtime.Spawn(RunTickLoop());
  runtime.Spawn(RunSendLoop());
  runtime.Spawn(RunWriteLoop());
  runtime.Spawn(RunProbeLoop());
}

Task<absl::StatusOr<wire::ConsensusReply>> CoreDriver::HandleRequest(wire::ConsensusRequest request,
                                                                     TimePoint deadline) {
  NotifyChange();
  RestartIfSuperseded(GetRestoreEpoch(Decode(request.ballot())),
                      request.envelope().accepted_epoch());
  CO_ASSIGN_OR_RETURN(wire::ConsensusReply reply, core_.HandleRequest(request));
  while (!core_.IsReplyReady(request, reply)) {
    if (core_.IsDiskFailing() || !co_await WaitForChange(deadline)) {
      co_return absl::UnavailableError(
          absl::StrFormat("log write did not complete: master=%s", options_.name));
    }
  }
  core_.CompleteReply(request, reply);
  co_return reply;
}

// This master had an empty disk when it became a member of the sender's group, so a lower epoch
// shows an old disk. The epoch alone does not show that the acceptance has succeeded. The sender
// can prove that even after the servers that this disk knows have been replaced.
void CoreDriver::RestartIfSuperseded(uint64_t sender_epoch, uint64_t accepted_epoch) {
  const Ballot ballot = core_.GetAcceptor().GetPromisedBallot();
  if (sender_epoch <= GetRestoreEpoch(ballot) || core_.GetAcceptor().GetLog().GetLastIndex() == 0 ||
      !options_.request_restart ||
      (sender_epoch != accepted_epoch && sender_epoch != options_.get_superseding_epoch()) ||
      std::exchange(is_superseded_, true)) {
    return;
  }
  spdlog::error(
      "this disk is from before an accepted restore; moving its state to superseded-{} and joining "
      "the group: name={}",
      GetRestoreEpoch(ballot), options_.name);
  options_.request_restart(RecoveredState{.promised_ballot = ballot, .is_superseded = true});
}

Duration CoreDriver::GetTickInterval() const {
  return options_.settings.election_timeout / static_cast<int64_t>(kElectionTimeoutTicks);
}

Duration CoreDriver::GetCallTimeout() const { return 5 * options_.settings.election_timeout; }

wire::Envelope CoreDriver::MakeEnvelopeFor(const Member& recipient) const {
  wire::Envelope envelope = MakeEnvelope(options_.cluster_id);
  envelope.set_recipient_name(recipient.name);
  envelope.set_restore_epoch(GetRestoreEpoch(core_.GetAcceptor().GetPromisedBallot()));
  envelope.set_accepted_epoch(options_.get_accepted_epoch());
  return envelope;
}

absl::Status CoreDriver::ValidateIncomingEnvelope(const wire::Envelope& envelope) const {
  RETURN_IF_ERROR(ValidateEnvelope(envelope, options_.cluster_id, options_.name));
  if (!envelope.has_restore_epoch()) return absl::OkStatus();
  return ValidateRestoreEpoch(GetRestoreEpoch(core_.GetAcceptor().GetPromisedBallot()),
                              envelope.restore_epoch());
}

absl::Status CoreDriver::MakeNotLeaderError() const {
  absl::Status status = WithReason(
      absl::UnavailableError(absl::StrFormat("master is not the leader: name=%s", options_.name)),
      ErrorReason::kNotLeader);
  const std::optional<Member>& leader = core_.GetLeaderMember();
  if (!leader || leader->name == options_.name) return status;
  return WithLeaderHint(std::move(status), leader->address);
}

Task<> CoreDriver::RunTickLoop() {
  while (true) {
    co_await runtime_.Sleep(GetTickInterval());
    core_.Tick();
    is_commit_announcement_due_ = true;
    NotifyChange();
    ReportState();
  }
}

Task<> CoreDriver::RunSendLoop() {
  while (true) {
    for (OutgoingRequest& outgoing :
         core_.TakeRequests(std::exchange(is_commit_announcement_due_, false))) {
      runtime_.Spawn(SendRequest(std::move(outgoing)));
    }
    co_await WaitForChange();
  }
}

Task<> CoreDriver::RunWriteLoop() {
  prometheus::Histogram& latency = GetLatencyHistogram(
      "rackfs_paxos_log_write_seconds", "Time to write and sync one record of the Paxos log");
  prometheus::Counter& failures =
      GetCounter("rackfs_paxos_log_write_failures_total", "Failed writes of the Paxos log");
  while (true) {
    std::optional<wire::LogRecord> record = core_.BeginWrite();
    if (!record) {
      co_await WaitForChange();
      continue;
    }
    const TimePoint start_time = runtime_.GetTime();
    const absl::Status status =
        co_await store_.Append(*std::move(record), core_.GetAcceptor().GetLog().GetLastIndex());
    latency.Observe(ToSeconds(runtime_.GetTime() - start_time));
    if (!status.ok() && !core_.IsDiskFailing()) {
      spdlog::error("log write failed: name={} cause={}", options_.name, status.ToString());
    }
    core_.CompleteWrite(status.ok());
    has_written_since_probe_ = true;
    NotifyChange();
    if (!status.ok()) {
      failures.Increment();
      co_await runtime_.Sleep(options_.settings.election_timeout / 2);
    }
  }
}

// A failed or stalled probe only causes a log write, whose result decides the state of the disk.
Task<> CoreDriver::RunProbeLoop() {
  const Duration interval = kProbeIntervalFactor * options_.settings.election_timeout;
  while (true) {
    co_await runtime_.Sleep(interval);
    if (std::exchange(has_written_since_probe_, false) || !core_.GetAcceptor().IsRecovered()) {
      continue;
    }
    const auto probe = StartTask(runtime_, store_.ProbeDisk());
    const std::optional<absl::Status> status =
        co_await probe.TakeValue(runtime_.GetTime() + interval);
    // The log of a full disk has a reserve, which empty records must not use up.
    if (status && (status->ok() || GetReason(*status) == ErrorReason::kNoSpace)) continue;
    core_.RequestWrite();
    NotifyChange();
    if (!status) co_await probe.TakeValue();
  }
}

Task<> CoreDriver::SendRequest(OutgoingRequest outgoing) {
  const std::string& name = outgoing.recipient.name;
  const absl::StatusOr<wire::ConsensusReply> reply =
      co_await CallMember(outgoing.recipient, std::move(outgoing.request));
  const absl::Status& status = reply.status();
  if ((absl::IsFailedPrecondition(status) || absl::IsUnimplemented(status) ||
       absl::IsUnauthenticated(status)) &&
      std::exchange(reported_refusals_[name], status) != status) {
    spdlog::error("master refuses consensus requests: name={} cause={}", name, status.ToString());
  }
  if (!status.ok()) core_.HandleEpochRefusal(name, GetExpectedRestoreEpoch(status));
  core_.HandleReply(name, outgoing.tag, reply.ok() ? &*reply : nullptr);
  NotifyChange();
}

Task<absl::StatusOr<wire::ConsensusReply>> CoreDriver::CallMember(Member recipient,
                                                                  wire::ConsensusRequest request) {
  const TimePoint deadline = runtime_.GetTime() + GetCallTimeout();
  if (recipient.name == options_.name) {
    co_return co_await HandleRequest(std::move(request), deadline);
  }
  *request.mutable_envelope() = MakeEnvelopeFor(recipient);
  CO_ASSIGN_OR_RETURN(
      auto reply, co_await rpc_client_.Call(kConsensusMethod, recipient.address, std::move(request),
                                            {.deadline = deadline, .lane = kConsensusLane}));
  co_return std::move(reply.header);
}

void CoreDriver::ReportState() {
  static prometheus::Gauge& is_leader =
      GetGauge("rackfs_paxos_is_leader", "1 if this master leads the group");
  static prometheus::Gauge& is_voting = GetGauge(
      "rackfs_paxos_is_voting", "1 if this master is up to date and its log disk accepts writes");
  static prometheus::Gauge& commit_index =
      GetGauge("rackfs_paxos_commit_index", "Index of the last log entry known to be chosen");
  static prometheus::Gauge& digest_conflict = GetGauge(
      "rackfs_paxos_digest_conflict", "1 on the leader while the states of two masters differ");
  const bool has_digest_conflict =
      core_.GetLeader() != nullptr && core_.GetLeader()->HasDigestConflict();
  digest_conflict.Set(has_digest_conflict ? 1 : 0);
  const Acceptor& acceptor = core_.GetAcceptor();
  is_leader.Set(core_.GetLeader() != nullptr ? 1 : 0);
  const bool is_lagging = core_.IsReplaying() || acceptor.GetRequiredSnapshotIndex() > 0;
  is_voting.Set(acceptor.IsRecovered() && !is_lagging && !core_.IsDiskFailing() ? 1 : 0);
  commit_index.Set(static_cast<double>(acceptor.GetCommitIndex()));

  const std::optional<Member>& leader = core_.GetLeaderMember();
  std::string state = absl::StrFormat(
      "leader=%s round=%d state=%s disk=%s%s", leader ? leader->name : "none",
      acceptor.GetPromisedBallot().round, DescribeRecovery(acceptor),
      core_.IsDiskFailing() ? "failing" : "ok", has_digest_conflict ? " digests=conflicting" : "");
  if (state == reported_state_) return;
  spdlog::info("consensus state: name={} {} commit_index={}", options_.name, state,
               acceptor.GetCommitIndex());
  reported_state_ = std::move(state);
}

}  // namespace rackfs::paxos
