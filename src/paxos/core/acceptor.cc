#include "paxos/core/acceptor.h"

#include <algorithm>

#include "common/constants.h"

namespace rackfs::paxos {
namespace {

constexpr size_t kMaxSuffixBytes = 2 * kMiB;
constexpr size_t kMaxRecordBytes = 8 * kMiB;
constexpr size_t kMaxCompactedEntryCount = 50'000;

// An unrecovered master that lags by more entries catches up before it requests an election.
constexpr LogIndex kMaxRecoveryLag = 4096;

}  // namespace

Acceptor::Acceptor(AcceptorState state, uint64_t boot_id)
    : state_(std::move(state)),
      boot_id_(boot_id),
      is_recovered_(state_.is_recovered_at_start),
      written_index_(state_.log.GetLastIndex()),
      durable_index_(written_index_) {}

bool Acceptor::ContradictsCommits(LogPosition position) const {
  const MemoryLog& log = state_.log;
  // Ballots never decrease along a log.
  if (position.index < log.GetBaseIndex()) {
    return position.ballot > log.GetPosition(log.GetBaseIndex()).ballot;
  }
  if (position.index <= state_.commit_index) return !log.Contains(position);
  return state_.commit_index >= log.GetBaseIndex() &&
         position.ballot < log.GetPosition(state_.commit_index).ballot;
}

wire::ConsensusReply Acceptor::MakeReply() const {
  wire::ConsensusReply reply;
  *reply.mutable_promised_ballot() = Encode(state_.promised_ballot);
  reply.set_boot_id(boot_id_);
  reply.set_is_recovered(is_recovered_);
  reply.set_integrity(state_.integrity);
  *reply.mutable_last() = Encode(state_.log.GetLastPosition());
  return reply;
}

bool Acceptor::ReadMissingSuffix(const wire::CandidateLog& candidate, wire::LogSpan& suffix) const {
  const MemoryLog& log = state_.log;
  const LogPosition last = Decode(candidate.last());
  if (last >= log.GetLastPosition()) return true;
  const LogIndex common_index = log.Contains(last) ? last.index : candidate.commit_index();
  return common_index >= log.GetBaseIndex() && common_index <= log.GetLastIndex() &&
         log.ReadSpan(common_index, kMaxSuffixBytes, suffix) == log.GetLastIndex();
}

wire::ConsensusReply Acceptor::HandleFirstPrepare(Ballot ballot,
                                                  const wire::FirstPrepare& prepare) {
  const bool is_granted = Promise(ballot);
  // A delayed Prepare of an election that preceded this boot proves nothing.
  if (is_granted && prepare.boot_id() == boot_id_) recovery_ballot_ = ballot;
  wire::ConsensusReply reply = MakeReply();
  reply.set_is_granted(is_granted);
  return reply;
}

wire::ConsensusReply Acceptor::HandleSecondPrepare(Ballot ballot,
                                                   const wire::SecondPrepare& prepare) {
  if (ballot != state_.promised_ballot || prepare.boot_id() != boot_id_) return MakeReply();
  if (prepare.is_new_group()) SetIntact();
  wire::ConsensusReply reply = MakeReply();
  reply.set_is_granted(ReadMissingSuffix(prepare.log(), *reply.mutable_suffix()));
  return reply;
}

wire::ConsensusReply Acceptor::HandleAccept(Ballot ballot, const wire::Accept& accept) {
  wire::ConsensusReply reply;
  if (!Promise(ballot)) return reply;

  const LogIndex previous_index = accept.span().previous().index();
  const std::optional<LogIndex> last_index = MergeSpan(accept.span());
  if (!last_index) {
    const bool is_gap = previous_index > state_.log.GetLastIndex();
    reply.set_resume_index(is_gap ? state_.log.GetLastIndex() : state_.commit_index);
    if (ContradictsCommits(Decode(accept.span().previous()))) SetLostCommits(true);
    if (accept.is_log_start() && previous_index > state_.commit_index && !HasLostCommits()) {
      required_snapshot_index_ = previous_index;
    }
    return reply;
  }
  required_snapshot_index_ = 0;
  matched_index_ = std::max(matched_index_, *last_index);
  if (matched_index_ >= state_.commit_index) SetLostCommits(false);
  LearnCommitIndex(accept.commit_index());
  UpdateRecovery();
  reply.set_matched_index(*last_index);
  reply.set_requests_election(!is_recovered_ && recovery_ballot_ != ballot &&
                              matched_index_ + kMaxRecoveryLag >= accept.commit_index());
  return reply;
}

void Acceptor::CompleteAcceptReply(Ballot ballot, wire::ConsensusReply& reply) const {
  *reply.mutable_promised_ballot() = Encode(state_.promised_ballot);
  reply.set_is_granted(ballot == state_.promised_ballot);
  reply.set_boot_id(boot_id_);
  reply.set_is_recovered(is_recovered_);
  reply.set_has_lost_commits(HasLostCommits());
  reply.set_is_recovering(!is_recovered_ && recovery_ballot_ == ballot);
  reply.set_matched_index(reply.is_granted() ? std::min(matched_index_, durable_index_) : 0);
  reply.set_stored_commit_index(std::min(reply.matched_index(), stored_commit_index_));
}

void Acceptor::LearnCommitIndex(LogIndex index) {
  leader_commit_index_ = std::max(leader_commit_index_, index);
  AdvanceCommitIndex(std::min(leader_commit_index_, matched_index_));
}

bool Acceptor::AdoptSuffix(const wire::LogSpan& suffix) { return MergeSpan(suffix).has_value(); }

LogIndex Acceptor::AppendAsLeader(LogEntry entry) {
  SetLostCommits(false);
  matched_index_ = state_.log.Append(std::move(entry));
  return matched_index_;
}

void Acceptor::AdvanceCommitIndex(LogIndex index) {
  state_.commit_index = std::max(state_.commit_index, index);
}

void Acceptor::InstallSnapshot(LogPosition position, const Membership& membership) {
  Promise(position.ballot);
  if (!state_.log.AlignWithSnapshot(position, membership)) {
    matched_index_ = 0;
    written_index_ = position.index;
    durable_index_ = position.index;
  }
  AdvanceCommitIndex(position.index);
  required_snapshot_index_ = 0;
}

void Acceptor::CompactLog(LogIndex index, uint64_t max_bytes) {
  MemoryLog& log = state_.log;
  const LogIndex limit =
      std::min({index, durable_index_, log.GetBaseIndex() + kMaxCompactedEntryCount});
  while (log.GetBaseIndex() < limit && log.GetMemoryBytes() > max_bytes) log.PopFront();
}

bool Acceptor::HasUnwrittenState() const {
  return is_write_requested_ || !IsPromiseDurable() || durable_index_ < state_.log.GetLastIndex();
}

wire::LogRecord Acceptor::BeginWrite() {
  wire::LogRecord record;
  *record.mutable_promised_ballot() = Encode(state_.promised_ballot);
  record.set_integrity(state_.integrity);
  record.set_has_lost_commits(state_.has_lost_commits);
  written_version_ = version_;
  written_index_ = state_.log.ReadSpan(durable_index_, kMaxRecordBytes, *record.mutable_span());
  written_commit_index_ = std::min(state_.commit_index, written_index_);
  record.set_commit_index(written_commit_index_);
  is_write_requested_ = false;
  return record;
}

void Acceptor::CompleteWrite() {
  durable_version_ = written_version_;
  durable_index_ = written_index_;
  stored_commit_index_ = written_commit_index_;
  UpdateRecovery();
}

bool Acceptor::Promise(Ballot ballot) {
  if (ballot > state_.promised_ballot) {
    state_.promised_ballot = ballot;
    matched_index_ = 0;
    leader_commit_index_ = 0;
    ++version_;
  }
  return ballot == state_.promised_ballot;
}

void Acceptor::SetIntact() {
  if (state_.integrity == wire::INTEGRITY_INTACT) return;
  state_.integrity = wire::INTEGRITY_INTACT;
  ++version_;
}

void Acceptor::SetLostCommits(bool has_lost_commits) {
  if (state_.has_lost_commits == has_lost_commits) return;
  state_.has_lost_commits = has_lost_commits;
  if (has_lost_commits) required_snapshot_index_ = 0;
  RequestWrite();
}

std::optional<LogIndex> Acceptor::MergeSpan(const wire::LogSpan& span) {
  const std::optional<MemoryLog::MergeResult> result = state_.log.Merge(span, state_.commit_index);
  if (!result) return std::nullopt;
  written_index_ = std::min(written_index_, result->unchanged_index);
  durable_index_ = std::min(durable_index_, result->unchanged_index);
  return result->span_last_index;
}

void Acceptor::UpdateRecovery() {
  const MemoryLog& log = state_.log;
  if (is_recovered_ || recovery_ballot_ != state_.promised_ballot ||
      log.GetLastPosition().ballot != state_.promised_ballot ||
      std::min(matched_index_, durable_index_) < log.GetLastBallotIndex()) {
    return;
  }
  // A recovered master counts as fault-free, so a power cut must not make it empty or damaged
  // again.
  SetIntact();
  is_recovered_ = IsPromiseDurable();
}

}  // namespace rackfs::paxos
