#include "paxos/core/consensus_core.h"

#include <algorithm>

#include "common/check.h"
#include "common/status.h"

namespace rackfs::paxos {
namespace {

// Shorter than the election timeout by the heartbeat interval and the skew of the ticks, so that
// the first master whose timer expires can win.
constexpr uint64_t kFollowTicks = kElectionTimeoutTicks - 4;
constexpr uint64_t kElectionJitterTicks = 4;

// The least interval between two elections of one master, which bounds the cost of a crash loop.
constexpr uint64_t kElectionRetryTicks = 3;

// Commits do not need the leader's own disk, so a stall is tolerated for long.
constexpr uint64_t kDiskStallTicks = 5 * kElectionTimeoutTicks;

constexpr size_t kMaxLagTicks = 2 * kElectionTimeoutTicks;

// A restored member that has been silent for this long counts as stopped.
constexpr uint64_t kEpochRefusalTicks = 4 * kElectionTimeoutTicks;

// An idle master stores its commit index after this long.
constexpr uint64_t kCommitIndexWriteTicks = 4;

// Bounds the memory of a leader whose disk is slower than those of a majority.
constexpr LogIndex kMaxUnsyncedEntryCount = 1'000'000;

}  // namespace

ConsensusCore::ConsensusCore(std::string name, std::vector<Member> initial_members,
                             AcceptorState state, uint64_t boot_id)
    : self_{.name = std::move(name)},
      initial_membership_{.members = std::move(initial_members)},
      acceptor_(std::move(state), boot_id),
      random_(boot_id),
      commit_index_history_(kMaxLagTicks, acceptor_.GetCommitIndex()) {
  ScheduleElection(0);
}

void ConsensusCore::WaitForExistingGroup() {
  if (acceptor_.GetIntegrity() != wire::INTEGRITY_EMPTY) return;
  ScheduleElection(kElectionTimeoutTicks + kElectionJitterTicks);
}

void ConsensusCore::Tick() {
  ++tick_;
  TickCommitIndex();
  if (tick_ > epoch_refusal_tick_ + kEpochRefusalTicks) restored_member_name_.clear();
  if (leader_) {
    TickLeader(*leader_);
    return;
  }
  // A candidate cannot proceed before the promise is durable, however slow this disk is.
  if (!acceptor_.IsPromiseDurable() && follow_end_tick_ > tick_) {
    ++follow_end_tick_;
    ++election_tick_;
  }
  if (tick_ < election_tick_) return;
  leader_member_.reset();
  if (CanLead() && !IsPreparing() && acceptor_.IsPromiseDurable()) StartElection();
}

absl::StatusOr<wire::ConsensusReply> ConsensusCore::HandleRequest(
    const wire::ConsensusRequest& request) {
  const Ballot ballot = Decode(request.ballot());
  const uint64_t restore_epoch = GetRestoreEpoch(acceptor_.GetPromisedBallot());
  if (acceptor_.GetLog().GetLastIndex() > 0 || GetRestoreEpoch(ballot) < restore_epoch) {
    RETURN_IF_ERROR(ValidateRestoreEpoch(restore_epoch, GetRestoreEpoch(ballot)));
  }
  const bool is_current = ballot >= acceptor_.GetPromisedBallot();
  if (is_current && !request.has_pre_vote() && request.sender().name() != self_.name) {
    Follow(request.sender(), request.has_accept());
  }
  const bool is_heartbeat = request.has_accept() && request.accept().span().entries().empty();
  if (IsDiskFailing() && !is_heartbeat) {
    return absl::UnavailableError(absl::StrFormat("log disk is failing: master=%s", self_.name));
  }
  switch (request.body_case()) {
    case wire::ConsensusRequest::kPreVote: {
      has_seen_entries_ |= request.pre_vote().log().last().index() > 0;
      wire::ConsensusReply reply = acceptor_.MakeReply();
      reply.set_is_granted(ShouldGrantPreVote(request));
      return reply;
    }
    case wire::ConsensusRequest::kFirstPrepare:
      return acceptor_.HandleFirstPrepare(ballot, request.first_prepare());
    case wire::ConsensusRequest::kSecondPrepare:
      return acceptor_.HandleSecondPrepare(ballot, request.second_prepare());
    case wire::ConsensusRequest::kAccept:
      return acceptor_.HandleAccept(ballot, request.accept());
    case wire::ConsensusRequest::BODY_NOT_SET:
      break;
  }
  return absl::InvalidArgumentError("consensus request has no body");
}

bool ConsensusCore::IsReplyReady(const wire::ConsensusRequest& request,
                                 const wire::ConsensusReply& reply) const {
  if (request.has_pre_vote()) return true;
  if (!request.has_accept()) return !reply.is_granted() || acceptor_.IsPromiseDurable();
  return request.accept().span().entries().empty() ||
         acceptor_.GetDurableIndex() >= reply.matched_index() ||
         acceptor_.GetPromisedBallot() != Decode(request.ballot());
}

void ConsensusCore::CompleteReply(const wire::ConsensusRequest& request,
                                  wire::ConsensusReply& reply) const {
  if (!request.has_accept()) return;
  acceptor_.CompleteAcceptReply(Decode(request.ballot()), reply);
  if (IsDiskFailing()) reply.set_requests_election(false);
  reply.set_is_lagging(IsReplaying() || IsDiskFailing());
  *reply.mutable_digest() = digest_;
}

std::vector<OutgoingRequest> ConsensusCore::TakeRequests(bool announces_commit_index) {
  // Peers would refuse the previous ballot while the leader prepares a new one.
  if (leader_ && !IsPreparing()) leader_->AddRequests(announces_commit_index, outbox_);
  for (OutgoingRequest& outgoing : outbox_) {
    outgoing.tag.body_case = outgoing.request.body_case();
    *outgoing.request.mutable_ballot() = Encode(outgoing.tag.ballot);
    *outgoing.request.mutable_sender() = Encode(self_);
  }
  return std::exchange(outbox_, {});
}

void ConsensusCore::HandleReply(const std::string& name, const RequestTag& tag,
                                const wire::ConsensusReply* reply) {
  if (reply != nullptr) boot_ids_[name] = reply->boot_id();
  if (tag.body_case == wire::ConsensusRequest::kAccept) {
    if (leader_) leader_->HandleReply(name, tag, reply);
    StartRequestedElection();
    return;
  }
  if (!election_) return;
  election_->HandleReply(name, tag, reply);
  highest_round_ = std::max(highest_round_, election_->GetBallot().round);
  if (election_->GetPhase() == Election::Phase::kWon) {
    FinishElection(*election_);
    election_.reset();
  } else if (election_->GetPhase() == Election::Phase::kLost) {
    election_.reset();
  }
}

void ConsensusCore::HandleEpochRefusal(const std::string& name, uint64_t restore_epoch) {
  // A master without entries belongs to no group, and adopts the greater epoch.
  if (restore_epoch <= GetRestoreEpoch(acceptor_.GetPromisedBallot()) ||
      acceptor_.GetLog().GetLastIndex() == 0 || !GetMembership().HasMember(name)) {
    return;
  }
  restored_member_name_ = name;
  epoch_refusal_tick_ = tick_;
}

wire::ReadVote ConsensusCore::GetReadVote() const {
  wire::ReadVote vote;
  if (!restored_member_name_.empty()) return vote;
  if (acceptor_.IsRecovered()) {
    *vote.mutable_promised_ballot() = Encode(acceptor_.GetPromisedBallot());
  }
  if (leader_ && acceptor_.GetCommitIndex() >= leader_->GetLeadership().first_log_index) {
    wire::ReadVote::Leadership& leadership = *vote.mutable_leadership();
    *leadership.mutable_ballot() = Encode(leader_->GetBallot());
    leadership.set_commit_index(acceptor_.GetCommitIndex());
    leadership.set_membership_index(acceptor_.GetLog().GetLastMembershipIndex());
  }
  return vote;
}

std::optional<LogIndex> ConsensusCore::CountReadVotes(const ReadVotes& votes) {
  const Ballot ballot = acceptor_.GetPromisedBallot();
  const auto leader_vote = std::ranges::find_if(votes, [&](const auto& vote) {
    return vote.second.has_leadership() && Decode(vote.second.leadership().ballot()) == ballot;
  });
  if (leader_vote == votes.end()) return std::nullopt;
  const wire::ReadVote::Leadership& leadership = leader_vote->second.leadership();
  // Otherwise the local log does not show the membership that the leader had at its vote or later.
  if (acceptor_.GetMatchedIndex() < leadership.membership_index()) return std::nullopt;
  // Otherwise the applied state may belong to a history that the leader has lost.
  if (acceptor_.GetMatchedIndex() < acceptor_.GetCommitIndex()) return std::nullopt;

  const MemoryLog& log = acceptor_.GetLog();
  const auto has_confirmed = [&](const std::string& name) -> uint64_t {
    const auto vote = std::ranges::find(votes, name, &ReadVotes::value_type::first);
    return vote != votes.end() && Decode(vote->second.promised_ballot()) == ballot ? 1 : 0;
  };
  if (log.GetMembership(std::max(acceptor_.GetMatchedIndex(), log.GetBaseIndex()))
          .GetMajorityValue(has_confirmed) == 0) {
    return std::nullopt;
  }
  acceptor_.LearnCommitIndex(leadership.commit_index());
  return leadership.commit_index();
}

std::optional<wire::LogRecord> ConsensusCore::BeginWrite() {
  if (!acceptor_.HasUnwrittenState() && !has_write_failed_) return std::nullopt;
  write_start_tick_ = tick_;
  return acceptor_.BeginWrite();
}

void ConsensusCore::CompleteWrite(bool is_durable) {
  write_start_tick_.reset();
  write_end_tick_ = tick_;
  has_write_failed_ = !is_durable;
  if (!is_durable) return;
  acceptor_.CompleteWrite();
  if (leader_) leader_->UpdateCommitIndex();
}

LogIndex ConsensusCore::Propose(LogEntry entry) {
  RACKFS_CHECK(leader_.has_value());
  return acceptor_.AppendAsLeader(std::move(entry));
}

void ConsensusCore::InstallSnapshot(LogPosition position, const Membership& membership) {
  StepDown();
  acceptor_.InstallSnapshot(position, membership);
}

void ConsensusCore::SetDiverged(bool is_diverged) {
  is_diverged_ = is_diverged;
  if (is_diverged) StepDown();
}

bool ConsensusCore::IsDiskFailing() const {
  return has_write_failed_ ||
         (write_start_tick_ && tick_ - *write_start_tick_ >= kDiskStallTicks) ||
         acceptor_.GetCommitIndex() > acceptor_.GetDurableIndex() + kMaxUnsyncedEntryCount;
}

const Membership& ConsensusCore::GetMembership() const {
  const MemoryLog& log = acceptor_.GetLog();
  const Membership& membership = log.GetMembership(log.GetLastIndex());
  return membership.members.empty() ? initial_membership_ : membership;
}

bool ConsensusCore::CanLead() const {
  const MemoryLog& log = acceptor_.GetLog();
  // A removed master may hold the only copy of the entries that complete its removal.
  const bool is_member =
      GetMembership().HasMember(self_.name) ||
      (!self_.address.empty() && log.GetLastMembershipIndex() > acceptor_.GetCommitIndex());
  const Ballot initial_ballot = GetInitialBallot(GetRestoreEpoch(acceptor_.GetPromisedBallot()));
  return is_member && log.GetLastPosition().ballot >= initial_ballot && !is_diverged_ &&
         !is_unreachable_ && !IsDiskFailing() && !IsReplaying();
}

bool ConsensusCore::IsPreparing() const {
  return election_ && election_->GetPhase() == Election::Phase::kPrepare;
}

bool ConsensusCore::ShouldGrantPreVote(const wire::ConsensusRequest& request) const {
  const std::string& name = request.sender().name();
  // The configuration of an empty master can list only a part of a group that has grown.
  if (has_seen_entries_ && acceptor_.GetIntegrity() == wire::INTEGRITY_EMPTY &&
      request.pre_vote().log().last().index() == 0) {
    return false;
  }
  if (name == self_.name) return true;
  if (leader_ || (tick_ < follow_end_tick_ && name != followed_name_)) return false;
  wire::LogSpan suffix;
  return acceptor_.ReadMissingSuffix(request.pre_vote().log(), suffix);
}

void ConsensusCore::TickCommitIndex() {
  commit_index_history_.pop_front();
  commit_index_history_.push_back(acceptor_.GetCommitIndex());
  // If the other masters lose the last entries, only this index shows them to be chosen.
  if (!acceptor_.IsCommitIndexWritten() && !write_start_tick_ &&
      tick_ >= write_end_tick_ + kCommitIndexWriteTicks) {
    acceptor_.RequestWrite();
  }
}

void ConsensusCore::TickLeader(Leader& leader) {
  leader.Tick();
  if (leader.ShouldStepDown() || IsDiskFailing() || is_unreachable_) {
    StepDown();
    return;
  }
  leader.UpdateAgreedDigest(digest_);
  StartRequestedElection();
}

void ConsensusCore::StartRequestedElection() {
  if (leader_ && tick_ >= election_tick_ && !IsPreparing() && leader_->TakeElectionRequest()) {
    StartElection();
  }
}

void ConsensusCore::StartElection() {
  std::vector<Member> recipients = GetMembership().GetAllMembers();
  if (const auto self = std::ranges::find(recipients, self_.name, &Member::name);
      self != recipients.end()) {
    self_ = *self;
  } else {
    recipients.push_back(self_);
  }
  if (leader_) {
    const std::optional<Member>& learner = leader_->GetLearner();
    if (learner && !GetMembership().HasMember(learner->name)) recipients.push_back(*learner);
  }
  ScheduleElection(kElectionRetryTicks);
  election_.emplace(Election::Options{.generation = ++election_count_,
                                      .candidate_name = self_.name,
                                      .membership = GetMembership(),
                                      .recipients = std::move(recipients),
                                      .boot_ids = boot_ids_,
                                      .highest_round = highest_round_},
                    acceptor_, outbox_);
}

void ConsensusCore::FinishElection(const Election& election) {
  if (acceptor_.GetPromisedBallot() != election.GetBallot()) return;
  const wire::ConsensusReply& vote = election.GetMostRecentVote();
  if (Decode(vote.last()) > acceptor_.GetLog().GetLastPosition()) {
    leader_.reset();
    leader_member_.reset();
    if (!acceptor_.AdoptSuffix(vote.suffix())) return;
  }
  // The votes are a quorum only of the membership for which they were counted.
  if (GetMembership() != election.GetMembership()) return;
  if (leader_) {
    leader_->StartBallot(election.GetBallot(), election.GetMembership());
  } else {
    leader_.emplace(self_, election.GetBallot(), election.GetMembership(), acceptor_);
    leader_member_ = self_;
    election_tick_ = tick_;
  }
}

void ConsensusCore::StepDown() {
  election_.reset();
  if (!leader_) return;
  leader_.reset();
  leader_member_.reset();
  ScheduleElection(kElectionTimeoutTicks);
}

void ConsensusCore::Follow(const wire::Member& sender, bool is_leader) {
  StepDown();
  if (is_leader) {
    leader_member_ = Decode(sender);
  } else if (sender.name() != followed_name_) {
    leader_member_.reset();
  }
  followed_name_ = sender.name();
  follow_end_tick_ = tick_ + kFollowTicks;
  ScheduleElection(kElectionTimeoutTicks);
}

void ConsensusCore::ScheduleElection(uint64_t minimum_ticks) {
  election_tick_ = tick_ + minimum_ticks + random_() % (kElectionJitterTicks + 1);
}

}  // namespace rackfs::paxos
