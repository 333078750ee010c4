#include "paxos/core/election.h"

#include <algorithm>

namespace rackfs::paxos {

Election::Election(Options options, const Acceptor& acceptor, std::vector<OutgoingRequest>& outbox)
    : options_(std::move(options)),
      acceptor_(acceptor),
      outbox_(outbox),
      ballot_(acceptor.GetPromisedBallot()) {
  for (const Member& recipient : options_.recipients) {
    *AddRequest(recipient).request.mutable_pre_vote()->mutable_log() = DescribeLog();
  }
}

void Election::HandleReply(const std::string& name, const RequestTag& tag,
                           const wire::ConsensusReply* reply) {
  if (tag.generation != options_.generation) return;
  --pending_request_count_;
  if (reply != nullptr && tag.body_case == wire::ConsensusRequest::kPreVote) {
    if (phase_ == Phase::kPreVote) HandlePreVoteReply(name, *reply);
  } else if (reply != nullptr && reply->is_granted()) {
    if (tag.body_case == wire::ConsensusRequest::kFirstPrepare) {
      HandleFirstVote(name, *reply);
    } else {
      HandleSecondVote(name, second_votes_[tag.first_vote_count], *reply);
    }
  }
  if (phase_ != Phase::kWon && pending_request_count_ == 0) phase_ = Phase::kLost;
}

bool Election::IsQuorum(const Votes& votes) const {
  return votes.contains(options_.candidate_name) &&
         (options_.membership.IsElectionQuorum(votes) ||
          options_.membership.IsNewGroup(votes, GetRestoreEpoch(ballot_)));
}

wire::CandidateLog Election::DescribeLog() const {
  wire::CandidateLog log;
  *log.mutable_last() = Encode(acceptor_.GetLog().GetLastPosition());
  log.set_commit_index(acceptor_.GetCommitIndex());
  return log;
}

OutgoingRequest& Election::AddRequest(const Member& recipient) {
  ++pending_request_count_;
  return outbox_.emplace_back(OutgoingRequest{
      .recipient = recipient, .tag = {.ballot = ballot_, .generation = options_.generation}});
}

void Election::HandlePreVoteReply(const std::string& name, const wire::ConsensusReply& reply) {
  options_.boot_ids[name] = reply.boot_id();
  options_.highest_round = std::max(options_.highest_round, reply.promised_ballot().round());
  if (!reply.is_granted()) return;
  pre_votes_[name] = reply;
  if (!IsQuorum(pre_votes_)) return;

  phase_ = Phase::kPrepare;
  ballot_ = {.round = std::max(options_.highest_round, acceptor_.GetPromisedBallot().round) + 1,
             .boot_id = acceptor_.GetBootId()};
  for (const Member& recipient : options_.recipients) {
    AddRequest(recipient).request.mutable_first_prepare()->set_boot_id(
        options_.boot_ids[recipient.name]);
  }
}

void Election::HandleFirstVote(const std::string& name, const wire::ConsensusReply& reply) {
  first_votes_[name] = reply;
  if (!IsQuorum(first_votes_)) return;
  const bool is_new_group = options_.membership.IsNewGroup(first_votes_, GetRestoreEpoch(ballot_));
  for (const Member& recipient : options_.recipients) {
    const auto vote = first_votes_.find(recipient.name);
    if (vote == first_votes_.end()) continue;
    OutgoingRequest& outgoing = AddRequest(recipient);
    outgoing.tag.first_vote_count = first_votes_.size();
    wire::SecondPrepare& prepare = *outgoing.request.mutable_second_prepare();
    prepare.set_boot_id(vote->second.boot_id());
    prepare.set_is_new_group(is_new_group);
    *prepare.mutable_log() = DescribeLog();
  }
}

void Election::HandleSecondVote(const std::string& name, Votes& votes,
                                const wire::ConsensusReply& reply) {
  votes[name] = reply;
  if (!IsQuorum(votes)) return;
  phase_ = Phase::kWon;
  most_recent_vote_ = std::ranges::max_element(votes, {}, [](const Votes::value_type& vote) {
                        return Decode(vote.second.last());
                      })->second;
}

}  // namespace rackfs::paxos
