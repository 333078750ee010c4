#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "paxos/core/acceptor.h"
#include "paxos/core/membership.h"
#include "paxos/core/outgoing_request.h"

namespace rackfs::paxos {

// One attempt to become the leader: a pre-vote, which changes no state, and then two Prepares with
// one ballot. Performs no I/O.
//
// All counted masters promise before any of them answers the second Prepare. So if one of them
// then restarts and forgets its promise, the election that recovers it meets the promise elsewhere.
class Election {
 public:
  enum class Phase { kPreVote, kPrepare, kWon, kLost };

  struct Options {
    // Unique within this boot.
    uint64_t generation = 0;
    std::string candidate_name;
    Membership membership;
    // The members, the candidate and any learner.
    std::vector<Member> recipients;
    // The boot ids and the greatest round that the candidate has observed.
    std::map<std::string, uint64_t> boot_ids;
    uint64_t highest_round = 0;
  };

  // `acceptor` is the candidate's. It and `outbox` must outlive the election.
  Election(Options options, const Acceptor& acceptor, std::vector<OutgoingRequest>& outbox);

  // `reply` is null if the call failed.
  void HandleReply(const std::string& name, const RequestTag& tag,
                   const wire::ConsensusReply* reply);

  Phase GetPhase() const { return phase_; }
  Ballot GetBallot() const { return ballot_; }
  const Membership& GetMembership() const { return options_.membership; }

  // In kWon: the counted reply with the most recent log.
  const wire::ConsensusReply& GetMostRecentVote() const { return most_recent_vote_; }

 private:
  bool IsQuorum(const Votes& votes) const;
  wire::CandidateLog DescribeLog() const;
  OutgoingRequest& AddRequest(const Member& recipient);
  void HandlePreVoteReply(const std::string& name, const wire::ConsensusReply& reply);
  void HandleFirstVote(const std::string& name, const wire::ConsensusReply& reply);
  void HandleSecondVote(const std::string& name, Votes& votes, const wire::ConsensusReply& reply);

  Options options_;
  const Acceptor& acceptor_;
  std::vector<OutgoingRequest>& outbox_;

  Phase phase_ = Phase::kPreVote;
  Ballot ballot_;
  size_t pending_request_count_ = 0;
  Votes pre_votes_;
  Votes first_votes_;
  // Each late first vote starts another round of second Prepares. Rounds are counted separately.
  std::map<size_t, Votes> second_votes_;
  wire::ConsensusReply most_recent_vote_;
};

}  // namespace rackfs::paxos
