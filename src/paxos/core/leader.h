#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "paxos/core/acceptor.h"
#include "paxos/core/outgoing_request.h"

namespace rackfs::paxos {

// Replicates the local log, and decides what is chosen. One object lasts while its master leads
// without interruption, which can span several ballots. Performs no I/O.
class Leader {
 public:
  // Requires a won election for `ballot`. `acceptor` is the local one and must outlive the leader.
  Leader(Member self, Ballot ballot, const Membership& membership, Acceptor& acceptor);

  // Continues under `ballot`, after a won election in which no log was more recent than this one.
  void StartBallot(Ballot ballot, const Membership& membership);

  Ballot GetBallot() const { return ballot_; }
  const Leadership& GetLeadership() const { return leadership_; }

  void Tick() { ++tick_; }

  // Returns the Accepts that are due: entries, heartbeats and, if `announces_commit_index`, those
  // that carry only a new commit index.
  void AddRequests(bool announces_commit_index, std::vector<OutgoingRequest>& outbox);

  // `reply` is null if the call failed.
  void HandleReply(const std::string& name, const RequestTag& tag,
                   const wire::ConsensusReply* reply);

  // Advances the commit index, and completes a membership change whose first step is chosen.
  void UpdateCommitIndex();

  // True if a majority has not answered for two election timeouts, or this master was removed.
  bool ShouldStepDown() const;

  // True if a peer is unrecovered or has promised a greater ballot. Clears that condition.
  bool TakeElectionRequest() { return std::exchange(is_election_requested_, false); }

  // Replicates to `learner` without counting it.
  void SetLearner(std::optional<Member> learner);
  const std::optional<Member>& GetLearner() const { return learner_; }

  // Starts a change to `members`, unless one is in progress or they are not ready for it.
  // The change requires a majority of them that includes the new ones.
  bool TryChangeMembers(const std::vector<Member>& members);

  // Appends the digest on which a majority agrees, once per index.
  void UpdateAgreedDigest(const wire::StateDigest& own_digest);

  // True if two members last reported different digests for one index, with or without a majority.
  bool HasDigestConflict() const { return has_digest_conflict_; }

  MemberStatus GetMemberStatus(const Member& member) const;

  // The rack that the peer `name` has reported, or an empty string.
  std::string GetConfiguredRack(const std::string& name) const;

  // True if a peer still needs entries at or before `index`.
  bool HasPeerBehind(LogIndex index, bool includes_unreachable) const;

 private:
  struct Peer {
    Member member;
    uint64_t boot_id = 0;
    std::string configured_rack;
    bool is_recovered = false;
    bool is_lagging = false;
    bool has_lost_commits = false;
    // The latest call failed or was refused, so the peer may have restarted since its last reply.
    bool is_status_stale = false;
    LogIndex matched_index = 0;
    LogIndex stored_commit_index = 0;
    std::optional<uint64_t> reply_tick;
    // The last reply from a boot that is recovered or recovering.
    uint64_t support_tick = 0;
    wire::StateDigest digest;

    // The stream of pipelined Accepts. A failure or a mismatch starts a new generation.
    uint64_t generation = 0;
    LogIndex sent_index = 0;
    LogIndex sent_commit_index = 0;
    uint64_t sent_tick = 0;
    size_t pending_append_count = 0;
    // Only heartbeats are sent, until one of them matches the peer's log.
    bool is_probing = false;
  };

  const Membership& GetMembership() const;
  bool IsReachable(const Peer& peer) const;
  bool IsMembershipChosen() const;
  void AppendMembership(const Membership& membership);
  void UpdatePeers();
  void RestartStream(Peer& peer, LogIndex sent_index, bool is_probing);
  void AddPeerRequests(Peer& peer, bool announces_commit_index,
                       std::vector<OutgoingRequest>& outbox);
  OutgoingRequest MakeAccept(Peer& peer, size_t max_bytes);
  void UpdateProgress(Peer& peer, const wire::ConsensusReply& reply);
  void UpdateStream(Peer& peer, const RequestTag& tag, const wire::ConsensusReply* reply);

  Member self_;
  Acceptor& acceptor_;
  Leadership leadership_;
  Ballot ballot_;
  std::map<std::string, Peer> peers_;
  std::optional<Member> learner_;
  uint64_t tick_ = 0;
  uint64_t last_generation_ = 0;
  LogIndex agreed_digest_index_ = 0;
  bool has_digest_conflict_ = false;
  bool is_election_requested_ = false;
};

}  // namespace rackfs::paxos
